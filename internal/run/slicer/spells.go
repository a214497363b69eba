package slicer

// This file has what the lead that tends the series remembers between its rounds. A new lead only waits a little longer.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// busySince gives the time since which every round has found users' jobs running, given that of the round before.
func busySince(ctx context.Context, book *ledger.Ledger, before, now time.Time) time.Time {
	open, _ := book.OpenJobs(ctx) // without them, a wave only begins too soon
	if !slices.ContainsFunc(open, func(j ledger.Job) bool { return j.State == ledger.Running && !j.IsSlice() }) {
		return time.Time{}
	}
	return cmp.Or(before, now)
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
