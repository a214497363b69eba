package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"braid/internal/base/ddl"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) isOnRecord(j ledger.Job) bool { return errOf(f.Job(f.ctx, j.ID)) == nil }

func TestAFailedJobOutdatesTheOutputBeforeIt(t *testing.T) {
	f := setUp(t)
	before, kept, after, other := f.submit("1", "rollup"), f.submit("2", "rollup"), f.submit("3", "Rollup"), f.submit("4", "fraud")
	ok(f.publish(kept))
	for _, j := range []ledger.Job{before, after, other} {
		ok(f.Fail(f.ctx, j.Attempt, j.Epoch, "a bad row"))
		f.is(f.Forget(f.ctx, j.Attempt), nil)
		f.same(f.isOnRecord(j), j.ID == after.ID)
	}
	ok(f.DropOutput(f.ctx, kept.ID, ""))
	for _, j := range []ledger.Job{kept, after} {
		f.is(f.Forget(f.ctx, j.Attempt), nil)
		f.same(f.isOnRecord(j), false)
	}
}

// The model is a list of submissions. The name means the last of them or nothing, whatever has happened to any.
func TestANameNeverMeansAnOlderJobAgain(t *testing.T) {
	f := setUp(t)
	for seed := range uint64(6) {
		random, name := rand.New(rand.NewPCG(seed, 1)), fmt.Sprint("total", seed)
		submitted := []ledger.Job{f.submit(name, name)}
		for step := range 60 {
			j, err := f.Job(f.ctx, submitted[random.IntN(len(submitted))].ID)
			switch choice := random.IntN(10); { // refusals are steps too
			case choice == 0 || err != nil:
				submitted = append(submitted, f.submit(fmt.Sprint(name, "-", step), []string{name, strings.ToUpper(name)}[random.IntN(2)]))
			case choice == 1:
				_, _ = f.publish(j)
			case choice == 2:
				_, _ = f.Retry(f.ctx, j.Attempt, "a")
			case choice <= 4:
				_, _ = f.DropOutput(f.ctx, j.ID, "")
			default:
				_, _ = f.Cancel(f.ctx, j.Attempt, "")
				_ = f.Forget(f.ctx, j.Attempt)
			}
			for _, newest := range ok(f.FindJobs(f.ctx, ledger.JobSearch{Name: name, Limit: 1})) {
				if want := submitted[len(submitted)-1]; newest.ID != want.ID {
					t.Fatalf("seed %d, step %d: the name means %s, and not %s", seed, step, newest.RequestID, want.RequestID)
				}
			}
		}
	}
}

func TestAnOutputHasItsNameInEveryCase(t *testing.T) {
	f := setUp(t)
	older, newer := f.submit("1", "roll"), f.submit("2", "Roll")
	ok(f.publish(newer))
	ok(f.publish(older))
	f.same(ok(f.Output(f.ctx, "roll")).ID, newer.ID)
	f.is(errOf(f.DropSuperseded(f.ctx, newer.ID, "")), core.ErrInvalid)
	ok(f.DropOutput(f.ctx, newer.ID, ""))
	f.is(errOf(f.Output(f.ctx, "roll")), core.ErrNotFound)
}

// Disk formats up to 9 have a record for each spelling.
func TestNamesThatWereStoredByTheirSpellingAreOne(t *testing.T) {
	f := setUp(t)
	jobs := []ledger.Job{ok(f.publish(f.submit("1", "roll"))), ok(f.publish(f.submit("2", "Roll")))}
	for _, j := range jobs {
		f.forge("name/"+j.Name, fmt.Appendf(nil, "%016x %s", j.Seq, j.ID))
	}
	f.same(ok(f.Output(f.ctx, "ROLL")).ID, jobs[1].ID)
	f.is(errOf(f.DropSuperseded(f.ctx, jobs[1].ID, "")), core.ErrInvalid)
	ok(f.DropSuperseded(f.ctx, jobs[0].ID, ""))

	newest := ok(f.publish(f.submit("3", "Roll")))
	f.same(ok(f.Output(f.ctx, "Roll")).ID, newest.ID)
	ok(f.DropSuperseded(f.ctx, jobs[1].ID, ""))
	ok(f.DropOutput(f.ctx, newest.ID, ""))
	f.same(len(ok(f.Names(f.ctx))), 0)
}

func TestASlowCreateTakesNoNameThatHasBeenTakenMeanwhile(t *testing.T) {
	f := setUp(t)
	for name, test := range map[string]struct {
		meanwhile func()
		want      ledger.State
	}{
		"loaded":    {func() { f.load("Loaded", "a", file{"x", "day=1"}) }, ledger.Failed},
		"loading":   {func() { ok(f.BeginEmpty(f.ctx, "loading", "a/0")) }, ledger.Failed},
		"running":   {func() { f.submit("1", "Running") }, ledger.Failed},
		"finished":  {func() { ok(f.publish(f.submit("2", "finished"))) }, ledger.Failed},
		"cancelled": {func() { ok(f.Cancel(f.ctx, f.submit("3", "cancelled").Attempt, "")) }, ledger.Finished},
		"dropped": {func() {
			f.load("dropped", "a", file{"x", "day=1"})
			ok(f.DropAsOf(f.ctx, "dropped", tabledb.Selection{}, 0))
		}, ledger.Finished},
	} {
		uses := f.uses(ddl.KeyOf(ddl.Table, ddl.Public, name), ddl.Key{Schema: ddl.Public})
		target := &ledger.Target{Schema: ddl.Public, Name: name, Found: uses[0], In: uses[1]}
		create := ok(f.Submit(f.ctx, ledger.Spec{RequestID: name, Creates: target}, "a", nil, true))
		test.meanwhile()
		if got := ok(f.publish(create)).State; got != test.want {
			t.Errorf("%s: the statement is %s", name, got)
		} else if got == ledger.Failed {
			f.is(errOf(f.Retry(f.ctx, create.Attempt, "a")), core.ErrInvalid)
		}
	}
}
