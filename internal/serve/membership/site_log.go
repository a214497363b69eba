package membership

// This file keeps a drain or a removal from crossing what only a site's own log knows.
//
// A site that drains publishes all its loads and gives its grants back, so the ledger decides the rest. A node's drain pauses its site once.
// That publishes the loads which may have counted on the node, and has every later one judged by a ledger that shows the drain.

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

const spareMethod, unendedMethod = "membership.Spare", "membership.Unended"

// A logKeeper answers for its site's log.
type logKeeper struct {
	mesh  *mesh.Mesh
	book  *ledger.Ledger
	seats func(context.Context) []voter.Standing
	// paused has each inquiry for whose drain this node has paused the site.
	paused sync.Map
}

func serveLog(c Config) *logKeeper {
	k := &logKeeper{mesh: c.Mesh, book: c.Ledger, seats: c.LogSeats}
	mesh.Serve(c.Mesh, spareMethod, k.spare)
	mesh.Serve(c.Mesh, unendedMethod, k.unended)
	return k
}

func (k *logKeeper) barriers() tabledb.Barriers { return tabledb.Barriers{Ledger: &k.book.TableDB} }

// endGrants gives the site's grants back whenever it is draining.
func (k *logKeeper) endGrants(ctx context.Context) {
	for here := k.mesh.Self().Site(); ctxtime.Sleep(ctx, handOverGap/4); {
		if k.mesh.SiteStanding(here) != mesh.Draining {
			continue
		}
		if err := k.barriers().End(ctx, here); err != nil && ctx.Err() == nil {
			slog.Warn("cannot report this site's last loads to the ledger; will try again", "err", err)
		}
		ctxtime.Sleep(ctx, handOverGap)
	}
}

// spare says why the log cannot do without a draining node yet.
func (k *logKeeper) spare(ctx context.Context, q *inquiry) (found *notes, _ error) {
	found = new(notes)
	drain := inquiry{Name: q.Name, StatusChange: q.StatusChange}
	if _, done := k.paused.Load(drain); !done {
		if err := k.barriers().Pause(ctx, k.mesh.Self().Site()); err != nil {
			return nil, err
		}
		k.paused.Store(drain, true)
	}
	found.addIf(slices.ContainsFunc(k.seats(ctx), func(s voter.Standing) bool { return !s.Learner && q.Name.covers(s.Node) }),
		"its vote in its site's log has not moved yet, and waits for any member that `braid doctor` names")
	return found, nil
}

// logObstacles asks a draining node's lead.
func logObstacles(ctx context.Context, m *mesh.Mesh, q inquiry) notes {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	found, err := mesh.CallLead[inquiry, notes](ctx, m, q.Name.site(), spareMethod, q)
	found.addIf(err != nil, "its site has yet to report its newest loads to the ledger: %v", err)
	return found
}

// unendedLoads names the tables of which a site's log has an open load, and those of which it has an open command.
type unendedLoads struct{ Loading, Announced []string }

// unended also gives the ledger the summaries of the site's debts, which the write that removes it checks.
func (k *logKeeper) unended(ctx context.Context, _ *struct{}) (*unendedLoads, error) {
	tails, err := k.book.Log.Tails(ctx)
	if err != nil {
		return nil, err
	}
	var open unendedLoads
	for _, tail := range tails {
		if slices.ContainsFunc(tail.Open, func(l tabledb.Load) bool { return !l.Announces }) {
			open.Loading = append(open.Loading, tail.Name)
		}
		if slices.ContainsFunc(tail.Open, func(l tabledb.Load) bool { return len(l.Partitions) > 0 }) {
			open.Announced = append(open.Announced, tail.Name)
		}
		if err := k.book.Log.Publisher.Flush(ctx, tail.ID); err != nil {
			return nil, err
		}
	}
	return &open, nil
}

// askUnended does not wait for a drained site that is out of reach, which has usually been switched off.
func askUnended(ctx context.Context, m *mesh.Mesh, site piece.Site) (unendedLoads, error) {
	if !m.Reachable(site) {
		return unendedLoads{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	open, err := mesh.CallLead[struct{}, unendedLoads](ctx, m, site, unendedMethod, struct{}{})
	if err != nil && m.Reachable(site) {
		return open, fmt.Errorf("ask site %s for the loads that it has not reported: %w", site, err)
	}
	return open, nil
}

// checkAllEnded refuses a site with an open command, since its loader may have been killed.
func checkAllEnded(ctx context.Context, m *mesh.Mesh, name Name) error {
	if !name.isSite() {
		return nil
	}
	open, err := askUnended(ctx, m, name.site())
	if err != nil {
		return err
	}
	return tabledb.RefuseOwing(name.site(), open.Announced)
}

// hearOut comes before a removal by force. Jobs warn of whatever a site with a grant may have been loading, which is nothing if it can say so.
func (k *logKeeper) hearOut(ctx context.Context, name Name) {
	if !name.isSite() || !k.mesh.Reachable(name.site()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit/2)
	defer cancel()
	if open, err := askUnended(ctx, k.mesh, name.site()); err == nil && len(open.Announced) == 0 {
		_ = k.barriers().End(ctx, name.site()) // or else they warn
	}
}
