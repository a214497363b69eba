package tabledb

// This file writes to the ledger what a site's log has confirmed. Package sitelog decides when.
//
// One write adds the loads and moves the grant's position, and guards that grant. So any node of the site may publish, and no load
// is published twice. It guards nothing else unless it changes the head, so the sites publish side by side.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// ErrGateMoved asks for a load to be judged again, since it may no longer need the ledger, or no longer be open.
var ErrGateMoved = errors.New("the site's gate has changed")

// A Publication is a stretch of a site's log.
type Publication struct {
	// Tail gives the events and the debts.
	Tail Tail
	// Loads have all of the tail's rows up to a position, in order.
	Loads []Load
	UpTo  piece.Position
	// LedgerEra is from before the log was read. A restore since then may have voided some of the loads.
	LedgerEra uint64
	// Timeline is from after the log was read.
	Timeline TimelineID
}

// Publications writes for this node's site.
type Publications struct{ Ledger *Ledger }

func (ps Publications) site() piece.Site { return ps.Ledger.Self.Node().Site() }

// Table reads a table as the nearest member has it, if that has reached a revision.
func (ps Publications) Table(ctx context.Context, id string, floor int64) (History, error) {
	local := ps.Ledger.Local()
	local.Store.Floor = floor
	return view(ctx, local, func(t *Txn) (History, error) { return t.PeekHistory(id) })
}

// Publish gives the grant as it is afterwards. It gives ErrChanged if another node has published only a part of one of the loads.
func (ps Publications) Publish(ctx context.Context, p Publication) (g Grant, err error) {
	err = ps.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(p.Tail.ID)
		g = h.Grants.Of(ps.site())
		if err == nil && ps.Ledger.Voters.Era() != p.LedgerEra {
			return fmt.Errorf("the ledger has been restored, and so %w", core.ErrChanged)
		}
		answers := p.answers(g)
		if err != nil || g.Published >= p.UpTo && !answers {
			return err
		}
		if err := p.addLoads(t, h, g); err != nil {
			return err
		}
		head, changed := p.addNews(t, h, g)
		if t.Commutes = !changed; changed {
			t.Guard(VersionPrefix+h.Id, h.Version)
			t.extend(head)
		}
		if g.Published < p.UpTo {
			g.Published, g.Timeline = p.UpTo, p.Timeline
		}
		if answers {
			g.State = GrantPaused
		}
		g.Opening = g.State == GrantEnded && len(p.Tail.Open) > 0
		g.put(t.Txn, h.Id)
		t.Applied = func(revision int64) { g.Written = revision }
		return nil
	})
	return g, err
}

// answers reports whether it is all of a log that had paused for this very request.
func (p Publication) answers(g Grant) bool {
	return g.State == GrantAsked && p.Tail.Gate.Paused && p.Tail.Gate.Floor == g.Written && p.UpTo == p.Tail.Changed
}

func (p Publication) addLoads(t *Txn, h History, g Grant) error {
	rules, err := ReadRules(t)
	if err != nil {
		return err
	}
	for _, confirmed := range p.Loads {
		switch {
		case confirmed.Positions.Last <= g.Published:
			continue
		case confirmed.Positions.First <= g.Published:
			return fmt.Errorf("what site %s has published of table %s has %w", g.Site, h.Name, core.ErrChanged)
		case !g.MayHaveTail():
			return fmt.Errorf("%s is %w: site %s has no grant for table %s", confirmed.ID, core.ErrFenced, g.Site, p.Tail.Name)
		}
		load, blobs := confirmed.ForLedger()
		load.Stats, _ = withhold(rules.OfTable(h.Name), load.Stats)
		load.Since = SinceItsWrite
		t.PutCommitted(h.Id, load)
		t.Writes = append(t.Writes, blobs...)
	}
	return nil
}

// addNews writes the seals, and gives the head with the site's watermark and debts, and without the widenings that its loads end.
func (p Publication) addNews(t *Txn, h History, g Grant) (_ Head, changed bool) {
	for _, load := range p.Loads {
		isEnded := func(widening string) bool { return slices.Contains(load.Ends, widening) }
		if load.Positions.Last > g.Published && slices.ContainsFunc(h.Widenings, isEnded) {
			h.Widenings, changed = Except(h.Widenings, isEnded), true
		}
	}
	sealed := map[string]bool{}
	for _, e := range p.Tail.Events {
		switch seal := (Seal{g.Site, e.Sealed}); {
		case e.At <= g.Published || e.At > p.UpTo || h.voids(g.Site, e):
		case e.Sealed != "" && !sealed[e.Sealed] && !slices.Contains(h.seals, seal):
			sealed[e.Sealed] = true
			t.Put(sealKey(p.Tail.Name, seal), seal)
		case e.Through.After(h.Through[g.Site]):
			h.Through, changed = withThrough(h.Through, g.Site, e.Through), true
		}
	}
	// An earlier stretch may lack the load that has paid a debt.
	if owed := p.Tail.Owed; p.UpTo == p.Tail.Changed && g.Published < p.UpTo && !ShowsOwed(h, g.Site, owed) {
		h.FailedLoads, changed = Except(h.FailedLoads, func(s FailedLoad) bool { return s.sumsUp(g.Site) }), true
		if owed.Site, owed.Since = g.Site, h.Version+1; len(owed.Partitions) > 0 {
			h.FailedLoads = append(h.FailedLoads, owed)
			t.Put(core.GainedPrefix+string(g.Site), true) // which the site's removal guards
		}
	}
	if h.Name == "" { // its first load has failed
		h.Name, changed = p.Tail.Name, true
	}
	return h.Head, changed
}

// ShowsOwed reports whether the head has this summary of a site's debts.
func ShowsOwed(h History, site piece.Site, owed FailedLoad) bool {
	i := slices.IndexFunc(h.FailedLoads, func(s FailedLoad) bool { return s.sumsUp(site) })
	if i < 0 {
		return len(owed.Partitions) == 0
	}
	return slices.Equal(h.FailedLoads[i].Partitions, owed.Partitions) && reflect.DeepEqual(h.FailedLoads[i].Owing, owed.Owing)
}

// Enter commits a load that needs the ledger. The site's gate must have been shut for it at a position, its claim,
// and all that came before must have been published. It also opens the site's grant.
func (ps Publications) Enter(ctx context.Context, s Staged, claim piece.Position) (load Load, g Grant, err error) {
	err = ps.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(s.Table))
		if g = h.Grants.Of(ps.site()); err != nil {
			return err
		}
		if g.Claim >= claim {
			if load, _ = h.Load(s.Load.ID); g.Claim == claim && g.Entered || load.Since != 0 {
				return nil
			}
			return fmt.Errorf("the commit of %s took too long: %w", s.Load.ID, core.ErrUnavailable)
		}
		standing, err := t.StandingOf(g.Site)
		if err != nil {
			return err
		} else if err := t.admit(g.Site); err != nil {
			return err
		}
		s.Load.Positions = Positions{claim, claim}
		if load, err = s.CommitIn(t); err != nil {
			return err
		}
		if g.Claim, g.Entered = claim, true; g.State == GrantEnded && standing == mesh.Serving {
			g.State, g.Opening = GrantOpen, false
		}
		g.put(t.Txn, h.Id)
		t.Applied = func(revision int64) {
			g.Written = revision
			load.writtenAt(revision)
		}
		return nil
	})
	return load, g, err
}

// Decide keeps the load of a claim from entering, unless it has. The grant then says which it is.
func (ps Publications) Decide(ctx context.Context, table string, claim piece.Position) (g Grant, err error) {
	err = ps.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(table)
		if g = h.Grants.Of(ps.site()); err == nil && g.Claim < claim {
			g.Claim, g.Entered = claim, false
			g.put(t.Txn, table)
			t.Commutes, t.Applied = true, func(revision int64) { g.Written = revision }
		}
		return err
	})
	return g, err
}

// Resume opens the site's grant if that is paused. A change that was about to rely on the pause loses its swap, and asks again.
func (ps Publications) Resume(ctx context.Context, table string) error {
	return Barriers(ps).New().set(ctx, table, GrantOpen, func(g Grant) bool { return g.Site == ps.site() && g.State == GrantPaused })
}

// Reach returns once the ledger's leader has answered.
func (ps Publications) Reach(ctx context.Context, table string) error {
	current := *ps.Ledger
	current.Store.Local = false
	_, err := view(ctx, &current, func(t *Txn) (bool, error) { return t.Get(GrantKey(table, ps.site()), new(Grant)) })
	return err
}
