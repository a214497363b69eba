package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestAMoveKeepsEachRowOnceInEveryVersion(t *testing.T) {
	f := setUp(t)
	old := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"}, file{"z", "day=2"})
	before := f.submit("r", "", "t")
	first, second := ok(f.BeginEmpty(f.ctx, "t", "b/0")), ok(f.BeginEmpty(f.ctx, "t", "b/0"))
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	f.loseNextAnswer(func() {})
	f.is(f.at("b").CommitMove(f.ctx, old, first), nil)
	f.is(f.at("b").CommitMove(f.ctx, old, second), core.ErrFenced)

	now := ok(f.Table(f.ctx, "t"))
	f.same([]any{rowsOf(now), len(now.Loads), now.Loads[0].Site, len(ok(f.Splits(f.ctx, now.Loads[0])))}, []any{2, 1, "b", 2})
	pinned := ok(f.Pinned(f.ctx, before.Pin...))[0]
	f.same([]any{rowsOf(pinned), pinned.Loads[0].Site, f.life(old.ID)}, []any{3, "a", ledger.Kept})
	f.same(ok(f.begin("t", "b", file{"y", "day=2"})).Sources, "[]")

	ok(f.Cancel(f.ctx, before.Attempt, ""))
	f.same([]any{f.life(old.ID), ok(f.at("b").Fate(f.ctx, first)).Keeps(splitOf("y"))}, []any{ledger.Dead, true})
}

func TestAForgottenSiteHoldsNoRowsAndOwesNoSeals(t *testing.T) {
	f := setUp(t)
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: []string{"day"}}), nil)
	f.load("t", "a", file{"x", "day=1"})
	f.load("t", "b", file{"y", "day=1"})
	open := ok(f.begin("t", "b", file{"z", "day=1"}))
	ok(0, f.statusChanges().Put(f.ctx, "b", standing{2}))
	f.is(f.ForgetSite(f.ctx, "b"), nil)
	f.is(errOf(f.commit(open, numbers)), core.ErrInvalid)
	f.same([]any{f.rows("t"), ok(f.Table(f.ctx, "t")).Sites}, []any{1, "[a]"})
}

type standing struct{ Standing uint8 }

func (f fixture) statusChanges() core.Collection[standing] {
	return core.NewCollection[standing](&f.Ledger.Core, core.StatusChangeCollection)
}

func (f fixture) removeIfEmpty(site piece.Site) error {
	return f.removeAfter(site, ok(f.LastGain(f.ctx, string(site))))
}

func (f fixture) removeAfter(site piece.Site, gain int64) error {
	return ledger.UpdateIfEmpty(f.ctx, f.Ledger, f.statusChanges(), site, gain, func(*standing) (*standing, error) { return &standing{2}, nil })
}

func TestASitesRemovalAndAnOutputThatCountsOnItNeverBothSucceed(t *testing.T) {
	f := setUp(t)
	first, second, other := f.submit("first", ""), f.submit("second", ""), f.near()
	f.is(f.statusChanges().Put(f.ctx, "b", standing{1}), nil)
	checked := ok(f.LastGain(f.ctx, "b"))
	ok(f.publish(first))
	f.is(f.removeAfter("b", checked), core.ErrChanged)

	f.kv.overtake.Store(new(sync.OnceFunc(func() { f.is(other.removeIfEmpty("b"), nil) })))
	f.is(errOf(f.publish(second)), core.ErrChanged)
	elsewhere := manifest("part", 1)
	elsewhere.Parts[0].Sites = []piece.Site{"a", "b", "c"}
	ok(f.Publish(f.ctx, second.Attempt, second.Epoch, elsewhere, nil))
}

func TestANodesRemovalAndAnOutputThatCountsOnItNeverBothSucceed(t *testing.T) {
	f := setUp(t)
	other := f.near()
	publish := func(request string, parts int, witness piece.Node) error {
		j, m := other.submit(request, ""), manifest("part", parts)
		m.Witnesses = []piece.Node{witness, "b/2"}
		return errOf(f.Publish(f.ctx, j.Attempt, j.Epoch, m, nil))
	}
	remove := func(node piece.Node, gain int64) error {
		return other.statusChanges().UpdateIfNoGain(f.ctx, node, gain, func(*standing) (*standing, error) { return &standing{2}, nil })
	}
	f.is(f.statusChanges().Put(f.ctx, "a/1", standing{1}), nil)
	f.is(publish("before the removal", 1, "a/1"), nil)
	f.is(remove("a/1", 0), core.ErrChanged)

	checked := ok(f.LastGain(f.ctx, "a/1"))
	f.is(publish("on another's word", 1, "a/2"), nil)
	f.kv.overtake.Store(new(sync.OnceFunc(func() { f.is(remove("a/1", checked), nil) })))
	f.is(publish("overtaken by the removal", 1, "a/1"), core.ErrChanged)

	f.is(remove("a/0", 0), nil) // which takes the file of a large manifest
	f.is(publish("large", 500, "a/2"), core.ErrChanged)
}

func TestALoadIsNotCommittedOnTheWordOfANodeThatHasBegunToDrain(t *testing.T) {
	f := setUp(t)
	begun, other := ok(f.begin("t", "a", file{"x", ""})), f.near()
	listed := ok(f.Lists().Write(f.ctx, begun.ID, numbers, nil, []piece.Split{{File: piece.File{Hash: splitOf("x"), Size: 1}, Rows: 1}}))
	f.kv.overtake.Store(new(sync.OnceFunc(func() { f.is(other.statusChanges().Put(f.ctx, "a/1", standing{1}), nil) })))
	f.is(errOf(f.CommitListed(f.ctx, begun, listed)), tabledb.ErrLeaving)
	listed.Discounted = ok(f.LeavingNodes(f.ctx, "a"))
	ok(f.CommitListed(f.ctx, begun, listed))
	f.same([]any{listed.Discounted, f.rows("t")}, "[[a/1] 1]")
}

func TestASitesRemovalAndItsFirstLoadNeverBothSucceed(t *testing.T) {
	f := setUp(t)
	other, once := f.near(), sync.Once{}
	begun := ok(other.begin("new", "b", file{"x", ""}))
	f.kv.overtake.Store(new(func() { once.Do(func() { ok(other.commit(begun, numbers)) }) }))
	f.is(f.removeIfEmpty("b"), core.ErrInvalid)
	f.same(ok(f.StakeOf(f.ctx, "b")), ledger.Stake{Rows: []string{"new"}, Granted: []string{"new"}})

	once, begun = sync.Once{}, ok(other.begin("newer", "c", file{"y", ""}))
	f.kv.overtake.Store(new(func() { once.Do(func() { f.is(other.removeIfEmpty("c"), nil) }) }))
	f.is(errOf(f.commit(begun, numbers)), core.ErrInvalid)
	f.is(errOf(f.begin("newest", "c", file{"z", ""})), core.ErrInvalid)
}

// The delay is that of a node which reads the ledger over a link. One table after another would take four minutes at least.
func TestAThousandTablesAreListedAndForgetASiteOverALongLink(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	const tables = 1000
	var declaring errgroup.Group
	declaring.SetLimit(64)
	for n := range tables {
		declaring.Go(func() error {
			return f.Declare(f.ctx, fmt.Sprint("t", n), tabledb.Declaration{Sites: []piece.Site{"a", []piece.Site{"b", "c"}[min(1, n%10)]}})
		})
	}
	f.is(declaring.Wait(), nil)
	far := f.near()
	far.kv.delay = 240 * time.Millisecond
	for _, command := range []func(context.Context) error{
		func(ctx context.Context) error { return errOf(far.Tables(ctx)) },
		func(ctx context.Context) error { return far.ForgetSite(ctx, "b") },
	} {
		before := far.kv.trips.Load()
		f.is(command(f.ctx), nil)
		if trips := far.kv.trips.Load() - before; trips > 60 { // a quarter of a minute over this link
			t.Errorf("a command took %d round trips in sequence", trips)
		}
	}
	before := far.kv.calls.Load()
	all := ok(far.Tables(f.ctx))
	f.same([]any{len(all), slices.ContainsFunc(all, func(t tabledb.Table) bool { return slices.Contains(t.Sites, "b") })}, []any{tables, false})
	if calls := far.kv.calls.Load() - before; calls > tables/2 {
		t.Errorf("a tenth of the tables had changed, and listing them took %d requests", calls)
	}
}

func TestASiteOfManyLoadsIsForgottenInSeveralWrites(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"kept", ""})
	for n := range 250 {
		f.load("t", "b", file{fmt.Sprint(n), ""})
	}
	var writes atomic.Int64
	f.kv.overtake.Store(new(func() { writes.Add(1) }))
	f.is(f.ForgetSite(f.ctx, "b"), nil)
	f.same([]any{f.rows("t"), writes.Load()}, []any{1, 2})
}
