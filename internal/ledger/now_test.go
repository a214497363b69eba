package ledger_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/ledger"
)

func TestOnlyTheWordOfMostSitesOnTheTimeLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		book := ledger.New(nil, nil, nil, nil)
		var said ledger.ClockComparison
		book.CompareClockBy(func(context.Context) (ledger.ClockComparison, error) { return said, nil })
		for _, step := range []struct {
			when string
			said ledger.ClockComparison
			want time.Duration
		}{
			{"the node is alone", ledger.ClockComparison{Agreed: true}, 0},
			{"the other sites are back", ledger.ClockComparison{Agreed: true, Sure: true, Behind: 3 * time.Hour}, 3 * time.Hour},
			{"it is alone again", ledger.ClockComparison{Agreed: true}, 3 * time.Hour},
		} {
			said = step.said
			if err := book.CheckClock(t.Context()); err != nil || time.Until(book.Now()) != step.want {
				t.Errorf("when %s, its time is %v ahead of its clock (%v), want %v", step.when, time.Until(book.Now()), err, step.want)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
