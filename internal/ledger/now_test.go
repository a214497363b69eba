package ledger_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

func TestOnlyTheWordOfMostSitesOnTheTimeLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := 0
		book := ledger.New(nil, nil, nil, func() int { return sites })
		var said core.ClockComparison
		book.CompareClockBy(func(context.Context) (core.ClockComparison, error) { return said, nil })
		for _, step := range []struct {
			when  string
			sites int
			said  core.ClockComparison
			want  time.Duration
		}{
			{"the node is alone", 3, core.ClockComparison{Agreed: true}, 0},
			{"the other sites are back", 3, core.ClockComparison{Agreed: true, Sure: true, Behind: 3 * time.Hour}, 3 * time.Hour},
			{"it is alone again", 3, core.ClockComparison{Agreed: true}, 3 * time.Hour},
			{"its clock is right", 3, core.ClockComparison{Agreed: true, Sure: true}, 0},
			{"more sites have joined", 7, core.ClockComparison{Agreed: true, Sure: true, Behind: time.Hour}, time.Hour},
		} {
			said, sites = step.said, step.sites
			if err := book.CheckClock(t.Context()); err != nil || time.Until(book.Now()) != step.want {
				t.Errorf("when %s, its time is %v ahead of its clock (%v), want %v", step.when, time.Until(book.Now()), err, step.want)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestTheClocksAreReadAgainAsSoonAsASiteJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites, said := 1, core.ClockComparison{Agreed: true, Sure: true, OneSite: true, Behind: -3 * time.Hour}
		book := ledger.New(nil, nil, nil, func() int { return sites })
		book.CompareClockBy(func(context.Context) (core.ClockComparison, error) { return said, nil })
		for _, want := range []time.Duration{-3 * time.Hour, 0} {
			if err := book.CheckClock(t.Context()); err != nil || time.Until(book.Now()) != want {
				t.Errorf("with %d sites, its time is %v ahead of its clock (%v), want %v", sites, time.Until(book.Now()), err, want)
			}
			sites, said = 2, core.ClockComparison{Agreed: true}
		}
	})
}
