package ledger_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) publishSlice(units ...piece.Unit) ledger.Job {
	return ok(f.publish(ok(f.beginSlice(units...)).Job))
}

func TestNoListingHasASlicesJob(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	f.publishSlice(f.unit("a", "published", ""))
	ok(f.beginSlice(f.unit("a", "running", "")))
	ok(f.Fail(f.ctx, ok(f.beginSlice(f.unit("a", "failed", ""))).Attempt, 1, "a bad row"))
	recent, _, err := f.RecentJobs(f.ctx, time.Time{}, 0)
	f.is(err, nil)
	f.same([][]ledger.Job{
		recent, ok(f.Jobs(f.ctx)), ok(f.OpenJobs(f.ctx)), ok(f.KeptJobs(f.ctx)),
		ok(f.Copies().AllKept(f.ctx)), ok(f.JobsWithoutOutput(f.ctx, time.Now().Add(time.Hour))),
	}, make([][]ledger.Job, 6))
	f.same(len(ok(f.slices().All(f.ctx))), 3)
}

func TestASliceIsOutdatedByEveryLossOfAUnit(t *testing.T) {
	for name, lose := range map[string]func(fixture){
		"replaced": func(f fixture) {
			f.add("a", tabledb.Intent{Replace: []string{"day=2020-01-01"}}, at(1, "day=2020-01-01", "fixed"))
		},
		"dropped":        func(f fixture) { f.dropRows(tabledb.Selection{Partition: "day=2020-01-01"}) },
		"moved":          func(f fixture) { f.handOverAll("a", "b", 9) },
		"site forgotten": func(f fixture) { f.is(f.ForgetSite(f.ctx, "a"), nil) },
		"expired":        func(f fixture) { f.is(f.Retain(f.ctx, "t", 5, true), nil); ok(f.Expire(f.ctx, time.Now())) },
		"table dropped":  func(f fixture) { f.dropRows(tabledb.Selection{}) },
		"column dropped": func(f fixture) { f.is(f.DropColumn(f.ctx, "t", "secret", 0), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			lost := ledger.UnitOf(f.add("a", plainly, at(1, "day=2020-01-01", "x")), "day=2020-01-01")
			wide := ok(f.commit(ok(f.offer("b", plainly, at(2, "day=2020-02-01", "y"))), append(numbers[:1:1], piece.Column{Name: "secret", Type: "INTEGER"})))
			other := f.register(piece.Name("other")).Recipe
			f.register(rollup)
			published, running := f.publishSlice(lost), ok(f.slices().Begin(f.ctx, other, []piece.Unit{lost}, "a"))
			want, bystander := []piece.Owner{published.Attempt, running.Attempt}, f.publishSlice(ledger.UnitOf(wide, "day=2020-02-01"))
			if name == "table dropped" || name == "column dropped" {
				want = append(want, bystander.Attempt)
			}
			outdated, revision, err := f.slices().Outdated(f.ctx, 0)
			f.same([]any{len(outdated), err}, []any{0, nil})

			// The unit goes just as the running slice is being published.
			near := f.near()
			f.kv.overtake.Store(new(sync.OnceFunc(func() { lose(near) })))
			f.same(ok(f.publish(running.Job)).State, ledger.Cancelled)
			outdated, _, err = f.slices().Outdated(f.ctx, revision)
			f.same([]any{outdated, err}, []any{want, nil})
			f.is(errOf(f.slices().Begin(f.ctx, other, []piece.Unit{lost}, "a")), core.ErrChanged)
		})
	}
}

func TestARunningSliceHoldsNoRows(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	unit := f.unit("b", "one", "day=1")
	ok(f.beginSlice(unit))
	f.dropRows(tabledb.Selection{Partition: "day=1"})
	f.same(f.life(unit.Load), ledger.Dead)
	f.same(len(ok(f.MovesFrom(f.ctx, "b"))), 0)
	f.is(f.removeIfEmpty("b"), core.ErrInvalid) // its log may have more
	ok(0, tabledb.Barriers{Ledger: &f.TableDB}.End(f.ctx, "b"))
	f.is(f.removeIfEmpty("b"), nil)
}

func TestABeginningThatIsOvertakenIsRefused(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	one, two, near := f.unit("a", "one", "day=1"), f.unit("a", "two", "day=2"), f.near()
	meanwhile := func(step func()) { f.kv.overtake.Store(new(sync.OnceFunc(step))) }
	meanwhile(func() { ok(near.beginSlice(one)) })
	f.is(errOf(f.beginSlice(one, two)), core.ErrChanged)
	meanwhile(func() { near.dropRows(tabledb.Selection{Partition: "day=2"}) })
	f.is(errOf(f.beginSlice(two)), core.ErrChanged)
	three := f.unit("a", "three", "day=3")
	meanwhile(func() { f.is(near.slices().Remove(f.ctx, rollup), nil) })
	f.is(errOf(f.beginSlice(three)), core.ErrNotFound)
	f.same(len(ok(f.slices().All(f.ctx))), 0)
}

func TestAVoterThatIsBehindNeverCallsANewSliceDead(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	unit, near := f.unit("a", "new", ""), f.near()
	old := f.publishSlice(f.unit("a", "old", ""))
	var behind int64
	f.kv.overtake.Store(new(sync.OnceFunc(func() {
		f.is(near.slices().Drop(f.ctx, old.Attempt), nil)
		behind = ok(near.Space(f.ctx)).Revision
	})))
	slice := ok(f.beginSlice(unit))
	then := clientv3.WithRev(behind)
	f.kv.stale.Store(ok(f.kv.KV.Txn(f.ctx).Then(clientv3.OpGet("job/slice/"+string(slice.Job.ID), then), clientv3.OpGet("slice/gone", then)).Commit()))
	f.same(f.life(slice.Attempt), ledger.Unknown)
	f.same(f.life(slice.Attempt), ledger.Alive)
}

func TestADriverHearsOfASliceAndOfItsDrop(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	f.publishSlice(f.unit("a", "done", ""))
	early, heard := ok(f.beginSlice(f.unit("a", "early", ""))), make(chan string, 9)
	go f.Follow(f.ctx, func(j ledger.Job, _ bool) { heard <- fmt.Sprint(j.Attempt, j.State) })
	f.same(<-heard, fmt.Sprint(early.Attempt, ledger.Running))
	late := ok(f.beginSlice(f.unit("a", "late", "")))
	f.same(<-heard, fmt.Sprint(late.Attempt, ledger.Running))
	f.is(f.slices().Drop(f.ctx, early.Attempt), nil)
	f.same(<-heard, fmt.Sprint(early.Attempt, ledger.Cancelled))
}

func TestSlicesLeaveNothingInTheLedger(t *testing.T) {
	f := setUp(t)
	one, two := f.unit("a", "one", ""), f.unit("a", "two", "")
	var first int
	for night := range 400 {
		series := f.register(piece.Name(night))
		f.is(f.slices().SetHomes(f.ctx, series.Family, piece.Homes{Sites: [][]piece.Site{{"a", "b"}}}), nil)
		dropped := ok(f.publish(ok(f.slices().Begin(f.ctx, series.Recipe, []piece.Unit{one}, "a")).Job))
		f.is(f.slices().Drop(f.ctx, dropped.Attempt), nil)
		removed := ok(f.publish(ok(f.slices().Begin(f.ctx, series.Recipe, []piece.Unit{two}, "a")).Job))
		f.is(f.slices().Remove(f.ctx, series.Recipe), nil)
		f.same([]ledger.Life{f.life(dropped.Attempt), f.life(removed.Attempt)}, []ledger.Life{ledger.Dead, ledger.Dead})
		if night == 0 {
			first = f.ledgerBytes()
		}
	}
	f.same(f.ledgerBytes(), first)
}

func TestAFamilysHomesStayUntilItsLastSeriesGoes(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	right := ok(f.slices().Register(f.ctx, ledger.Series{Recipe: piece.Name("right"), Table: "t", Family: rollup}))
	homes := piece.Homes{Sites: [][]piece.Site{{"a", "b"}}}
	f.is(f.slices().SetHomes(f.ctx, rollup, homes), nil)
	f.is(f.slices().Remove(f.ctx, rollup), nil)
	f.same(ok(f.slices().Homes(f.ctx, rollup)), homes)
	f.is(f.slices().Remove(f.ctx, right.Recipe), nil)
	f.same(ok(f.slices().Homes(f.ctx, rollup)), piece.Homes{})
}

func TestSitesHearThatADroppedSlicesFilesMayGo(t *testing.T) {
	f := setUp(t)
	f.register(rollup)
	j, told := f.publishSlice(f.unit("a", "one", "")), make(chan piece.Owner, 9)
	go f.FollowFates(f.ctx, func(owner piece.Owner) { told <- owner }, func() { told <- "any" })
	f.same(<-told, "any")
	f.is(f.slices().Remove(f.ctx, rollup), nil)
	later := ok(f.publish(f.submit("later", "")))
	f.same(<-told, j.Attempt)
	f.same(<-told, later.Attempt)
}
