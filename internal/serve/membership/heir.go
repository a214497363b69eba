package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/site"
	"braid/internal/storage/deal"
	"braid/internal/storage/keep"
	"braid/internal/storage/store"
)

const (
	expectMethod, inheritMethod = "membership.Expect", "membership.Inherit"
	// inheritLimit allows for spreading a load inside the heir's site, apart from the time that its bytes take.
	inheritLimit = time.Hour
	handOverGap  = 2 * time.Second
	// Four large loads fill a long link. Those of a few splits mostly wait, for the seconds that the heir takes to copy
	// anything, so 64 of them wait together, and up to 512 if they are tiny.
	weightUnderWay, fewSplits, manySplits = 512, 4, 64
	splitsAtOnce                          = 16 // of one load
	bequestTries                          = 10
	fillsAtOnce                           = 8
)

// handOver moves this site's input to its heir, whenever it is draining and has one.
func (d *Manager) handOver(ctx context.Context) {
	m := moves{room: semaphore.NewWeighted(weightUnderWay)}
	defer m.group.Wait()
	for ctxtime.Sleep(ctx, handOverGap) {
		if err := d.startMoves(ctx, &m); err != nil && ctx.Err() == nil {
			slog.Warn("cannot hand this site's input over; will try again", "err", err)
		}
	}
}

// moves are the loads that are on their way to the heir. Each goes by itself, so
// that one which has failed is begun again without waiting for the slowest.
type moves struct {
	group    sync.WaitGroup
	room     *semaphore.Weighted
	underWay sync.Map // by the load's id
}

// startMoves begins to move each of the site's loads that is not on its way.
func (d *Manager) startMoves(ctx context.Context, m *moves) error {
	here := d.Mesh.Self().Site()
	if d.Mesh.SiteStanding(here) != mesh.Draining {
		return nil
	}
	drained, err := d.statusChanges.Get(ctx, string(here))
	if err != nil || drained.Heir == "" {
		return err
	}
	if !d.canReach(drained.Heir) {
		return fmt.Errorf("site %s has no lead, or is out of reach", drained.Heir)
	}
	// This comes before the tables are read, or a load that had just moved would be taken for one that has yet to.
	begun := map[any]bool{}
	for id := range m.underWay.Range {
		begun[id] = true
	}
	due, err := d.Ledger.MovesFrom(ctx, here)
	for _, next := range due {
		table, load := next.Table, next.Load
		if begun[load.ID] || d.Mesh.SiteStanding(here) != mesh.Draining {
			continue
		}
		if err := m.room.Acquire(ctx, weight(load)); err != nil {
			return err
		}
		m.underWay.Store(load.ID, true)
		m.group.Go(func() {
			defer m.room.Release(weight(load))
			defer m.underWay.Delete(load.ID)
			if err := d.move(ctx, table, load, drained.Heir); err != nil && ctx.Err() == nil {
				slog.Warn("cannot hand a load over; will try again", "table", table, "load", load.ID, "err", err)
			}
		})
	}
	return err
}

func (d *Manager) canReach(heir piece.Site) bool {
	_, ok := d.Mesh.Lead(heir)
	return ok && d.Mesh.Reachable(heir)
}

// awaitsHeir reports whether a site is out of reach, and is still meant to take this one's input.
func (d *Manager) awaitsHeir(ctx context.Context, heir piece.Site) bool {
	if d.canReach(heir) {
		return false
	}
	drained, err := d.statusChanges.Get(ctx, string(d.Mesh.Self().Site()))
	return err != nil || drained.Standing == mesh.Draining && drained.Heir == heir
}

// weight is how much of weightUnderWay a load takes while it moves. That is no more than one for each split and each megabyte.
func weight(load tabledb.Load) int64 {
	sum := load.Sum()
	splits := int64(max(sum.Splits, 1))
	return min(2*min(max(splits, fewSplits), manySplits), splits+sum.Bytes>>20)
}

// move makes a load's copies at the heir first, and changes the ledger last. If
// it fails, the heir gives the new load up as it would any whose loader has gone.
func (d *Manager) move(ctx context.Context, table string, load tabledb.Load, heir piece.Site) error {
	if !d.canReach(heir) || d.Mesh.Rules().Ask(permit.Data{Tables: []string{table}}, heir, permit.Input) != permit.Yes {
		return fmt.Errorf("site %s may not take rows of %s, or is out of reach", heir, table)
	}
	splits, err := d.Ledger.Splits(ctx, load)
	if err != nil {
		return err
	}
	owner, err := askToExpect(ctx, d.Mesh, heir, table)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go keep.Hold(ctx, d.Mesh, heir, owner)
	// Trying again under one owner keeps the copies that have been made so far. A try
	// that finds the heir away does not count, so that a short outage does not lose them.
	for failures := 0; ; {
		if rules, err := ledger.ResidencyOf(d.Ledger.Local()).Rules(ctx); err != nil {
			return err
		} else if region := rules.OfLoad(load); !region.Allows(heir) {
			return fmt.Errorf("site %s may not take these rows, since %v", heir, region)
		}
		err := d.bequeath(ctx, bequest{load.ID, owner}, splits, heir)
		if err == nil {
			return nil
		}
		// The heir deletes whatever it is sent for a load that it has given up, as it does while this site is away.
		if _, gone := d.Ledger.Load(ctx, owner); errors.Is(gone, core.ErrNotFound) {
			return fmt.Errorf("site %s has given the move up: %w", heir, err)
		}
		if !d.awaitsHeir(ctx, heir) {
			failures++
		}
		if failures == bequestTries || !ctxtime.Sleep(ctx, handOverGap) {
			return err
		}
	}
}

// bequeath sends the splits that the heir lacks, and asks its lead to take them.
func (d *Manager) bequeath(ctx context.Context, b bequest, splits []piece.Split, heir piece.Site) error {
	shipping, shipCtx := errgroup.WithContext(ctx)
	shipping.SetLimit(splitsAtOnce)
	for _, split := range splits {
		shipping.Go(func() error { return send(shipCtx, d, b.To, split.File, heir) })
	}
	if err := shipping.Wait(); err != nil {
		return fmt.Errorf("send the splits of %s to %s: %w", b.From, heir, err)
	}
	_, err := callHeir[bequest, struct{}](ctx, d.Mesh, heir, inheritMethod, b, timeToInherit(splits))
	return err
}

// callHeir calls the heir's lead, and gives up once another node leads there.
func callHeir[Q, A any](ctx context.Context, m *mesh.Mesh, heir piece.Site, method string, question Q, limit time.Duration) (*A, error) {
	heirsLead, ok := m.Lead(heir)
	if !ok {
		return nil, fmt.Errorf("site %s has no lead", heir)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	go func() {
		for ctxtime.Sleep(ctx, handOverGap) {
			if now, ok := m.Lead(heir); ok && now != heirsLead {
				cancel() // the old one may be paused, and never answer
			}
		}
	}()
	return mesh.Call[Q, A](ctx, m, heirsLead, method, &question)
}

// timeToInherit lets one slow disk take in all the splits, and read them back, as each does at a small site.
func timeToInherit(splits []piece.Split) time.Duration {
	var bytes int64
	for _, split := range splits {
		bytes += split.Size
	}
	return inheritLimit + 2*timeToRead(bytes)
}

// A bequest asks an heir to take the rows of one load as another, its own.
type bequest struct{ From, To piece.Owner }

func isHeir(site, heir piece.Site) pki.Statement {
	return pki.State("heir", string(site), string(heir))
}

func checkIsHeirOf(ctx context.Context, d *Manager, leaving piece.Site) error {
	drained, err := d.statusChanges.Get(ctx, string(leaving))
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return err
	}
	if here := d.Mesh.Self().Site(); !d.Mesh.Identity().Warranted(isHeir(leaving, here), drained.Warrant) {
		return refuse("no administrator has made %s the heir of %s", here, leaving)
	}
	return nil
}

// inherit is the one way in which a site signs for rows that it did not load.
func (d *Manager) inherit(ctx context.Context, b *bequest) (*struct{}, error) {
	from, err := d.Ledger.LeftToMove(ctx, b.From) // the other partitions were not sent
	if err != nil {
		return nil, err
	}
	if err := checkIsHeirOf(ctx, d, from.Site); err != nil {
		return nil, err
	}
	splits, err := d.Ledger.Splits(ctx, from)
	if err != nil {
		return nil, err
	}
	for ctxtime.Sleep(ctx, handOverGap/4) {
		if moved, err := d.commitIfCopied(ctx, from, b.To, splits); moved || err != nil {
			return &struct{}{}, err
		}
	}
	return nil, ctx.Err()
}

// commitIfCopied commits a move if the splits have been spread over this site, and enough nodes
// vouch for each. The lead's list alone would not do: it has copies that are spoilt,
// and copies of other owners', which may go at any time.
func (d *Manager) commitIfCopied(ctx context.Context, from tabledb.Load, to piece.Owner, splits []piece.Split) (moved bool, err error) {
	byNode, need, err := d.spread(ctx, to, splits)
	if byNode == nil {
		return false, err
	}
	return d.intake.commit(ctx, arrival{ledger.Handover{From: from, To: to}, splits, byNode, need})
}

// countVouched has all nodes read their files at the same time, and counts the sound copies of each.
func countVouched(ctx context.Context, m *mesh.Mesh, byNode map[piece.Node][]store.Hold) (map[piece.Hash]int, error) {
	var mu sync.Mutex
	copies := map[piece.Hash]int{}
	asking, ctx := errgroup.WithContext(ctx)
	for node, holds := range byNode {
		asking.Go(func() error {
			sound, err := store.Vouch(ctx, m, node, holds)
			mu.Lock()
			defer mu.Unlock()
			for _, h := range sound {
				copies[h.Hash]++
			}
			return err
		})
	}
	return copies, asking.Wait()
}

// spread says how many copies a split needs, and which staying nodes should have
// which. The map is nil while the lead itself knows of too few, and some more are then made.
func (d *Manager) spread(ctx context.Context, owner piece.Owner, splits []piece.Split) (byNode map[piece.Node][]store.Hold, need int, err error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	sizes := map[piece.Hash]int64{}
	for _, split := range splits {
		sizes[split.Hash] = split.Size
	}
	here, hashes := d.Mesh.Self().Site(), slices.Collect(maps.Keys(sizes))
	view, viewErr := site.Overview(ctx, d.Mesh, here)
	holders, err := site.LocateOwned(ctx, d.Mesh, here, map[piece.Owner][]piece.Hash{owner: hashes})
	if err := errors.Join(viewErr, err); err != nil {
		return nil, 0, err
	}
	staying := slices.DeleteFunc(view.Nodes, func(n explain.Node) bool { return n.Draining })
	// A node that is down counts, or a small site would take the rows with one copy.
	need, byNode = max(1, min(deal.Copies, len(staying)+len(view.Absent))), map[piece.Node][]store.Hold{}
	short := map[store.Hold][]piece.Node{}
	for _, hash := range hashes {
		nodes, hold := holders[hash], store.Hold{Owner: owner, File: piece.File{Hash: hash, Size: sizes[hash]}, Durable: true}
		if len(nodes) == 0 {
			return nil, 0, fmt.Errorf("site %s has lost a split that it was sent", here)
		}
		nodes = slices.DeleteFunc(nodes, func(node piece.Node) bool {
			return !slices.ContainsFunc(staying, func(n explain.Node) bool { return n.Node == node })
		})
		if len(nodes) < need {
			if short[hold] = nodes; len(short) == splitsAtOnce {
				break
			}
		}
		for _, node := range nodes {
			byNode[node] = append(byNode[node], hold)
		}
	}
	if len(short) == 0 {
		return byNode, need, nil
	}
	if len(staying) >= need {
		d.fill(ctx, short, need)
	}
	return nil, need, nil
}

// fill makes the copies that some splits lack, as a loader makes its own. The lead's repair would too, and does if this
// fails. But it waits for seconds first, and after a lost disk it takes these files in turn with all the site's others.
func (d *Manager) fill(ctx context.Context, short map[store.Hold][]piece.Node, need int) {
	var filling errgroup.Group
	for hold, holders := range short {
		filling.Go(func() error {
			if len(holders) == 0 || d.fills.Acquire(ctx, 1) != nil {
				return nil
			}
			defer d.fills.Release(1)
			holders, err := deal.Fill(ctx, d.Mesh, d.Store, hold, holders)
			if err == nil && len(holders) < need {
				return fmt.Errorf("only %d nodes could store it", len(holders))
			}
			return err
		})
	}
	if err := filling.Wait(); err != nil {
		slog.Debug("cannot copy an inherited split; will try again", "err", err)
		ctxtime.Sleep(ctx, handOverGap) // a full disk would refuse it again
	}
}
