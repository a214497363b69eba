package ledger_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func surplus(site, a, b piece.Site) []ledger.Surplus {
	return []ledger.Surplus{{Copy: ledger.Copy{Site: site}, Survivors: [2]piece.Site{a, b}}}
}

// thrice publishes an output of one part, which is at a, b and c.
func (f fixture) thrice(request string) ledger.Job {
	j := ok(f.publish(f.submit(request, "x")))
	f.is(f.Copies().Add(f.ctx, j.ID, []ledger.Copy{{Site: "c"}}), nil)
	return ok(f.Job(f.ctx, j.ID))
}

// whereIs gives the sites that the manifest names, and those that may not delete the part.
func (f fixture) whereIs(j ledger.Job) (named, kept []piece.Site) {
	for _, site := range []piece.Site{"a", "b", "c"} {
		fate := ok(f.at(site).Fate(f.ctx, j.Attempt))
		// A release may be obeyed at any later time, so it must never cover a file that the site may hold again.
		f.same([]any{fate.Keeps(hash("part0")), fate.Surplus}, []any{true, ok(f.at(site).Copies().Surplus(f.ctx, j.ID))})
		if !slices.Contains(fate.Surplus, hash("part0")) {
			kept = append(kept, site)
		}
	}
	return ok(f.Manifest(f.ctx, ok(f.Job(f.ctx, j.ID)))).Parts[0].Sites, kept
}

func TestKeepersCannotDropEachOthersSurvivors(t *testing.T) {
	f := setUp(t)
	for _, request := range []string{"1", "2", "3", "4", "5"} {
		j := f.thrice(request)
		var keepers sync.WaitGroup
		for _, s := range [][]ledger.Surplus{surplus("c", "a", "b"), surplus("a", "b", "c"), surplus("b", "c", "a"), surplus("b", "a", "a"), surplus("a", "a", "b")} {
			keepers.Go(func() { ok(0, f.Copies().Drop(f.ctx, j.ID, s)) })
		}
		keepers.Wait()
		named, kept := f.whereIs(j)
		f.same([]any{len(named), named}, []any{2, kept})
	}
}

func TestACopyThatWasMadeAgainSurvivesOnlyIfTheManifestIsAsItWasRead(t *testing.T) {
	f := setUp(t)
	j := f.thrice("1")
	dropAndName := func() core.Blob {
		again := []ledger.Copy{{Site: "c"}}
		f.is(errors.Join(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), f.Copies().Expect(f.ctx, j.ID, again), f.Copies().Add(f.ctx, j.ID, again)), nil)
		return ok(f.Job(f.ctx, j.ID)).Output.Manifest
	}
	for i, read := range []core.Blob{dropAndName(), dropAndName()} {
		s := surplus("a", "b", "c")
		s[0].Read = read
		f.is(f.Copies().Drop(f.ctx, j.ID, s), nil)
		named, _ := f.whereIs(j)
		f.same(named, []string{"[a b c]", "[b c]"}[i])
	}
}

func TestACopyThatWasOnceDroppedDoesNotCountAsASurvivorByItself(t *testing.T) {
	f := setUp(t)
	j, again := f.thrice("1"), []ledger.Copy{{Site: "c"}}
	blobs := f.blobs()
	expect := func(err error, named, kept string) {
		t.Helper()
		f.is(err, nil)
		gotNamed, gotKept := f.whereIs(j)
		f.same([]any{gotNamed, gotKept, f.blobs()}, []any{named, kept, blobs})
	}
	f.loseNextAnswer(func() {})
	expect(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), "[a b]", "[a b]")
	expect(f.Copies().Add(f.ctx, j.ID, again), "[a b]", "[a b]") // by a keeper that has not heard
	expect(f.Copies().Expect(f.ctx, j.ID, again), "[a b]", "[a b c]")
	expect(f.Copies().Add(f.ctx, j.ID, again), "[a b c]", "[a b c]")
	expect(f.Copies().Drop(f.ctx, j.ID, surplus("a", "b", "c")), "[a b c]", "[a b c]")
	expect(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), "[a b]", "[a b]")
	// A reader whose record is old, and who has never seen that manifest, gets the latest.
	f.same(ok(f.at("b").Manifest(f.ctx, j)).Parts[0].Sites, "[a b]")
}

func TestNoCopyIsDroppedUnderAJobThatReadsIt(t *testing.T) {
	f := setUp(t)
	j := f.thrice("1")
	atC := ok(f.OutputTable(f.ctx, "x", j, []piece.Site{"a", "b"}))
	first, second := f.reader("2", j), f.reader("3", j)
	first = ok(f.Pin(f.ctx, first.Attempt, first.Epoch, []tabledb.Table{atC}))
	f.is(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), ledger.ErrRead)
	f.is(f.Copies().Add(f.ctx, j.ID, []ledger.Copy{{Site: "d"}}), nil)
	f.is(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), ledger.ErrRead)
	f.same(ok(f.at("c").Pinned(f.ctx, first.Pin...))[0].Loads[0].Site, "c")

	ok(f.Cancel(f.ctx, first.Attempt, "by ada"))
	f.is(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), nil)
	f.is(errOf(f.Pin(f.ctx, second.Attempt, second.Epoch, []tabledb.Table{atC})), core.ErrChanged)
}

// The drain has counted on the copies at b and c by the time that the keeper's write arrives.
func TestNoCopyIsDroppedForOneAtASiteThatHasBegunToDrain(t *testing.T) {
	f := setUp(t)
	j, statusChanges := f.thrice("1"), core.NewCollection[mesh.StatusChange](&f.near().Ledger.Core, core.StatusChangeCollection)
	f.kv.overtake.Store(new(sync.OnceFunc(func() { ok(0, statusChanges.Put(f.ctx, "a", mesh.StatusChange{Name: "a", Standing: mesh.Draining})) })))
	f.is(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), core.ErrInvalid)
	named, kept := f.whereIs(j)
	f.same([]any{named, kept}, "[[a b c] [a b c]]")

	f.is(statusChanges.Put(f.ctx, "a", mesh.StatusChange{Name: "a", Standing: mesh.Serving}), nil)
	f.is(f.Copies().Drop(f.ctx, j.ID, surplus("c", "a", "b")), nil)
	named, _ = f.whereIs(j)
	f.same(named, "[a b]")
}
