package service_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/follow"
	"braid/internal/run/load"
)

// A followed folder has a follower of table t, which runs only when it is told to.
type followed struct {
	*cluster
	client.Follower
	logs, state string
	// around makes each load. By default it does no more.
	around func(spec load.Spec, do func(load.Spec) error) error
	stop   func()
	// reports has all that were sent.
	reports []*api.FollowRequest
	// lostStates counts the earlier followers, each of which leaves a standby until it is retired.
	lostStates int
}

func (c *cluster) follow(t *testing.T) *followed {
	f := &followed{cluster: c, Follower: client.Follower{Client: c.admin("a")}, logs: t.TempDir(), state: t.TempDir()}
	f.around = func(spec load.Spec, do func(load.Spec) error) error { return do(spec) }
	return f
}

// Report stops the follower once it says that it has caught up.
func (f *followed) Report(ctx context.Context, req *api.FollowRequest) (func(context.Context), error) {
	hold, err := f.Follower.Report(ctx, req)
	if f.reports = append(f.reports, req); err == nil && req.Epoch != ^uint64(0) {
		f.stop()
	}
	return hold, err
}

func (f *followed) run() {
	ctx, stop := context.WithCancel(f.ctx)
	f.stop = stop
	defer stop()
	must(0, follow.Run(ctx, follow.Config{
		Spec: load.Spec{Table: "t", Paths: []string{f.logs}, Loader: "dock"}, State: f.state, Every: time.Millisecond,
		Site: f, Warn: func(string) {},
		Load: func(_ context.Context, batch load.Spec) error {
			return f.around(batch, func(spec load.Spec) error {
				_, err := load.Files(f.ctx, f.Client, f.pool, spec)
				return err
			})
		},
	}))
}

// once changes only the next load.
func (f *followed) once(around func(spec load.Spec, do func(load.Spec) error) error) {
	usual := f.around
	f.around = func(spec load.Spec, do func(load.Spec) error) error {
		f.around = usual
		return around(spec, do)
	}
}

func (f *followed) tail() tabledb.Tail { return must(f.ledger.Log.Read(f.ctx, tabledb.TableID("t"))) }

// expect runs the follower. Jobs must then wait for nothing.
func (f *followed) expect(t *testing.T, rows int64) {
	t.Helper()
	f.run()
	tail := f.tail()
	open := slices.DeleteFunc(slices.Clone(tail.Open), tabledb.IsStandby)
	if got := f.rows("t"); got != rows || len(tail.Open) > 1+f.lostStates || len(open)+len(tail.Owed.Partitions) != 0 {
		t.Fatalf("the table has %d rows, want %d; %d loads are open, and %v", got, rows, len(tail.Open), tail.Owed.Owing)
	}
}

func scans(from, to int) (text string) {
	for n := from; n < to; n++ {
		text += fmt.Sprintf("%d,scan-%d\n", n, n)
	}
	return text
}

const scansHeader = "n,tag\n"

func TestAFollowerCountsEachRowOnceThoughItCrashesOrLosesItsState(t *testing.T) {
	f := start(t, "a/0").follow(t)
	write(f.logs, "day=1/old.csv", scansHeader+scans(0, 100))
	must(f.load("a", "t", f.logs))
	write(f.logs, "day=1/app.csv", scansHeader+scans(100, 102))
	f.expect(t, 102)

	write(f.logs, "day=1/app.csv", scansHeader+scans(100, 300))
	f.once(func(spec load.Spec, do func(load.Spec) error) error {
		defer f.stop()
		return errors.Join(do(spec), errors.New("killed"))
	})
	f.expect(t, 300)
	f.expect(t, 300)

	const heartbeat = "0,alive\n"
	for n := range 3 { // equal batches
		write(f.logs, "day=1/app.csv", scansHeader+scans(100, 300)+strings.Repeat(heartbeat, n+1))
		f.expect(t, int64(301+n))
	}

	must(0, os.Remove(filepath.Join(f.state, "state")))
	f.lostStates++
	write(f.logs, "day=1/app.csv", scansHeader+scans(100, 300)+strings.Repeat(heartbeat, 5))
	f.expect(t, 305)
}

func TestAFollowerAddsNothingThatAnotherCommandLoadsAtAnyStepOfItsOwnLoad(t *testing.T) {
	for _, step := range []string{"before the round", "before the load", "before the commit"} {
		t.Run(step, func(t *testing.T) {
			f := start(t, "a/0").follow(t)
			write(f.logs, "day=1/app.csv", scansHeader+scans(0, 100))
			f.expect(t, 100)
			write(f.logs, "day=1/app.csv", scansHeader+scans(0, 150))
			replaced := 0
			replace := func() {
				spec := load.Spec{Table: "t", Paths: []string{filepath.Join(f.logs, "day=1")}, Replace: true}
				if replaced++; replaced == 1 {
					must(load.Files(f.ctx, f.Client, f.pool, spec))
				}
			}
			if step == "before the round" {
				replace()
			} else {
				f.once(func(spec load.Spec, do func(load.Spec) error) error {
					if step == "before the load" {
						replace()
					}
					spec.Progress = func(p load.Progress) {
						if p.Splits > 0 {
							replace()
						}
					}
					return do(spec)
				})
			}
			f.expect(t, 150)
			write(f.logs, "day=1/app.csv", scansHeader+scans(0, 170))
			if f.expect(t, 170); replaced == 0 {
				t.Error("nothing was replaced")
			}
		})
	}
}

func TestADeadFollowerHoldsJobsUntilItHasCaughtUpOrIsRetired(t *testing.T) {
	f := start(t, "a/0").follow(t)
	die := func() {
		t.Helper()
		open := f.tail().Open
		if len(open) != 1 {
			t.Fatalf("%d loads are open, want one standby", len(open))
		}
		must(0, f.ledger.Log.InterruptLoad(f.ctx, open[0].ID)) // as the site's lead does after a minute
		if owed := f.tail().Owed; len(owed.Owing) != 1 || !strings.Contains(owed.Owing[0].String(), "has stopped") {
			t.Fatalf("a follower has died, and %v", owed.Owing)
		}
	}
	write(f.logs, "day=2027-01-04/app.csv", scansHeader+scans(0, 100))
	f.expect(t, 100)
	die()
	if err := f.Client.Seal(f.ctx, "t", "day=2027-01-04"); err == nil {
		t.Error("its partition was sealed")
	}

	write(f.logs, "day=2027-01-04/app.csv", scansHeader+scans(0, 150))
	f.once(func(spec load.Spec, do func(load.Spec) error) error {
		if len(f.tail().Owed.Partitions) == 0 {
			t.Error("jobs were released before the follower had caught up")
		}
		return do(spec)
	})
	f.expect(t, 150)

	die()
	must(0, f.Client.Forgo(f.ctx, "t", nil, f.reports[0].Command.Loader))
	if owed := f.tail().Owed; len(owed.Partitions) != 0 {
		t.Errorf("it was retired, and %v", owed.Owing)
	}
}

func TestAFollowerOwesWhatItCannotLoadAndGoesOn(t *testing.T) {
	f := start(t, "a/0").follow(t)
	write(f.logs, "day=2027-01-03/app.csv", scansHeader+scans(0, 100))
	f.expect(t, 100)
	must(0, f.Client.Seal(f.ctx, "t", "day=2027-01-03"))
	write(f.logs, "day=2027-01-03/app.csv", scansHeader+scans(0, 101))
	write(f.logs, "day=2027-01-04/app.pid", "4711\n")
	write(f.logs, "day=2027-01-05/bad.csv", scansHeader+"1,2,3\n")
	write(f.logs, "day=2027-01-05/app.csv", scansHeader+scans(200, 210))
	f.run()
	if owed := f.tail().Owed.Partitions; f.rows("t") != 110 || !slices.Equal(owed, []string{"day=2027-01-04", "day=2027-01-05"}) {
		t.Fatalf("the table has %d rows, want 110, and jobs wait for %q", f.rows("t"), owed)
	}

	must(0, os.Remove(filepath.Join(f.logs, "day=2027-01-04/app.pid")))
	copies := must(filepath.Glob(filepath.Join(f.state, "*/*/*/*bad.csv")))
	must(0, os.WriteFile(copies[0], []byte(scansHeader+scans(300, 301)), 0o600))
	f.expect(t, 111)
}
