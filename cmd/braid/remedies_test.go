package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"braid/internal/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// A heldLoad is a `braid load` that has begun, and waits for its node to say so.
type heldLoad struct {
	*exec.Cmd
	said *bytes.Buffer
	node int // the stopped process
}

// holdLoad starts a load at c, and stops the node just after it has recorded the load.
func (o operator) holdLoad(traps, table, folder string) heldLoad {
	trap, err := crash.LoadBegun.Arm(traps, syscall.SIGSTOP)
	o.Must(err)
	load := heldLoad{Cmd: o.Command(o.Context(), "c", "load", table, o.dir+"/"+folder), said: new(bytes.Buffer)}
	load.Stdout, load.Stderr = load.said, load.said
	o.Must(o.Within("c", load.Start))
	labtest.Eventually(o.t, func() error {
		if trap.Armed() {
			return errors.New("the load has not begun")
		}
		return nil
	})
	load.node = trap.Disarm()
	labtest.Eventually(o.t, func() error { // or it could stop after it was told to go on
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", load.node)); !bytes.Contains(stat, []byte(") T ")) {
			return errors.New("the node has not stopped")
		}
		return nil
	})
	return load
}

func (l heldLoad) failsWith(t *testing.T, remedy string) {
	t.Helper()
	if err := l.Wait(); err == nil || !strings.Contains(l.said.String(), remedy) {
		t.Fatalf("the load ended with %v, and said:\n%swant %q", err, l.said, remedy)
	}
}

func TestALoadThatIsUpsetHalfWayCanBeRepeatedAsItsErrorSays(t *testing.T) {
	t.Parallel()
	traps := t.TempDir()
	o := operator{labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{crash.DirEnv + "=" + traps}}), t, t.TempDir()}
	const total = "SELECT count(*), sum(n) FROM t"
	o.write("first/x.csv", "n\n1\n", "growing/whole.csv", "n\n10\n", "growing/half.csv", "n\n20\n")
	o.says("load t ./first", "^loaded 1 row")

	// An export is still writing one of the files.
	load := o.holdLoad(traps, "t", "growing")
	o.write("growing/half.csv", "n\n20\n300\n")
	o.Must(syscall.Kill(load.node, syscall.SIGCONT))
	load.failsWith(t, "half.csv changed while it was loaded; load it again once it is complete")
	o.answer(total, "1,1")
	o.says("load t ./growing", "^loaded 3 rows")
	o.answer(total, "4,331")

	// The loader is silent for so long that its site takes it for dead. A job that waits for the load shows when.
	o.write("slow/day=2024-03-01/y.csv", "n\n1000\n2000\n")
	o.write("before/day=2024-03-01/x.csv", "n\n5\n")
	o.says("load dated ./before", "^loaded 1 row")
	load = o.holdLoad(traps, "dated", "slow")
	o.Must(errors.Join(load.Process.Signal(syscall.SIGSTOP), syscall.Kill(load.node, syscall.SIGCONT)))
	job := o.Submit("a", "SELECT count(*), sum(n) FROM dated")
	o.awaitStatus(job.Id, "is still loading")
	o.Do("a", "policy", "--idle-load", "10s")
	o.awaitStatus(job.Id, "gave up a load")
	o.Do("a", "policy", "--idle-load", "1m")
	o.Must(load.Process.Signal(syscall.SIGCONT))
	load.failsWith(t, "it was given up, load the files again")
	o.says("load dated ./slow", "^loaded 2 rows")
	o.says("wait "+job.Id, "finished")
	o.says("get "+job.Id+" -", "\n3,3005\n")
}

func (o operator) awaitStatus(job, want string) {
	labtest.Eventually(o.t, func() error {
		if status := o.Do("a", "status", job); !strings.Contains(status, want) {
			return errors.New(status)
		}
		return nil
	})
}
