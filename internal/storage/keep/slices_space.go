package keep

// This file keeps slices within the space that a site can spare. It evicts whole series and stops
// them, since a slice that was dropped alone would be made again at once.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
)

// StoppedForSpace is the Stopped of a series that has been evicted. The keeper of the site that did so clears it once there is room.
const StoppedForSpace = "a site has no space to spare for its slices; see `braid policy` and `braid doctor`"

const (
	// defaultSliceShare is the share of a site's disks that slices may take, unless the policy has a cap.
	defaultSliceShare = 0.2
	// reservedShare of the disks is never counted as spare. It is twice that at which the doctor warns.
	reservedShare = 0.1
	// calmFor keeps slices away after a job has lacked space, or they would be made and evicted in turns while it runs.
	calmFor = time.Hour
	// deletedWithin is how long the files of a dropped slice may take to leave the disks.
	deletedWithin = 15 * time.Second
	// nodesEach is how many of a site's nodes hold each part.
	nodesEach = 2
)

// sliceAllowance gives the bytes that slices may take at a site, where they take so many now.
// They leave at least as much spare space as they take, so that loads and jobs seldom have to wait for an eviction.
func (p Policy) sliceAllowance(space lead.Space, taken int64) int64 {
	spare := space.Room + taken - int64(reservedShare*float64(space.Size))
	return max(0, min(spare/2, cmp.Or(p.SliceDisk, int64(defaultSliceShare*float64(space.Size)))))
}

// A tenant is a series, with what it takes at this site.
type tenant struct {
	ledger.Series
	live    []piece.Owner
	bytes   int64
	running bool
	// everywhere is the bytes of its slices, wherever they lie.
	everywhere int64
}

// tenants lists the series, the one that was read longest ago first.
func (k *sliceKeeper) tenants(series []ledger.Series, all []ledger.Slice) (list []*tenant, taken int64) {
	byRecipe, copies := map[piece.ID]*tenant{}, int64(min(nodesEach, len(k.Mesh.Roster())))
	for _, s := range series {
		byRecipe[s.Recipe] = &tenant{Series: s}
		list = append(list, byRecipe[s.Recipe])
	}
	for _, s := range all {
		if t, bytes := byRecipe[s.Recipe], k.held[s.Attempt].bytes*copies; t != nil && s.Live() {
			t.live, t.bytes, t.running, taken = append(t.live, s.Attempt), t.bytes+bytes, t.running || !s.Published(), taken+bytes
			t.everywhere += s.Bytes
		}
	}
	slices.SortStableFunc(list, func(a, b *tenant) int { return a.LastRead.Compare(b.LastRead) })
	return list, taken
}

// makeRoom evicts series until the rest fit, and lets those go on for which there is room again.
func (k *sliceKeeper) makeRoom(ctx context.Context, policy Policy, series []ledger.Series, all []ledger.Slice) error {
	tenants, taken := k.tenants(series, all)
	now := k.clock()
	if taken > 0 {
		k.heldAt = now
	}
	k.SetHoldsSlices(now.Sub(k.heldAt) < deletedWithin)
	space, shortages := k.Space()
	if len(series) == 0 || space.Size == 0 {
		return nil
	}
	pressed, err := k.isPressed(ctx, policy, shortages)
	if err != nil {
		return err
	}
	if pressed {
		k.pressedAt = now
	}
	left := policy.sliceAllowance(space, taken) - taken
	roomy := left >= 0 && now.Sub(k.pressedAt) >= calmFor
	if left, err = k.fitCopies(ctx, tenants, left, now); err != nil {
		return err
	}
	for _, t := range tenants {
		switch by := t.Evicted.Site; {
		case t.bytes > 0 && (pressed || left < 0), t.running && pressed:
			left, err = left+t.bytes, k.evict(ctx, t)
		case slices.ContainsFunc(t.live, func(attempt piece.Owner) bool { return shortages[attempt] >= order.Blocked }):
			k.pressedAt, err = now, k.evict(ctx, t) // its job would wait for ever for the space of other slices
		case by == k.site && roomy && t.Evicted.Bytes <= left, by != "" && k.isRemoved(by):
			left, err = max(0, left-t.Evicted.Bytes), k.readmit(ctx, t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isPressed reports whether all slices must go: a user's job lacks space at this site, or the ledger is near the quota at which it refuses jobs.
func (k *sliceKeeper) isPressed(ctx context.Context, policy Policy, shortages map[piece.Owner]order.ShortageState) (bool, error) {
	for attempt, state := range shortages {
		if !ledger.IsSlice(attempt) && state >= order.Evicted {
			return true, nil
		}
	}
	space, err := k.Ledger.Space(ctx)
	return LedgerUsage{InUse: space.InUse, Quota: policy.LedgerQuota}.NearlyFull(), err
}

func (k *sliceKeeper) evict(ctx context.Context, t *tenant) error {
	if _, err := ledger.SlicesOf(k.Ledger).Update(ctx, t.Recipe, func(s *ledger.Series) {
		s.Stopped, s.Evicted = cmp.Or(s.Stopped, StoppedForSpace), cmp.Or(s.Evicted, ledger.Eviction{Site: k.site, Bytes: t.bytes})
	}); err != nil {
		return err
	}
	return k.drop(ctx, "this site has no space to spare for them", t.live)
}

func (k *sliceKeeper) readmit(ctx context.Context, t *tenant) error {
	_, err := ledger.SlicesOf(k.Ledger).Update(ctx, t.Recipe, func(s *ledger.Series) {
		if s.Evicted = (ledger.Eviction{}); s.Stopped == StoppedForSpace {
			s.Stopped = ""
		}
	})
	return err
}
