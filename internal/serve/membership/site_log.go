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
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	unendedMethod = "membership.Unended"
	// pauseWait leaves a request the time to wait for its proof too.
	pauseWait = 3 * time.Second
)

// A logKeeper answers for its site's log.
type logKeeper struct {
	mesh     *mesh.Mesh
	book     *ledger.Ledger
	canSpare func(context.Context, piece.Node) (serves, can bool)
	// paused has the channel of pauseOnce for each drain.
	paused sync.Map
}

func serveLog(c Config) *logKeeper {
	k := &logKeeper{mesh: c.Mesh, book: c.Ledger, canSpare: c.LogCanSpare}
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

// spare says why the log cannot do without a draining node yet, and gives its tables unless it does not serve.
// While the site is still being paused, the verdict has one more claim to check.
func (k *logKeeper) spare(ctx context.Context, q inquiry) (v verdict, _ []tabledb.Tail, _ error) {
	serves, can := k.canSpare(ctx, piece.Node(q.Name))
	v.Obstacles.addIf(!serves, "its site's log does not serve: see `braid doctor`")
	if !serves {
		return v, nil, nil
	}
	v.Obstacles.addIf(!can, "its vote in its site's log has not moved yet, and waits for any member that `braid doctor` names")
	select {
	case <-k.pauseOnce(ctx, inquiry{Name: q.Name, StatusChange: q.StatusChange}):
	case <-time.After(pauseWait):
		v.Unchecked++
	}
	tails, err := k.book.Log.Tails(ctx)
	return v, tails, err
}

// pauseOnce gives a channel that is closed once this node has paused the site for a drain. A try that fails is forgotten.
func (k *logKeeper) pauseOnce(ctx context.Context, drain inquiry) <-chan struct{} {
	done, begun := k.paused.LoadOrStore(drain, make(chan struct{}))
	if !begun {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofGoodFor)
			defer cancel()
			if err := k.barriers().Pause(ctx, k.mesh.Self().Site()); err != nil {
				slog.Warn("cannot report this site's newest loads for a drain; will try again", "err", err)
				k.paused.Delete(drain)
				return
			}
			close(done.(chan struct{}))
		}()
	}
	return done.(chan struct{})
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
