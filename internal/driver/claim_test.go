package driver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/job"
	"braid/internal/ledger"
	"braid/internal/piece"
)

func TestHeirsComeOneAtATimeAndShareTheJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard, atlas, began := []piece.Site{"a", "b", "c"}, job.NewAtlas(), time.Now()
		atlas.Add("dark", 0)
		// claims counts, by site, those of sixty jobs that it would take now.
		claims := func(outnumbered time.Duration) (bySite []int, all int) {
			for _, self := range heard {
				office, n := &term{self: self, atlas: atlas, began: began, outnumbered: outnumbered}, 0
				for id := range 60 {
					if office.isHeir(ledger.Job{ID: ledger.JobID(fmt.Sprint(id)), Driver: "dark"}, heard) {
						n++
					}
				}
				bySite, all = append(bySite, n), all+n
			}
			return bySite, all
		}
		time.Sleep(claimAfter - time.Millisecond)
		if _, all := claims(0); all != 0 {
			t.Errorf("%d claims before it was time", all)
		}
		time.Sleep(time.Millisecond)
		if bySite, all := claims(0); all != 60 || min(bySite[0], bySite[1], bySite[2]) < 10 {
			t.Errorf("each job should have one heir, and each site its part; they claim %v", bySite)
		}
		time.Sleep(heirGap)
		if _, all := claims(0); all != 120 {
			t.Errorf("each job should have a second heir by now; there are %d claims", all)
		}
		if _, all := claims(time.Since(began) - time.Second); all != 0 {
			t.Errorf("%d claims by sites that were cut off themselves until a second ago", all)
		}
	})
}

func TestAnOfficeWithoutJobsKnowsWhenItWasLastOutnumbered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		office := &term{self: "a", atlas: job.NewAtlas(), began: time.Now()}
		for _, site := range []piece.Site{"a", "b", "c"} {
			office.atlas.Add(site, 0)
		}
		office.atlas.Connected("a")
		time.Sleep(time.Hour) // without a tick
		office.with(func() { office.atlas.Connected("b") })
		if office.isHeir(ledger.Job{ID: "1", Driver: "c"}, office.heardSites()) {
			t.Error("a site that was cut off until this moment takes a job from one that it has yet to hear")
		}
	})
}
