package site

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

func TestPanicsThatNameNoJobFailOnlyTheJobsThatCauseThem(t *testing.T) {
	for name, c := range map[string]struct {
		poison []piece.Owner
		// A term panics after so long, if it has a poisoned job or the time is before anyUntil.
		after, anyUntil time.Duration
	}{
		"the newest job":            {poison: []piece.Owner{"d"}, after: time.Second},
		"two older jobs":            {poison: []piece.Owner{"a", "c"}, after: time.Second},
		"a job that is slow to":     {poison: []piece.Owner{"b"}, after: 40 * time.Second},
		"no job, for minutes":       {after: time.Second, anyUntil: 3 * time.Minute},
		"no job, for seconds":       {after: time.Second, anyUntil: 7 * time.Second},
		"no job, and only at times": {after: 5 * time.Minute, anyUntil: 24 * time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			began, failed := time.Now(), map[piece.Owner]bool{}
			serve := func(ctx context.Context, q panicSearch) *leadPanic {
				now := &leadership{began: time.Now(), end: func() {}, panicSearch: q, jobs: map[piece.Owner]suspect{}, decider: lead.New(lead.Config{})}
				panics := time.Since(began) < c.anyUntil
				for seq, job := range []piece.Owner{"a", "b", "c", "d"} {
					if !failed[job] && now.admits(order.Orders{Attempt: job, Fresh: true, Rank: piece.Rank{Seq: int64(seq)}}) {
						panics = panics || slices.Contains(c.poison, job)
					}
				}
				switch {
				case len(q.leftOut) > 0 && (!panics || q.trialFor < c.after):
					ctxtime.Sleep(ctx, q.trialFor)
				case panics:
					ctxtime.Sleep(ctx, c.after)
					now.use(nil, func() { panic("a planted bug") })
				default:
					<-ctx.Done()
				}
				return now.leadPanic
			}
			leadUntilCancelled(ctx, serve, func(_ context.Context, m *leadPanic) { failed[m.attempt] = true })
			if got := slices.Sorted(maps.Keys(failed)); !slices.Equal(got, c.poison) {
				t.Errorf("%s: the jobs that failed are %v", name, got)
			}
		})
	}
}
