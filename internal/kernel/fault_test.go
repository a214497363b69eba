package kernel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

const endless = "SELECT max(hash(range)) AS h FROM range(1 << 60::BIGINT)"

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func matches(pattern string) []string {
	found, _ := filepath.Glob(pattern)
	return found
}

// withMap is a stage that runs SQL which the rig itself should not bind.
func (r *rig) withMap(sql string) *piece.Stage {
	stage := r.literal("SELECT 'text' AS x")
	stage.Sides[0].Map = sql
	return stage
}

func TestSQLReachesOnlyItsOwnInputs(t *testing.T) {
	r := newRig(t, Config{})
	earlier := r.split("SELECT 1 AS x")
	r.run(Task{Op: Map, Stage: r.withMap("FROM input"), Inputs: []string{earlier}})
	jail := matches(r.pool.config.Dir + "/*/jail")[0]
	for _, sql := range []string{
		"SELECT content FROM read_text('/etc/passwd')",
		"SELECT content FROM read_text('/proc/self/environ')",
		"FROM read_parquet('" + earlier + "')",
		"FROM read_parquet('" + jail + "/0.parquet')",
		"FROM glob('" + jail + "/../../*')",
		"FROM glob('" + r.dir + "/*')",
		"FROM braid_rows(0)",
		"SELECT 1)); COPY (SELECT 1) TO '" + jail + "/x'; FROM ((SELECT 1",
	} {
		if result, err := r.try(Task{Op: Map, Stage: r.withMap(sql)}); err == nil {
			t.Errorf("%s gave %d rows", sql, result.Outputs[0].Rows)
		}
	}
	equal(t, len(matches(jail+"/*")), 0)
}

func TestErrorsHaveClasses(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{Memory: 100 << 20})
	stage := r.withMap("FROM input")
	rows := paths(r.run(Task{Op: Map, Stage: r.withMap("FROM range(1000)")}))[0]
	short := r.source("short", string(r.read(rows)[:500])).Path
	for name, c := range map[string]struct {
		task Task
		want Class
	}{
		"a bad row":             {Task{Op: Map, Stage: r.withMap("SELECT ('x' || range)::INT FROM range(3)")}, Query},
		"a late bad row":        {Task{Op: Map, Stage: r.withMap("SELECT if(range < 2000000, '', error('IO Error: late')) FROM range(2000001)")}, Query},
		"too large a value":     {Task{Op: Map, Stage: r.withMap("SELECT len(list(range)) FROM range(100000000)")}, Memory},
		"uncounted memory":      {Task{Op: Map, Stage: r.withMap("SELECT max(md5(repeat('x', 800000000 + range))) FROM range(3)")}, Memory},
		"a missing split":       {Task{Op: Map, Stage: stage, Inputs: []string{r.dir + "/none"}}, Input},
		"a damaged split":       {Task{Op: Map, Stage: stage, Inputs: []string{short}}, Input},
		"a damaged piece":       {Task{Op: Reduce, Stage: stage, Inputs: []string{short}}, Input},
		"another stage's piece": {Task{Op: Reduce, Stage: r.literal("SELECT 1 AS x"), Inputs: []string{rows}}, Input},
	} {
		if _, err := r.try(c.task); ClassOf(err) != c.want || strings.Contains(err.Error(), "LINE") {
			t.Errorf("%s: got %v (%v), want %v", name, ClassOf(err), err, c.want)
		}
	}
	_, err := r.pool.Run(t.Context(), Task{Op: Map, Stage: stage, Dir: r.dir + "/none"})
	equal(t, ClassOf(err), Disk)
}

func TestCancelAndCrashCostOnlyTheChild(t *testing.T) {
	r := newRig(t, Config{})
	for _, crash := range []bool{false, true} {
		r.through(r.literal("SELECT 1"), false)
		child := r.pool.idle[0]
		ctx, cancel := context.WithCancel(t.Context())
		failed, dir := make(chan error), r.folder()
		stage, split := r.withMap(endless), r.split("SELECT 1 AS x")
		go func() {
			_, err := r.pool.Run(ctx, Task{Op: Map, Stage: stage, Inputs: []string{split}, Dir: dir})
			failed <- err
		}()
		eventually(t, "the task runs", func() bool { return len(matches(child.dir+"/jail/*")) > 0 })
		if crash {
			check(t, child.cmd.Process.Kill())
			equal(t, ClassOf(<-failed), Crash)
		} else {
			_, err := query(t.Context(), r.pool, "SELECT 1", "SELECT 1") // must not wait for the one slot
			check(t, err)
			cancel()
			equal(t, <-failed, context.Canceled)
		}
		cancel()
		equal(t, len(matches(child.dir)), 0)
	}
	r.through(r.literal("SELECT 1"), false)
	r.pool.Close()
	equal(t, len(matches(r.pool.config.Dir+"/*")), 0)
	if _, err := r.try(Task{}); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestChildDiesWithItsParent(t *testing.T) {
	const role = "BRAID_TEST_PARENT_DIR"
	if dir := os.Getenv(role); dir != "" {
		err := NewPool(Config{Dir: dir}).Session(t.Context(), func(s *Session) error {
			check(t, s.child.requests.Encode(request{Statement: &statement{SQL: endless}}))
			fmt.Println("busy")
			_, err := io.ReadAll(os.Stdin)
			return err
		})
		t.Fatal(err)
	}
	dir := t.TempDir()
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	parent.Env = append(os.Environ(), role+"="+dir)
	_, err := parent.StdinPipe()
	check(t, err)
	stdout, err := parent.StdoutPipe()
	check(t, err)
	check(t, parent.Start())
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	equal(t, []any{line, len(matches(dir + "/*"))}, []any{"busy\n", 1})
	check(t, parent.Process.Kill())
	_ = parent.Wait()
	eventually(t, "the child removes its folder and exits", func() bool { return len(matches(dir+"/*")) == 0 })
}

// What a task reports crosses streams that all jobs share, and a message that is too long breaks them.
func TestSQLCannotMakeATasksReportHuge(t *testing.T) {
	r := newRig(t, Config{})
	wide := r.literal("SELECT range || repeat('x', 100_000) AS k FROM range(5)", piece.KeyTerm{Expr: "k"})
	marks := r.run(Task{Op: Map, Stage: wide}).Sample
	equal(t, len(marks), 5)
	for _, mark := range marks {
		equal(t, len(mark.Key), maxMarkKey)
	}
	_, err := r.try(Task{Op: Map, Stage: r.withMap("SELECT error(repeat('é', 100_000))")})
	if ClassOf(err) != Query || len(err.Error()) > 2*maxErrorText {
		t.Errorf("the error has %d bytes: %.50v", len(err.Error()), err)
	}
}
