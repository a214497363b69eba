package slicer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

const (
	// A series is looked at so many times between two runs of its job, within these bounds on the pause.
	looksEachRun          = 500
	leastPause, idlePause = 250 * time.Millisecond, 3 * time.Second
	// retryAfter is the wait after a series' slice has failed. It doubles with each failure that the ledger still has.
	retryAfter = 5 * time.Second
	// mostRunning slices bound the scratch space and the drivers that they take from real jobs.
	mostRunning  = 48
	writesAtOnce = 16
)

// A tender makes the rounds.
type tender struct {
	*Slicer
	spell waves.Spell
	away  absences
	turns map[piece.ID]turns               // by family
	lost  map[piece.ID]map[piece.Unit]bool // by recipe; see lostUnits
}

// A round is one look at all the series.
type round struct {
	*tender
	book   ledger.Slices
	now    time.Time
	live   []piece.Site
	tables *tables
	slices map[piece.ID][]ledger.Slice // by recipe
	// running counts slices by family.
	running  map[piece.ID]int
	pause    time.Duration
	busyJobs func() []ledger.Job
}

// A chore is what one series needs.
type chore struct {
	ledger.Series
	drop  []piece.Owner
	late  []ledger.Job // of the running slices that are to stop
	begin []waves.Wave
}

// tend decides from the nearest voter alone, and then makes the writes side by side.
func (s *tender) tend(ctx context.Context, policy keep.Policy) (time.Duration, error) {
	began := time.Now()
	r := round{tender: s, book: ledger.SlicesOf(s.Ledger.Local()), now: s.Ledger.Now(), live: s.liveSites(), tables: s.newTables(), pause: idlePause}
	if s.away = s.away.next(s.Mesh.Sites(), r.live, r.now); len(r.live) < 2 || r.live[0] != s.Mesh.Self().Site() {
		return idlePause, nil
	}
	all, err := r.book.AllSeries(ctx)
	if err == nil && len(all) > 0 {
		err = r.listSlices(ctx, all)
	}
	if err != nil {
		return idlePause, err
	}
	r.lookAtJobs(ctx)
	isCopy := func(s ledger.Series) bool { return s.Copy != nil }
	chores, err := r.tendCopies(ctx, policy, tabledb.Except(all, func(s ledger.Series) bool { return !isCopy(s) }))
	for _, series := range tabledb.Except(all, isCopy) {
		c, failed := r.decide(ctx, series)
		chores, err = append(chores, c), errors.Join(err, failed)
	}
	chores = slices.DeleteFunc(chores, func(c *chore) bool { return c == nil || len(c.drop)+len(c.late)+len(c.begin) == 0 })
	r.ration(ctx, chores, allowance(policy, all, r.now))
	pause := max(r.pause, restFactor*min(time.Since(began), idlePause))
	var writing errgroup.Group
	writing.SetLimit(writesAtOnce)
	for _, c := range chores {
		writing.Go(func() error { return r.carryOut(ctx, c, policy.SliceBytesPerDay > 0) })
	}
	return pause, errors.Join(err, writing.Wait())
}

func (s *Slicer) liveSites() []piece.Site {
	return slices.DeleteFunc(slices.Sorted(slices.Values(s.Mesh.Sites())), func(site piece.Site) bool {
		return s.Mesh.SiteStanding(site) != mesh.Serving || !s.isInReach(site)
	})
}

func (s *Slicer) isInReach(site piece.Site) bool {
	return site == s.Mesh.Self().Site() || s.Mesh.Reachable(site)
}

func (r *round) listSlices(ctx context.Context, all []ledger.Series) error {
	list, err := r.book.All(ctx)
	r.slices, r.running = map[piece.ID][]ledger.Slice{}, map[piece.ID]int{}
	for _, slice := range list {
		r.slices[slice.Recipe] = append(r.slices[slice.Recipe], slice)
	}
	known := r.turns
	r.turns = map[piece.ID]turns{}
	for _, series := range all {
		r.turns[series.Family] = known[series.Family]
		for _, slice := range r.slices[series.Recipe] {
			if !slice.Job.State.Ended() {
				r.running[series.Family]++
			}
		}
	}
	return err
}

func (r *round) decide(ctx context.Context, series ledger.Series) (c *chore, _ error) {
	h := historyOf(series)
	if h.IsOver(r.now) {
		return c, ledger.SlicesOf(r.Ledger).Remove(ctx, series.Recipe)
	}
	if left := func(d waves.Demand) bool { return d.Waiting && r.hasLeft(ctx, d.Job) }; slices.ContainsFunc(h.Demands, left) {
		return c, r.change(ctx, series.Recipe, func(h waves.History) waves.History { return h.Without(left) })
	}
	if !h.IsActive(r.now) && len(r.slices[series.Recipe]) == 0 {
		return c, nil
	}
	for _, d := range h.Demands {
		r.pause = min(r.pause, max(leastPause, cmp.Or(time.Duration(d.Interval)*time.Second/looksEachRun, time.Second)))
	}
	table, err := r.tables.get(ctx, series.Table)
	if errors.Is(err, core.ErrNotFound) || err == nil && driver.IsObsolete(series, table.Columns) {
		slog.Info("a series is obsolete", "table", series.Table)
		return c, ledger.SlicesOf(r.Ledger).Remove(ctx, series.Recipe)
	} else if err != nil {
		return c, err
	}
	units := table.unitsBy(h.Clock)
	have, attempts := liveOf(r.slices[series.Recipe])
	decided := h.Plan(units, have, r.now)
	if len(decided.Rest) > 0 {
		return nil, r.change(ctx, series.Recipe, func(h waves.History) waves.History { return h.Resting(decided.Rest) })
	}
	if c = r.choreOf(series, attempts, decided); len(c.begin) > 0 && waves.Yields(units, r.busySince(), r.now) {
		c.begin = nil
	}
	if slices.ContainsFunc(have, isRunning) {
		live := tabledb.Except(r.slices[series.Recipe], func(s ledger.Slice) bool { return !s.Live() })
		for _, j := range r.busyJobs() {
			for _, i := range h.TooLate(nameOf(j), units, have, r.now) {
				c.late = append(c.late, live[i].Job)
			}
		}
	}
	return c, nil
}

func isRunning(s waves.Slice) bool { return s.Running }

// choreOf begins nothing for a series that is stopped, or one of whose slices has just failed.
func (r *round) choreOf(series ledger.Series, attempts []piece.Owner, decided waves.Decisions) *chore {
	c := &chore{Series: series}
	wait, resting := retryAfter, series.Stopped != "" || series.Evicted.Site != ""
	for _, slice := range r.slices[series.Recipe] {
		if slice.Job.State == ledger.Failed {
			wait, resting = min(2*wait, time.Hour), resting || r.now.Sub(slice.Job.Ended) < wait
		}
	}
	for _, i := range decided.Drop {
		c.drop = append(c.drop, attempts[i])
	}
	if !resting {
		c.begin = decided.Begin
	}
	return c
}

// liveOf gives the slices that are published or running, and the attempt of each.
func liveOf(list []ledger.Slice) (live []waves.Slice, attempts []piece.Owner) {
	for _, slice := range list {
		if slice.Live() {
			live = append(live, waves.Slice{Units: slice.Units, Running: !slice.Published(), Sent: slice.Job.Output.Sent})
			attempts = append(attempts, slice.Attempt)
		}
	}
	return live, attempts
}

// hasLeft reports whether a job that was waiting will never be learned from. One that has just finished is about to be.
func (r *round) hasLeft(ctx context.Context, id string) bool {
	j, err := r.Ledger.Local().Job(ctx, tabledb.JobID(id))
	return errors.Is(err, core.ErrNotFound) || err == nil && j.State.Ended() && (j.State != ledger.Finished || r.now.Sub(j.Ended) > lookWithin)
}

// ration leaves out the waves that must wait for a place or for tomorrow's bytes. A family's first slice
// chooses the homes for all, so it runs alone, and is the largest.
func (r *round) ration(ctx context.Context, chores []*chore, bytes int64) {
	places := mostRunning
	for _, n := range r.running {
		places -= n
	}
	first := func(c *chore) int64 {
		if len(c.begin) == 0 {
			return 0
		}
		return c.begin[0].Bytes
	}
	slices.SortStableFunc(chores, func(a, b *chore) int { return cmp.Compare(first(b), first(a)) })
	for _, c := range chores {
		homes, _ := r.book.Homes(ctx, c.Family) // without them, the family's slices only take turns
		turn := r.turns[c.Family]
		if name := piece.Name(homes.Bounds, homes.Sites); name != turn.homes {
			turn = turns{homes: name}
		}
		alone := len(homes.Sites) == 0 || c.Copy != nil && turn.begun < steadyAfter
		c.begin = slices.DeleteFunc(c.begin, func(w waves.Wave) bool {
			if places <= 0 || w.Bytes > bytes || r.running[c.Family] > 0 && alone {
				return true
			}
			places, bytes, turn.begun = places-1, bytes-w.Bytes, turn.begun+1
			r.running[c.Family]++
			return false
		})
		r.turns[c.Family] = turn
	}
}

func (r *round) carryOut(ctx context.Context, c *chore, capped bool) error {
	book := ledger.SlicesOf(r.Ledger)
	if err := book.Drop(ctx, c.drop...); err != nil {
		return err
	}
	for _, j := range c.late { // one that has just been published stays, since the job may have chosen it
		if _, err := r.Ledger.Fail(ctx, j.Attempt, j.Epoch, "the job that it was for has begun"); err != nil && !errors.Is(err, core.ErrFenced) {
			return err
		}
		slog.Info("a slice is too late for its job", "table", c.Table)
	}
	for _, wave := range c.begin {
		if capped { // the guess is charged first, since a slice that fails has sent bytes too
			if err := r.change(ctx, c.Recipe, func(h waves.History) waves.History { return h.Charged(wave.Bytes, r.now) }); err != nil {
				return err
			}
		}
		slice, err := book.Begin(ctx, c.Recipe, wave.Units, r.live[int(c.Recipe[0])%len(r.live)])
		if errors.Is(err, core.ErrChanged) { // the nearest voter was behind
			return nil
		} else if err != nil {
			return err
		}
		slog.Info("a slice begins", "job", slice.Job.ID, "table", c.Table, "units", len(wave.Units), "guessed", wave.Bytes)
	}
	return nil
}

func (s *Slicer) change(ctx context.Context, recipe piece.ID, change func(waves.History) waves.History) error {
	_, err := ledger.SlicesOf(s.Ledger).Update(ctx, recipe, func(series *ledger.Series) { note(series, s.Ledger.Now(), change) })
	return err
}

// allowance is the bytes that slices may still send today.
func allowance(policy keep.Policy, all []ledger.Series, now time.Time) int64 {
	left := cmp.Or(policy.SliceBytesPerDay, 1<<62)
	for _, series := range all {
		left -= historyOf(series).SpentOn(now)
	}
	return left
}

// settleCharge adds what a slice's job has sent beyond the guess that was charged for it.
func (s *Slicer) settleCharge(ctx context.Context, policy keep.Policy, f driver.Finished) error {
	if slog.Info("a slice is made", "job", f.Job.ID, "sent", f.Sent); policy.SliceBytesPerDay == 0 {
		return nil
	}
	return s.change(ctx, f.Job.Slice, func(h waves.History) waves.History { return h.Charged(max(0, f.Sent-h.Guess(f.Input)), s.Ledger.Now()) })
}
