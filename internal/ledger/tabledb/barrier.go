package tabledb

// This file keeps a change from making a load wrong that a site has confirmed and not yet published.
//
// Such a change first asks the sites to pause, by a write to their grants. A site answers by the write that publishes the
// last of its loads. The change guards the table's version, and so those answers, and opens the grants again when it has ended.
// A site judges no further load against a version from before that. If nobody opens its grant it does so itself, by
// a write that makes the change's guard fail. So no clock is needed for safety, and any change may use another's pause.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

const (
	// answerWithin outlasts the choice of a site's new lead and two writes over slow links.
	answerWithin = 8 * time.Second
	// LongestPause is how long a site waits for a change that may itself be waiting for a dark site.
	LongestPause = answerWithin + 4*time.Second
	answersEvery = 10 * time.Millisecond
)

// A pauseNeeded ends a try at a change. Barrier.Run tries it again once the sites have answered.
type pauseNeeded struct {
	id, table string
	sites     []piece.Site
	// orExcuse says that the change can do without a site that does not answer.
	orExcuse bool
}

func (p pauseNeeded) Error() string {
	return fmt.Sprintf("sites %v may have loads of table %s that they have not reported", p.sites, p.table)
}

// A Whole is a version of a table that has every load which its sites have confirmed, and they confirm no more until a
// later one. A History has only what is published. So a change that goes by which rows there are takes a Whole.
type Whole struct{ History }

// Unheard lists the sites that a change does without. Each judges its tail against the change later (missed.go).
func (w Whole) Unheard() []piece.Site { return w.Grants.unpaused() }

// Whole needs every site. A change that guards the version returns its error as it is.
func (h History) Whole() (Whole, error) { return Whole{h}, h.needPause(h.Grants.unpaused()) }

// WholeInReach is Whole for a change that goes on without the sites that do not answer, other than some that it needs.
// The version must come from Txn.History within a change.
func (h History) WholeInReach(needed ...piece.Site) (Whole, error) {
	err := cmp.Or(h.barrier.needPauseInReach(h), h.needPauseAt(needed...)) // in this order, all are asked at once
	return Whole{h}, err
}

// needPauseAt passes if the version has all loads of some sites.
func (h History) needPauseAt(sites ...piece.Site) error {
	return h.needPause(Except(sites, func(site piece.Site) bool { return !h.Grants.Of(site).MayHaveTail() }))
}

// needPause asks for the pause of some sites. If there are none, the change relies on the pauses that there are.
func (h History) needPause(unpaused []piece.Site) error {
	if len(unpaused) > 0 {
		return pauseNeeded{id: h.Id, table: h.Name, sites: unpaused}
	}
	if b := h.barrier; b != nil && slices.ContainsFunc(h.Grants, Grant.isHeld) {
		b.lifts, b.paused = h.Id, h.Grants
	}
	return nil
}

func (all Grants) unpaused() (sites []piece.Site) {
	for _, g := range all {
		if g.MayHaveTail() {
			sites = append(sites, g.Site)
		}
	}
	return sites
}

// A Barrier is what one change has asked of the sites.
type Barrier struct {
	ledger *Ledger
	// lifts is the id of the table whose grants it must open again, since it has asked for a pause or relied on one.
	lifts string
	// hasAsked says that it has asked some site itself.
	hasAsked bool
	// paused are the grants that the present try has relied on.
	paused Grants
	// silent are the sites that did not answer.
	silent []piece.Site
	// first is the table's version before it asked.
	first int64
	// unsure says that an earlier try may have been applied.
	unsure bool
}

// Update is kv.Store.Update for a change that may need sites to pause.
func (b *Barrier) Update(ctx context.Context, change func(*Txn) error) (err error) {
	defer func() {
		// The client of such a change asks again at once, and a busy site's next loads would overtake that too.
		if !errors.As(err, new(core.OvertakenError)) && !errors.Is(err, errGained) {
			b.lift(ctx)
		}
	}()
	for {
		err = b.ledger.Store.Update(ctx, func(raw *kv.Txn) error {
			b.unsure = b.unsure || raw.Unsure
			t := Wrap(b.ledger, raw)
			t.Barrier, t.Unsure, b.paused = b, b.unsure, nil
			return change(t)
		})
		need, needed := errors.AsType[pauseNeeded](err)
		if !needed {
			return err
		}
		silent, err := b.await(core.ApartFromCall(ctx), need)
		if err != nil {
			return err
		} else if own := b.ledger.Self.Node().Site(); !need.orExcuse && slices.Equal(silent, []piece.Site{own}) {
			// This node is up, so its site is only slow or choosing a lead, and the client asks again.
			return fmt.Errorf("site %s has yet to publish its loads of table %s: %w", own, need.table, core.ErrUnavailable)
		} else if len(silent) > 0 && !need.orExcuse {
			return fmt.Errorf("%w: site %s did not answer, and may have loads of table %s that it has not reported; nothing was changed. "+
				"Try again when it is back or, if it is gone for good, after `braid remove %[2]s --force`", core.ErrInvalid, silent[0], need.table)
		}
		b.silent = append(b.silent, silent...)
	}
}

// Barriers makes changes that need to have heard from sites.
type Barriers struct{ Ledger *Ledger }

// New gives the barrier for one change.
func (bs Barriers) New() *Barrier { return &Barrier{ledger: bs.Ledger} }

// needPauseInReach asks the sites that may answer. By itself, it does not lift a pause that it finds.
func (b *Barrier) needPauseInReach(h History) error {
	if !b.hasAsked {
		b.first = h.Version
	}
	sites := Except(h.Grants.unpaused(), func(site piece.Site) bool { return slices.Contains(b.silent, site) || !b.ledger.InReach(site) })
	if len(sites) == 0 {
		return nil
	}
	return pauseNeeded{id: h.Id, table: h.Name, sites: sites, orExcuse: true}
}

// await asks some sites to pause, and gives those that have not in time.
func (b *Barrier) await(ctx context.Context, need pauseNeeded) (silent []piece.Site, _ error) {
	b.lifts, b.hasAsked = need.id, true
	isAmong := func(g Grant) bool { return slices.Contains(need.sites, g.Site) }
	for ends := time.Now().Add(answerWithin); ; {
		h, err := view(ctx, b.ledger.Local(), func(t *Txn) (History, error) { return t.PeekHistory(need.id) })
		if err != nil {
			return nil, err
		}
		// One that has answered may have been opened by another change since. The next try asks it again.
		need.sites = slices.DeleteFunc(need.sites, func(site piece.Site) bool { return !h.Grants.Of(site).MayHaveTail() })
		if len(need.sites) == 0 || time.Now().After(ends) {
			return need.sites, nil
		}
		if slices.ContainsFunc(h.Grants, func(g Grant) bool { return isAmong(g) && g.State == GrantOpen }) {
			if err := b.set(ctx, need.id, GrantAsked, func(g Grant) bool { return isAmong(g) && g.State == GrantOpen }); err != nil {
				return nil, err
			}
		}
		if !ctxtime.Sleep(ctx, answersEvery) {
			return nil, fmt.Errorf("%v: %w", need, core.ErrUnavailable)
		}
	}
}

// set gives some of a table's grants a state.
func (b *Barrier) set(ctx context.Context, table string, state GrantState, chosen func(Grant) bool) error {
	return b.ledger.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(table)
		for _, g := range h.Grants {
			if chosen(g) {
				g.State = state
				g.put(t.Txn, table)
			}
		}
		return err
	})
}

// lift may fail, since the sites go on by themselves in the end.
func (b *Barrier) lift(ctx context.Context) {
	if b.lifts == "" {
		return
	}
	if h, err := view(ctx, b.ledger.Local(), func(t *Txn) (History, error) { return t.PeekHistory(b.lifts) }); err == nil && slices.ContainsFunc(h.Grants, Grant.isHeld) {
		_ = b.set(core.ApartFromCall(ctx), b.lifts, GrantOpen, Grant.isHeld)
	}
}

func (g Grant) isHeld() bool { return g.State == GrantAsked || g.State == GrantPaused }

// saw notes a table that the try has read and guarded, and lets that version ask for pauses.
func (b *Barrier) saw(h History) History {
	if h.barrier = b; b != nil && b.lifts == h.Id {
		b.paused = h.Grants
	}
	return h
}

// liftWith opens the grants in the change's own write, which spares the sites the wait for another. A grant that the change writes is left to it.
func (b *Barrier) liftWith(t *kv.Txn) {
	if b == nil || len(b.paused) == 0 || len(t.Writes) == 0 {
		return
	}
	for _, g := range b.paused {
		isOwn := func(write clientv3.Op) bool { return string(write.KeyBytes()) == GrantKey(b.lifts, g.Site) }
		if g.isHeld() && !slices.ContainsFunc(t.Writes, isOwn) {
			g.State = GrantOpen
			g.put(t, b.lifts)
		}
	}
}

// Flush returns once the ledger has every load that was confirmed before the call, of some tables or else of all.
// It gives the sites that did not answer, whose newest loads may be missing.
func (bs Barriers) Flush(ctx context.Context, tables ...string) (silent []piece.Site, _ error) {
	ids, err := bs.granted(ctx, tables)
	if err != nil {
		return nil, err
	}
	each, err := inParallelBy(ctx, tablesAtOnce, ids, func(ctx context.Context, id string) (left []piece.Site, err error) {
		err = bs.Ledger.update(ctx, func(t *Txn) error {
			h, err := t.History(id)
			if left = h.Grants.unpaused(); err != nil {
				return err
			}
			return t.Barrier.needPauseInReach(h) // a drop that was overtaken has kept its pause for its next try
		})
		return left, err
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(each...)))), err
}

// End publishes all of a site's loads, and ends its grants. Each later load there is written to the ledger, which can refuse it.
func (bs Barriers) End(ctx context.Context, site piece.Site) error {
	return bs.pauseAll(ctx, site, func(t *Txn, h History) { h.Grants.Of(site).End(t.Txn, h.Id) })
}

// IsOutOfUse reports whether a site has a grant, although it has no rows of the table and the table's declaration leaves it out.
// Every job must hear a site with a grant, so all would wait whenever that site is dark.
//
// Any other site keeps its grant however long it is idle. Jobs need it in any case, and without the grant it could not load while it is dark.
func (h History) IsOutOfUse(site piece.Site) bool {
	return h.Grants.Of(site).State != GrantEnded && len(h.Sites) > 0 && !slices.Contains(h.Sites, site) &&
		!slices.ContainsFunc(typicalLoads(h.Latest()), func(l Load) bool { return l.Site == site })
}

// GiveBack ends a site's grant for a table if that IsOutOfUse, even once the site has published all that it has confirmed.
func (bs Barriers) GiveBack(ctx context.Context, table string, site piece.Site) error {
	return bs.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if err != nil || !h.IsOutOfUse(site) {
			return err
		}
		h.Grants.Of(site).End(t.Txn, h.Id)
		return h.needPauseAt(site)
	})
}

// Pause publishes all of a site's loads. Each later one is judged against a ledger that has every write from before the call.
func (bs Barriers) Pause(ctx context.Context, site piece.Site) error {
	return bs.pauseAll(ctx, site, func(*Txn, History) {})
}

// pauseAll makes a change of each table while a site has paused it.
func (bs Barriers) pauseAll(ctx context.Context, site piece.Site, change func(*Txn, History)) error {
	ids, err := bs.granted(ctx, nil)
	if err != nil {
		return err
	}
	_, err = inParallelBy(ctx, tablesAtOnce, ids, func(ctx context.Context, id string) (struct{}, error) {
		return struct{}{}, bs.Ledger.update(ctx, func(t *Txn) error {
			h, err := t.History(id)
			if err != nil {
				return err
			}
			change(t, h)
			return h.needPauseAt(site)
		})
	})
	return err
}

// granted gives the ids of some tables, or else of all that have ever had a grant.
func (bs Barriers) granted(ctx context.Context, tables []string) (ids []string, _ error) {
	for _, table := range tables {
		ids = append(ids, TableID(table))
	}
	if len(ids) > 0 {
		return ids, nil
	}
	return view(ctx, bs.Ledger, func(t *Txn) ([]string, error) { return grantedTables(t.Txn) })
}
