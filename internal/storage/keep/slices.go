package keep

// This file drops the slices that may not stay, or are of no more use. None is ever mended, since it can be made again from its loads.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

const (
	// unreadFor is three nights without a reader, so a job that runs on weekdays keeps its series over a weekend.
	unreadFor = 3*day + day/2
	// failedFor lets whoever began a slice see why it has failed.
	failedFor = 5 * time.Minute
)

// A sliceKeeper is the state of the one duty that looks after slices.
type sliceKeeper struct {
	*Keeper
	// checked is a revision of the ledger. No slice is left that had lost a unit by then.
	checked int64
	failed  spells[piece.Owner]
	// held has what this site should hold of each published slice, and lacking those of which it seems to have less.
	held    map[piece.Owner]holding
	lacking spells[piece.Owner]
	// heldAt is when the site last held a slice, and pressedAt when a user's job last lacked disk space there.
	heldAt, pressedAt time.Time
	// shrunkAt is when it last gave copies less room.
	shrunkAt time.Time
}

// A holding is one site's part of a slice. Its bytes count one copy of each file.
type holding struct {
	files []piece.File
	bytes int64
}

func (k *sliceKeeper) round(ctx context.Context, policy Policy) error {
	book := ledger.SlicesOf(k.Ledger.Local())
	series, err := book.AllSeries(ctx)
	if err != nil {
		return err
	}
	var all []ledger.Slice
	if len(series) > 0 {
		if all, err = book.All(ctx); err != nil {
			return err
		}
	}
	if len(series) > 0 && k.InCharge() {
		err = errors.Join(k.dropOutdated(ctx), k.dropUseless(ctx, all), k.retire(ctx, policy, series))
	}
	return errors.Join(err, k.takeStock(ctx, all), k.makeRoom(ctx, policy, series, all), k.dropDamaged(ctx, policy))
}

func (k *sliceKeeper) drop(ctx context.Context, why string, attempts []piece.Owner) error {
	if len(attempts) > 0 {
		slog.Info("dropping slices", "count", len(attempts), "why", why)
	}
	return ledger.SlicesOf(k.Ledger).Drop(ctx, attempts...)
}

func (k *sliceKeeper) dropOutdated(ctx context.Context) error {
	outdated, revision, err := ledger.SlicesOf(k.Ledger.Local()).Outdated(ctx, k.checked)
	if err == nil {
		err = k.drop(ctx, "some of their rows or columns have left the table", outdated)
	}
	if err == nil {
		k.checked = revision
	}
	return err
}

func (k *sliceKeeper) dropUseless(ctx context.Context, all []ledger.Slice) error {
	var failed, homeless []piece.Owner
	for _, s := range all {
		if !s.Live() {
			failed = append(failed, s.Attempt)
		} else if slices.ContainsFunc(s.Job.Output.Sites, k.isRemoved) {
			homeless = append(homeless, s.Attempt)
		}
	}
	now := k.clock()
	k.failed = k.failed.see(now, failed)
	failed = slices.DeleteFunc(failed, func(attempt piece.Owner) bool { return k.failed.length(now, attempt) < failedFor })
	return errors.Join(k.drop(ctx, "their jobs have failed", failed), k.drop(ctx, "a site that held them has been removed", homeless))
}

func (k *Keeper) isRemoved(site piece.Site) bool { return k.Mesh.SiteStanding(site) == mesh.Removed }

// retire needs no time that most sites agree on, since removing a series too early costs only time.
func (k *sliceKeeper) retire(ctx context.Context, policy Policy, all []ledger.Series) error {
	for _, s := range all {
		if why := policy.retirement(s, k.Ledger.Now()); why != "" {
			slog.Info("removing a series of slices", "table", s.Table, "jobs", s.Names, "why", why)
			if err := ledger.SlicesOf(k.Ledger).Remove(ctx, s.Recipe); err != nil {
				return err
			}
		}
	}
	return nil
}

// retirement says why a series must go, if it must.
func (p Policy) retirement(s ledger.Series, now time.Time) string {
	switch {
	case p.SlicesOff():
		return "the policy has turned slices off"
	case s.Copy == nil && min(now.Sub(s.Registered), now.Sub(s.LastRead)) >= unreadFor:
		return "no job has read it for three nights"
	}
	return ""
}

// takeStock reads each slice's manifest once.
func (k *sliceKeeper) takeStock(ctx context.Context, all []ledger.Slice) (failure error) {
	held := map[piece.Owner]holding{}
	for _, s := range all {
		if !s.Published() || !slices.Contains(s.Job.Output.Sites, k.site) {
			continue
		}
		h, known := k.held[s.Attempt]
		if !known {
			m, err := k.Ledger.Local().Manifest(ctx, s.Job)
			if err != nil {
				if !errors.Is(err, core.ErrNotFound) { // which means dropped meanwhile
					failure = err
				}
				continue
			}
			h = holdingOf(m, k.site)
		}
		held[s.Attempt] = h
	}
	k.held = held
	return failure
}

func holdingOf(m piece.Manifest, site piece.Site) (h holding) {
	seen := map[piece.File]bool{} // equal parts are one file
	for _, part := range m.Parts {
		if slices.Contains(part.Sites, site) && !seen[part.File] {
			seen[part.File], h = true, holding{append(h.files, part.File), h.bytes + part.Size}
		}
	}
	return h
}

// dropDamaged drops the slices of which this site has lost a part for good. They would otherwise keep their units from being sliced again.
func (k *sliceKeeper) dropDamaged(ctx context.Context, policy Policy) error {
	stock, version := k.Stock()
	var suspects, damaged []piece.Owner
	for attempt, h := range k.held {
		if version != 0 && stock[attempt] < len(h.files) {
			suspects = append(suspects, attempt)
		}
	}
	now, patience := k.clock(), max(k.graceForAbsent(policy), steadyAfter) // the stock is some seconds behind
	k.lacking = k.lacking.see(now, suspects)
	suspects = slices.DeleteFunc(suspects, func(attempt piece.Owner) bool { return k.lacking.length(now, attempt) < patience })
	for _, attempt := range suspects[:min(len(suspects), auditsEach)] {
		holders, err := k.locate(ctx, attempt, k.held[attempt].files)
		if err != nil {
			return err
		}
		if delete(k.lacking, attempt); slices.ContainsFunc(holders, func(nodes []piece.Node) bool { return len(nodes) == 0 }) {
			damaged = append(damaged, attempt)
		}
	}
	return k.drop(ctx, "this site has lost some of their parts", damaged)
}
