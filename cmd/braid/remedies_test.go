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

	"golang.org/x/sys/unix"

	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// A heldLoad is a `braid load` that waits for an answer from its node.
type heldLoad struct {
	*exec.Cmd
	said *bytes.Buffer
	node int // the stopped process
}

// holdLoad starts a load at c, and stops the node at a point of it.
func (o operator) holdLoad(traps string, at crash.Point, table, folder string) heldLoad {
	trap, err := at.Arm(traps, syscall.SIGSTOP)
	o.Must(err)
	load := heldLoad{Cmd: o.Command(o.Context(), "c", "load", table, o.dir+"/"+folder), said: new(bytes.Buffer)}
	load.Stdout, load.Stderr = load.said, load.said
	o.Must(o.Within("c", load.Start))
	labtest.Eventually(o.t, func() error {
		if trap.Armed() {
			return fmt.Errorf("the load has not reached %s", at)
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

// lease stops whoever opens a file, until the result is closed.
func (o operator) lease(name string) *os.File {
	leased, err := os.OpenFile(o.dir+"/"+name, os.O_RDWR, 0)
	o.Must(err)
	labtest.Eventually(o.t, func() error { // it is refused while another process has the file open
		_, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err
	})
	return leased
}

func (o operator) awaitOpener(leased *os.File) {
	labtest.Eventually(o.t, func() error {
		if lease, _ := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0); lease == unix.F_WRLCK {
			return errors.New("the loader has not come to the file")
		}
		return nil
	})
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
	load := o.holdLoad(traps, crash.LoadBegun, "t", "growing")
	o.write("growing/half.csv", "n\n20\n300\n")
	o.Must(syscall.Kill(load.node, syscall.SIGCONT))
	load.failsWith(t, "half.csv changed while it was loaded; load it again once it is complete")
	o.isHeld(total, "gave up a load")
	o.says("forgo t", "^jobs no longer wait")
	o.answer(total, "1,1")
	o.says("load t ./growing", "^loaded 3 rows")
	o.answer(total, "4,331")

	// The loader is silent for so long that its site takes it for dead. A job that waits for the load shows when.
	o.write("slow/day=2024-03-01/y.csv", "n\n1000\n2000\n")
	o.write("before/day=2024-03-01/x.csv", "n\n5\n")
	o.says("load dated ./before", "^loaded 1 row")
	load = o.holdLoad(traps, crash.LoadBegun, "dated", "slow")
	// It must be stopped between two calls. One that it wakes up in may have timed out, and it would then rightly begin another load.
	leased := o.lease("slow/day=2024-03-01/y.csv")
	o.Must(syscall.Kill(load.node, syscall.SIGCONT))
	o.awaitOpener(leased)
	o.Must(errors.Join(load.Process.Signal(syscall.SIGSTOP), leased.Close()))
	job := o.Submit("a", "SELECT count(*), sum(n) FROM dated")
	o.awaitStatus(job.Id, "is still loading")
	o.Do("a", "policy", "--idle-load", "10s")
	o.awaitStatus(job.Id, "gave up a load")
	labtest.Eventually(t, func() error { // the command's announcement and its load are given up one by one
		log, err := os.ReadFile(o.Nodes("c")[0].Log())
		if status := o.Do("a", "status", job.Id); bytes.Count(log, []byte("giving up a load")) < 2 || strings.Contains(status, "is still loading") {
			return errors.Join(err, errors.New(status))
		}
		return nil
	})
	o.Do("a", "policy", "--idle-load", "1m")
	o.Must(load.Process.Signal(syscall.SIGCONT))
	load.failsWith(t, "it was given up, load the files again")
	o.says("load dated ./slow", "^loaded 2 rows")
	o.says("wait "+job.Id, "finished")
	o.says("get "+job.Id+" -", "\n3,3005\n")

	// The table is dropped between a load's beginning and its commit. The loader is held and its node runs, since a drop needs that site's answer.
	load = o.holdLoad(traps, crash.LoadBegun, "t", "slow/day=2024-03-01")
	leased = o.lease("slow/day=2024-03-01/y.csv")
	o.Must(syscall.Kill(load.node, syscall.SIGCONT))
	o.awaitOpener(leased)
	o.Do("a", "drop", "--table", "t")
	o.Must(leased.Close())
	if err := load.Wait(); err != nil {
		t.Fatalf("the load ended with %v, and said:\n%s", err, load.said)
	}
	o.answer(total, "2,3000")
}

func TestAJobWaitsForALoadThatIsStillReadingItsFiles(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("first/day=2024-03-01/x.csv", "n\n1\n")
	o.says("load t ./first", "^loaded 1 row")
	for i := range 600 { // enough files to be announced
		o.write(fmt.Sprintf("many/day=2024-03-01/%d.csv", i), fmt.Sprintf("n\n%d\n", 1000+i))
	}
	start := func() (heldLoad, *os.File) {
		leased := o.lease("many/day=2024-03-01/0.csv")
		load := heldLoad{Cmd: o.Command(o.Context(), "c", "load", "t", o.dir+"/many"), said: new(bytes.Buffer)}
		load.Stdout, load.Stderr = load.said, load.said
		o.Must(o.Within("c", load.Start))
		o.awaitOpener(leased)
		return load, leased
	}
	load, leased := start()
	job := o.Submit("a", "SELECT count(*) FROM t")
	o.awaitStatus(job.Id, "site c is still loading day=2024-03-01")
	o.Must(load.Process.Signal(os.Interrupt))
	o.Must(leased.Close())
	_ = load.Wait()
	o.awaitStatus(job.Id, "gave up a load")

	load, leased = start()
	o.Must(errors.Join(leased.Close(), load.Wait()))
	o.says("wait "+job.Id, "finished")
	o.says("get "+job.Id+" -", "\n601\n")
	if job = o.Submit("a", "SELECT count(*) FROM t"); job.Reason != "" || len(job.Warnings) > 0 {
		t.Errorf("a later job was told %q and %q", job.Reason, job.Warnings)
	}
}

// Each file is refused, with an error that spells out a --type. That very flag must load it.
func TestTheTypeThatAnErrorAdvisesLoadsTheFile(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	foreign := func(name string) string { // written by pyarrow
		content, err := os.ReadFile("../../internal/run/load/testdata/" + name + ".parquet")
		o.Must(err)
		return string(content)
	}
	for table, c := range map[string]struct{ before, flags, name, content, refusal, want string }{
		"digits": {
			"x\n2027-01-04 23:30:00.5\n", "--type x=TIMESTAMP_MS", "a.csv", "x\n2027-01-04 23:30:01.1234567891\n",
			"digits after the second would be lost", "2027-01-04 23:30:00.5 2027-01-04 23:30:01.123",
		},
		"zeros":    {"x\n12\n", "", "a.csv", "x\n007\n", "its leading zero or plus sign would be lost", "12 7"},
		"rounded":  {"x\n1.5\n", "--type x=DOUBLE", "a.csv", "x\n9007199254740993\n", "it would be rounded", "1.5 9007199254740992.0"},
		"int96":    {"", "", "a.parquet", foreign("int96"), "has nanoseconds in the old INT96 form", "2027-01-04 23:30:00.123456+00 2027-01-04 23:30:00.123456+00"},
		"duration": {"", "", "a.parquet", foreign("duration"), "is a duration in us", "1000000"},
		"wide":     {"", "", "a.parquet", foreign("decimal76"), "has decimals of 76 digits", "{'x': 1.2345678901234568e+16}"},
	} {
		if c.before != "" {
			o.write(table+"-before/a.csv", c.before)
			o.says(fmt.Sprintf("load %s ./%[1]s-before %s", table, c.flags), "^loaded 1 row")
		}
		o.write(table+"/"+c.name, c.content)
		advice := o.says(fmt.Sprintf("load %s ./%[1]s", table), c.refusal+"[^\n]*? --type '([^']*)'")
		o.Do("c", "load", table, o.dir+"/"+table, "--type", advice)
		column, _, _ := strings.Cut(advice, "=")
		o.answer(fmt.Sprintf("SELECT %s::VARCHAR AS text FROM %s ORDER BY 1", column, table), c.want)
	}
}

func (o operator) awaitStatus(job, want string) {
	labtest.Eventually(o.t, func() error {
		if status := o.Do("a", "status", job); !strings.Contains(status, want) {
			return errors.New(status)
		}
		return nil
	})
}
