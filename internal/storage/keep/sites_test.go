package keep

import (
	"context"
	"testing"
	"time"

	"braid/internal/ledger/core"
)

func TestAWrongClockNeitherEndsNorProlongsTheWaitForADarkSite(t *testing.T) {
	t.Parallel()
	const wrong = 6 * time.Hour
	for name, c := range map[string]struct {
		clocks         core.ClockComparison
		stamp, becomes time.Duration // by this machine's clock
	}{
		"most clocks correct this one":   {core.ClockComparison{Agreed: true, Behind: -wrong}, -wrong, -wrong},
		"no clock has most on its side":  {core.ClockComparison{}, -wrong, -wrong},
		"the record's clock was ahead":   {core.ClockComparison{Agreed: true}, wrong, 0},
		"nothing can correct the record": {core.ClockComparison{Behind: wrong}, wrong, wrong},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.publish(1, 1, 1)
			r.book.CompareClockBy(func(context.Context) (core.ClockComparison, error) { return c.clocks, nil })
			r.terms["b"].term.Store(nil)
			r.must(absences(r.book).Put(t.Context(), "b", Absence{Since: time.Now().Add(c.stamp)}))
			r.play(3, "a")
			absence, err := absences(r.book).Get(t.Context(), "b")
			if r.must(err); r.shipped.Load() != 0 || time.Until(absence.Since).Round(time.Hour) != c.becomes {
				t.Fatalf("%d files were sent for a site that is dark since %v", r.shipped.Load(), absence.Since)
			}
			r.policy.DarkSite = time.Nanosecond
			if r.play(3, "a"); r.shipped.Load() == 0 {
				t.Error("no file was sent once the wait was over")
			}
		})
	}
}
