package kernel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel/confine"
	"braid/internal/kernel/proctree"
	"braid/internal/lab/tier"
)

// states has a letter for a process and for each of its descendants: T if it is stopped, or t if it is traced too.
func states(pid int) (letters string) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if _, rest, alive := strings.Cut(string(stat), ") "); alive && rest[0] != 'Z' {
		letters = rest[:1]
	}
	for _, child := range proctree.Children(pid) {
		letters += states(child)
	}
	return letters
}

// A pausable is a map under way.
type pausable struct {
	*Switch
	pid    int
	cancel context.CancelFunc
	ended  chan error
}

// startPausable returns once the map is in a child, which must be the pool's only one with a task.
func (r *rig) startPausable(stage *piece.Stage) *pausable {
	ctx, cancel := context.WithCancel(r.Context())
	p := &pausable{Switch: NewSwitch(), cancel: cancel, ended: make(chan error, 1)}
	task := Task{Op: Map, Stage: stage, Inputs: []string{r.split("SELECT 1 AS x")}, Dir: r.folder()}
	go func() {
		_, err := r.pool.RunWith(ctx, task, p.Switch)
		p.ended <- err
	}()
	eventually(r, "the task runs", func() bool { return len(matches(r.pool.config.Dir+"/*/jail/*")) > 0 })
	r.pool.tenants.mu.Lock()
	defer r.pool.tenants.mu.Unlock()
	for t := range r.pool.tenants.all {
		p.pid = t.cmd.Process.Pid
	}
	return p
}

func (r *rig) withMapper(command string, patience time.Duration) *piece.Stage {
	stage := r.literal("SELECT 'k' AS key, 'v' AS value")
	stage.Sides[0].Map, stage.Program = "SELECT 'line'", &piece.Program{Mapper: "true"}
	if _, err := r.try(Task{Op: Map, Stage: stage}); err != nil && strings.Contains(err.Error(), confine.ErrUnavailable.Error()) {
		r.Skip(err)
	}
	stage.Program = &piece.Program{Mapper: command, Patience: patience}
	return stage
}

func TestAPausedTaskLendsItsSlot(t *testing.T) {
	r := newRig(t, Config{})
	hog := r.startPausable(r.withMap(endless))
	for range 2 {
		hog.Set(true)
		r.through(r.literal("SELECT 1"), false)
		eventually(t, "it is stopped", func() bool { return states(hog.pid) == "T" })
		hog.Set(false)
		eventually(t, "it goes on", func() bool { return states(hog.pid) != "T" })
		equal(t, len(r.pool.slots), 1)
	}
	hog.Set(true)
	eventually(t, "it is stopped", func() bool { return states(hog.pid) == "T" })
	hog.cancel()
	equal(t, <-hog.ended, context.Canceled)
	equal(t, []any{states(hog.pid), len(r.pool.slots)}, []any{"", 0})
}

func TestOnlyALightChildOutlivesItsPause(t *testing.T) {
	p := NewPool(Config{Memory: 64 << 30, Dir: t.TempDir()})
	defer p.Close()
	s := NewSwitch()
	var paused *child
	check(t, p.withSlot(t.Context(), s, false, func(ctx context.Context, c *child) error {
		paused = c
		s.Set(true)
		check(t, p.withSlot(ctx, NewSwitch(), false, func(context.Context, *child) error { return nil }))
		s.Set(false)
		eventually(t, "it has its slot again", func() bool { return len(p.slots) == 1 })
		return nil
	}))
	_, err := paused.call(t.Context(), request{}, nil)
	check(t, err)
	equal(t, len(p.idle), 2)
	equal(t, p.maySpare(paused), false) // since enough are idle
	equal(t, emptyPool(Config{Slots: 1, Memory: 8 << 20}).maySpare(paused), false)
}

// An attached table is listed with such requests, before its job has any task that could claim a slot.
func TestARequestDoesNotWaitForATaskThatNeverEnds(t *testing.T) {
	r := newRig(t, Config{})
	hog := r.startPausable(r.withMap(endless))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	found, err := r.pool.Infer(ctx, []Source{r.source("rows.csv", "a,b\n1,x\n")}, textfile.Options{}, textfile.Whole)
	check(t, err)
	equal(t, len(found.Columns), 2)
	hog.cancel()
	equal(t, <-hog.ended, context.Canceled)
}

// The task's own process, which counts the command's silence, stops too. See confine's TestAPauseIsNotACommandsSilence.
func TestAPauseStopsAllOfACommandAndItsTask(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{Programs: true})
	// The command's last process has a session of its own, and lasts until the test ends it.
	mapper := r.startPausable(r.withMapper("unchecked setsid -w sleep 3600 || cat", time.Hour))
	last := mapper.pid
	eventually(t, "the command sleeps", func() bool {
		last = mapper.pid
		for children := proctree.Children(last); len(children) > 0; children = proctree.Children(last) {
			last = children[0]
		}
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", last))
		return strings.HasPrefix(string(line), "sleep")
	})
	mapper.Set(true)
	allStopped := func() bool { return strings.Trim(states(mapper.pid), "Tt") == "" }
	eventually(t, "all its processes are stopped", allStopped)
	check(t, syscall.Kill(last, syscall.SIGCONT))
	eventually(t, "one that was continued is stopped again", allStopped)
	check(t, syscall.Kill(last, syscall.SIGKILL))
	mapper.Set(false)
	check(t, <-mapper.ended)
}

func TestAPausedTaskIsEndedOnlyWhenItsMemoryIsNeeded(t *testing.T) {
	// Each command keeps 90 MB in a process and 90 MB in a file, so one fits and two do not.
	const holding = "head -c 90000000 /dev/zero > /tmp/kept; (head -c 90000000 /dev/zero; sleep 3600) | tail -c 90000000"
	r := newRig(t, Config{Programs: true, Memory: 340 << 20})
	stage := r.withMapper(holding, 0)
	first := r.startPausable(stage)
	eventually(t, "the first has its memory", func() bool { return proctree.Memory(first.pid) > 90e6 })
	first.Set(true)
	r.through(r.literal("SELECT 1"), false)
	equal(t, len(first.ended), 0)

	ctx, cancel := context.WithCancel(t.Context())
	second, task := make(chan error), Task{Op: Map, Stage: stage, Dir: r.folder()}
	go func() {
		_, err := r.pool.Run(ctx, task)
		second <- err
	}()
	eventually(t, "the first is ended", func() bool { return len(first.ended) > 0 })
	if err := <-first.ended; !errors.Is(err, ErrEvicted) {
		t.Errorf("the paused task ended with %v", err)
	}
	cancel()
	equal(t, <-second, context.Canceled)
}

func TestAChildThatRanNoCommandIsWeighedWithoutItsTree(t *testing.T) {
	r := newRig(t, Config{Programs: true})
	r.through(r.literal("SELECT 1"), false)
	c, err := r.pool.take(false)
	check(t, err)
	c.stop()
	eventually(t, "it weighs what its tree does", func() bool {
		pid, size := c.cmd.Process.Pid, r.pool.weigh(c)
		return states(pid) == "T" && size > 0 && size == proctree.Memory(pid)
	})
	equal(t, c.ranCommands.Load(), false)
}

func TestAPausedChildDiesWithItsParent(t *testing.T) {
	const role = "BRAID_TEST_PAUSING_PARENT_DIR"
	if dir := os.Getenv(role); dir != "" {
		t.Setenv("TMPDIR", dir) // since this process will not get to tidy up
		r := newRig(t, Config{})
		hog := r.startPausable(r.withMap(endless))
		hog.Set(true)
		eventually(t, "it is stopped", func() bool { return states(hog.pid) == "T" })
		fmt.Println(hog.pid)
		_, err := io.ReadAll(os.Stdin)
		t.Fatal(err)
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	parent.Env = append(os.Environ(), role+"="+t.TempDir())
	_, err := parent.StdinPipe()
	check(t, err)
	stdout, err := parent.StdoutPipe()
	check(t, err)
	check(t, parent.Start())
	var pid int
	_, err = fmt.Fscan(bufio.NewReader(stdout), &pid)
	check(t, err)
	check(t, parent.Process.Kill())
	_ = parent.Wait()
	eventually(t, "the child exits", func() bool { return states(pid) == "" })
}

// A priority cannot be raised again, so a child that ran a background task must run no other kind.
func TestOnlyBackgroundTasksHaveTheLowestCPUPriority(t *testing.T) {
	usual, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		t.Fatal(err)
	}
	const lowest = 20 - 19 // the system call reports 20 - nice
	r := newRig(t, Config{Nice: 5})
	for _, background := range []bool{false, true, false, true} {
		err := r.pool.withSlot(t.Context(), NewSwitch(), background, func(_ context.Context, c *child) error {
			threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", c.cmd.Process.Pid))
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				want := map[bool]int{false: max(usual-5, lowest), true: lowest}[background]
				if got, err := syscall.Getpriority(syscall.PRIO_PROCESS, id); err == nil && got != want {
					t.Errorf("background=%v: a thread has nice %d, not %d", background, 20-got, 20-want)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// A command that is being born still has its parent's pipes, and has yet to ask to die with that parent.
func TestATaskThatIsPausedAsItsCommandStartsCanBeEnded(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{Programs: true})
	stage := r.withMapper("sleep 1000", time.Hour)
	for range 50 { // the moment lasts about a millisecond
		c, err := r.pool.take(false)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		task := Task{Op: Map, Stage: stage, Inputs: []string{r.split("SELECT 1 AS x")}, Dir: r.folder()}
		ended := make(chan error, 1)
		go func() {
			_, err := c.call(ctx, request{Task: &task}, nil)
			ended <- err
		}()
		var commands []int
		for len(commands) == 0 && len(ended) == 0 {
			commands = proctree.Children(c.cmd.Process.Pid)
		}
		for _, command := range commands {
			proctree.Stop(command)
		}
		proctree.Stop(c.cmd.Process.Pid)
		cancel()
		eventually(r, "the task ends, and its command", func() bool {
			return len(ended) > 0 && (len(commands) == 0 || states(commands[0]) == "")
		})
	}
}

// Linux kills a command with its parent only once it has asked for that, and again after its change of user. A stopped one asks nothing.
func TestACommandThatIsPausedAsItStartsDiesWithItsKilledParent(t *testing.T) {
	tier.Slow(t)
	strikeAsACommandStarts(t, func(c *child, _ []int) {
		proctree.Stop(c.cmd.Process.Pid)
		_ = c.cmd.Process.Kill()
	})
}

func TestACommandThatIsStoppedFromOutsideAsItStartsDiesWithItsNode(t *testing.T) {
	tier.Slow(t)
	strikeAsACommandStarts(t, func(c *child, commands []int) {
		for _, command := range commands {
			proctree.Stop(command)
		}
		c.pipes[0].Close() // as the node's death does
	})
}

// strikeAsACommandStarts checks that both the task and its command end after the blow.
func strikeAsACommandStarts(t *testing.T, strike func(c *child, commands []int)) {
	r := newRig(t, Config{Programs: true})
	stage := r.withMapper("sleep 1000", time.Hour)
	for range 50 { // the moment lasts about a millisecond
		c, err := r.pool.take(false)
		if err != nil {
			t.Fatal(err)
		}
		task := Task{Op: Map, Stage: stage, Inputs: []string{r.split("SELECT 1 AS x")}, Dir: r.folder()}
		ended := make(chan error, 1)
		go func() {
			_, err := c.call(t.Context(), request{Task: &task}, nil)
			ended <- err
		}()
		var commands []int
		for len(commands) == 0 && len(ended) == 0 {
			commands = proctree.Children(c.cmd.Process.Pid)
		}
		if len(commands) > 0 {
			command, _ := os.FindProcess(commands[0])
			defer command.Kill() // should the test fail
		}
		strike(c, commands)
		eventually(r, "the task ends, and its command", func() bool {
			return len(ended) > 0 && (len(commands) == 0 || states(commands[0]) == "")
		})
	}
}
