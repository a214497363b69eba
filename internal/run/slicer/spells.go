package slicer

// This file has what the lead that tends the series remembers between its rounds. A new lead only waits a little longer.

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// lookAtJobs lets a round ask for the users' jobs that run. That reads all open jobs, so it happens only if there is work to do,
// or while a spell lasts, whose end would otherwise be missed.
func (r *round) lookAtJobs(ctx context.Context) {
	r.busyJobs = sync.OnceValue(func() []ledger.Job {
		open, _ := r.Ledger.Local().OpenJobs(ctx) // without them, a wave only begins too soon
		open = slices.DeleteFunc(open, func(j ledger.Job) bool { return j.State != ledger.Running || j.IsSlice() || j.Does(ledger.Compact) })
		if r.spell = r.spell.After(len(open) > 0, r.now); len(open) == 0 && !r.spell.Since.IsZero() {
			r.pause = min(r.pause, time.Second)
		}
		return open
	})
	if !r.spell.Since.IsZero() {
		r.busyJobs()
	}
}

// busySince is the zero time unless users' jobs are running.
func (r *round) busySince() time.Time {
	r.busyJobs()
	return r.spell.Since
}

// absences says since when each site that cannot be a home has been so.
type absences map[piece.Site]time.Time

func (a absences) next(all, live []piece.Site, now time.Time) absences {
	next := absences{}
	for _, site := range all {
		if !slices.Contains(live, site) {
			next[site] = now.Add(-a.length(site, now))
		}
	}
	return next
}

func (a absences) length(site piece.Site, now time.Time) time.Duration {
	if since, found := a[site]; found {
		return now.Sub(since)
	}
	return 0
}
