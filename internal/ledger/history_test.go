package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// cost gives the bytes of records that a step reads.
func (f fixture) cost(step func()) int64 {
	before := f.kv.read.Load()
	step()
	return f.kv.read.Load() - before
}

func TestWhatIsDoneEveryNightReadsNoMoreOnALaterOne(t *testing.T) {
	f := setUp(t)
	night := func(n int) map[string]int64 {
		day, costs := fmt.Sprintf("day=2027-01-%02d", n), map[string]int64{}
		costs["load and seal"] = f.cost(func() {
			for i := range 5 {
				begun := ok(f.begin("t", "a", file{fmt.Sprint(n, "-", i), day}))
				ok(f.CommitLoad(f.ctx, begun, numbers, []piece.Split{{File: piece.File{Hash: hash(string(begun.ID)), Size: 1}, Rows: 1, Partition: day}}))
			}
			ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}))
			ok(0, f.Log.Publishing.Trim(f.ctx, tabledb.TableID("t"), f.table().Grants.Of("a")))
		})
		began := time.Now()
		costs["run jobs"] = f.cost(func() {
			for i := range 5 {
				j := f.submit(fmt.Sprintf("%02d-%d", n, i), fmt.Sprint("nightly", i), "t")
				ok(f.Pinned(f.ctx, j.Pin...))
				ok(f.publish(j))
			}
		})
		costs["list the newest jobs"] = f.cost(func() { f.same(len(ok(f.FindJobs(f.ctx, ledger.JobSearch{Limit: 5}))), 5) })
		costs["find a name"] = f.cost(func() { f.same(len(ok(f.FindJobs(f.ctx, ledger.JobSearch{Name: "NIGHTLY0", Limit: 1}))), 1) })
		costs["list the outputs"] = f.cost(func() { f.same(len(ok(f.KeptJobs(f.ctx))), 5*n); ok(f.Names(f.ctx)) })
		costs["list the tables"] = f.cost(func() { ok(f.Tables(f.ctx)); ok(f.OpenLoads(f.ctx)) })
		costs["tidy"] = f.cost(func() { ok(f.Tidy(f.ctx)); ok(f.JobsWithoutOutput(f.ctx, began)) })
		return costs
	}
	night(1)
	early := night(2)
	for n := 3; n < 20; n++ {
		night(n)
	}
	for step, cost := range night(20) {
		if cost > early[step]*11/10 { // numbers grow longer
			t.Errorf("to %s read %d bytes on the second night, and %d on the twentieth", step, early[step], cost)
		}
	}
}

func TestANodeThatFollowsATableSeesWhatANewOneDoes(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"first", "day=2027-02-01"})
	random, followers := rand.New(rand.NewPCG(1, 2)), []*ledger.Ledger{f.at("a"), f.at("b")}
	var open []tabledb.Loading
	for step := range 150 {
		site, day := []piece.Site{"a", "b"}[random.IntN(2)], fmt.Sprintf("day=2027-01-%02d", 1+random.IntN(4))
		switch random.IntN(7) { // refusals are steps too
		case 0, 1:
			if begun, err := f.begin("t", site, file{fmt.Sprint(step), day}); err == nil {
				open = append(open, begun)
			}
		case 2, 3:
			if len(open) > 0 {
				if _, err := f.commit(open[0], numbers); err != nil {
					ok(0, f.AbandonLoad(f.ctx, open[0].ID))
				}
				open = open[1:]
			}
		case 4:
			_ = f.Seal(f.ctx, "t", tabledb.Seal{Site: site, Partition: day})
		case 5:
			_, _ = f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: day}, 0)
		case 6:
			ok(f.Tidy(f.ctx))
		}
		describe := func(l *ledger.Ledger) string {
			table := ok(l.Table(f.ctx, "t"))
			words := fmt.Sprint(table.Version, table.Seals, table.Holdings())
			for _, load := range slices.Concat(table.Loads, table.Loading) {
				words += fmt.Sprint(load.ID, load.Since, load.Partitions)
			}
			return words
		}
		f.same(describe(followers[0]), describe(f.at("c")))
		if step%17 == 0 {
			f.same(describe(followers[1]), describe(f.at("c")))
		}
	}
}

func TestJobsAreFoundByTheirIndexesThroughEveryChange(t *testing.T) {
	f := setUp(t)
	requests := func(jobs []ledger.Job) (ids []string) {
		for _, j := range jobs {
			ids = append(ids, j.RequestID)
		}
		return ids
	}
	recent := func() []string {
		jobs, _, err := f.RecentJobs(f.ctx, time.Now().Add(-time.Hour), 0)
		return slices.Sorted(slices.Values(requests(ok(jobs, err))))
	}
	soon := time.Now().Add(time.Hour)
	first, second, third := f.submit("1", "x"), f.submit("2", "X"), f.submit("3", "y")
	ok(f.publish(first)) // last, so that the order of writes is not that of submissions
	ok(f.Cancel(f.ctx, second.Attempt, ""))
	f.same(requests(ok(f.FindJobs(f.ctx, ledger.JobSearch{Name: "x"}))), "[1 2]")
	f.same(requests(ok(f.FindJobs(f.ctx, ledger.JobSearch{Limit: 2}))), "[2 3]")
	f.same(requests(ok(f.FindJobs(f.ctx, ledger.JobSearch{Limit: 1, Where: func(j ledger.Job) bool { return j.State == ledger.Finished }}))), "[1]")
	f.same([]any{requests(ok(f.OpenJobs(f.ctx))), requests(ok(f.KeptJobs(f.ctx))), requests(ok(f.JobsWithoutOutput(f.ctx, soon))), recent()}, "[[3] [1] [2] [1 2 3]]")

	ok(f.Retry(f.ctx, second.Attempt, "a"))
	ok(f.DropOutput(f.ctx, first.ID, ""))
	f.same([]any{requests(ok(f.OpenJobs(f.ctx))), requests(ok(f.KeptJobs(f.ctx))), requests(ok(f.JobsWithoutOutput(f.ctx, soon))), recent()}, "[[2 3] [] [1] [1 2 3]]")

	ok(0, f.Forget(f.ctx, first.Attempt))
	ok(f.Cancel(f.ctx, third.Attempt, ""))
	later, _, _ := f.RecentJobs(f.ctx, soon, 0)
	f.same([]any{requests(ok(f.Jobs(f.ctx))), requests(ok(f.JobsWithoutOutput(f.ctx, soon))), requests(later)}, "[[2 3] [3] [2]]")
}

// crowded runs a step at a far site: while each of its writes is on its way, a near loader
// that never stops writes to the table, unless it is waiting for its turn. It counts the far writes.
func (f fixture) crowded(step func()) (writes int64) {
	ctx, stop := context.WithCancel(f.ctx)
	var loaded, sent atomic.Int64
	var loader sync.WaitGroup
	loader.Go(func() {
		for near := f.near(); ctx.Err() == nil; loaded.Add(1) {
			near.load("t", "a", file{fmt.Sprint(rand.Int64()), "day=2027-01-01"})
		}
	})
	f.kv.overtake.Store(new(func() {
		sent.Add(1)
		for before, until := loaded.Load(), time.Now().Add(time.Second); loaded.Load() < before+2 && time.Now().Before(until); {
			time.Sleep(time.Millisecond)
		}
	}))
	step()
	f.kv.overtake.Store(nil)
	stop()
	loader.Wait()
	return sent.Load()
}

func TestAFarSiteIsNotOvertakenForEver(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=2027-01-02"})
	var begun tabledb.Loading
	f.same(f.crowded(func() { begun = ok(f.begin("t", "b", file{"y", "day=2027-01-03"})) }), 1)
	f.same(f.crowded(func() { ok(f.commit(begun, numbers)) }), 2) // one to its site's log, and one that publishes that
	f.same(f.crowded(func() { ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "b", Partition: "day=2027-01-03"})) }), 2)
	// A drop asks the sites to pause. The first try at that takes a place in the queue, and the second may meet a write that
	// was already on its way. The drop's own write then has no rival.
	before := f.kv.asked.Load()
	writes := f.crowded(func() { ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=2027-01-02"}, 0)) })
	if asks := f.kv.asked.Load() - before; asks > 3 || writes-asks != 1 {
		t.Errorf("the drop took %d writes, of which %d asked for the pause", writes, asks)
	} else {
		t.Logf("the drop asked %d times", asks)
	}
}

// Each case commits one load while the other's commit, which has read the table, is on its way.
func TestOfTwoCommitsThatCrossOnlyOneBringsAFile(t *testing.T) {
	f := setUp(t)
	for _, site := range []piece.Site{"a"} {
		for _, files := range []int{1, 200} { // the longer list is a file
			for _, slowBeganFirst := range []bool{true, false} {
				for _, shared := range []bool{true, false} {
					table, near := fmt.Sprint("t", site, files, slowBeganFirst, shared), f.near()
					f.load(table, "a", file{"first", "day=0"})
					offer := func(who string) (offered []tabledb.Source) {
						for i := range files {
							name := fmt.Sprint(who, i)
							if shared && i == 0 {
								name = "shared"
							}
							offered = append(offered, tabledb.Source{ID: piece.Name(name), Partition: "day=1", Fingerprint: tabledb.Fingerprint{Content: piece.Name(name)}})
						}
						return offered
					}
					var slow, quick tabledb.Loading
					begins := []func(){
						func() { slow = ok(f.BeginLoad(f.ctx, table, "a/0", tabledb.Offer{Sources: offer("slow")})) },
						func() {
							quick = ok(near.BeginLoad(f.ctx, table, piece.Node(site+"/0"), tabledb.Offer{Sources: offer("quick")}))
						},
					}
					if !slowBeganFirst {
						slices.Reverse(begins)
					}
					begins[0]()
					begins[1]()
					f.kv.overtake.Store(new(sync.OnceFunc(func() { ok(near.commit(quick, numbers)) })))
					_, err := f.commit(slow, numbers)
					f.kv.overtake.Store(nil)
					if errors.Is(err, core.ErrChanged) != shared || err != nil && !shared {
						t.Errorf("table %s: the second commit gave %v", table, err)
					}
				}
			}
		}
	}
}

func TestACommitThatCrossesASealOrAPinIsOrdered(t *testing.T) {
	f := setUp(t)
	near := f.near()
	f.load("t", "a", file{"x", "day=2027-01-01"})
	slow := ok(f.begin("t", "a", file{"y", "day=2027-01-02"}))
	var reader ledger.Job
	f.kv.overtake.Store(new(sync.OnceFunc(func() {
		near.load("t", "b", file{"z", "day=2027-01-02"})
		reader = near.submit("r", "", "t")
	})))
	ok(f.commit(slow, numbers))
	f.same([]int64{rowsOf(ok(f.Pinned(f.ctx, reader.Pin...))[0]), f.rows("t")}, "[2 3]")

	f.kv.overtake.Store(new(sync.OnceFunc(func() { ok(0, near.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=2027-01-03"})) })))
	f.is(errOf(f.begin("t", "a", file{"w", "day=2027-01-03"})), core.ErrInvalid)
	f.kv.overtake.Store(new(sync.OnceFunc(func() { ok(near.begin("t", "a", file{"v", "day=2027-01-04"})) })))
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=2027-01-04"}), core.ErrLoading)
}

func TestAWriterThatDiedInTheQueueDoesNotBlockIt(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	load := f.load("t", "a", file{"x", "day=1"})
	ticket := "turn/" + string(load.ID[len("load-"):][:16]) + "/dead"
	ok(f.kv.Put(f.ctx, ticket, ""))
	f.load("t", "a", file{"y", "day=1"})
	f.same(ok(f.kv.Get(f.ctx, ticket)).Count, 0)
}

func TestEachChangeOfFateIsTold(t *testing.T) {
	f := setUp(t)
	told, ready := make(chan piece.Owner, 100), make(chan bool, 1)
	ctx, stop := context.WithCancel(f.ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	load, retried, finished := f.load("t", "a", file{"x", "day=1"}), f.submit("1", "", "t"), f.submit("2", "")
	following.Go(func() { f.FollowFates(ctx, func(owner piece.Owner) { told <- owner }, func() { ready <- true }) })
	<-ready
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	f.same([]any{<-told, ok(f.Fate(f.ctx, load.ID)).Pinned}, []any{load.ID, true})
	ok(f.Retry(f.ctx, retried.Attempt, "a"))
	f.same(<-told, retried.Attempt)
	ok(f.publish(finished))
	f.same(<-told, finished.Attempt)
	ok(f.DropOutput(f.ctx, finished.ID, ""))
	f.same(<-told, finished.Attempt)
	ok(f.Tidy(f.ctx))
	f.same(<-told, load.ID)
}

// etcd tells its watchers of a write just before it lets reads see it, and a node may also move to a voter that is behind.
func TestAFateIsNeverOlderThanAChangeThatWasTold(t *testing.T) {
	f := setUp(t)
	told, ready := make(chan piece.Owner, 100), make(chan bool, 1)
	ctx, stop := context.WithCancel(f.ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	j := ok(f.publish(f.submit("1", "")))
	following.Go(func() { f.FollowFates(ctx, func(owner piece.Owner) { told <- owner }, func() { ready <- true }) })
	<-ready
	f.same(f.life(j.Attempt), ledger.Kept) // and now its manifest is in the cache, so the next answer takes one read
	rounds := f.kv.rounds.Load()
	f.same([]any{f.life(j.Attempt), f.kv.rounds.Load()}, []any{ledger.Kept, rounds})
	behind := f.kv.last.Load()

	ok(f.DropOutput(f.ctx, j.ID, ""))
	f.same(<-told, j.Attempt)
	f.kv.stale.Store(behind)
	f.same(f.life(j.Attempt), ledger.Dead)
}

func TestAnOutputThatNoJobHasReadIsFoundUnreadWithoutReadingTheOpenJobs(t *testing.T) {
	f := setUp(t)
	output := ok(f.publish(f.submit("first", "")))
	f.submit("second", "")
	f.same(f.cost(func() { ok(0, f.Copies().CheckUnread(f.ctx, output.ID)) }), 0)
}
