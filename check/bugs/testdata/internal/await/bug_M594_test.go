package await_test

import (
	"testing"

	"braid/internal/await"
	"braid/internal/piece"
)

// Each day's orders are delivered within four days, and the table has only the deliveries that have happened.
// It is attached, so the times of its loads are unknown.
func TestBugM594(t *testing.T) {
	orders := func(name piece.Site, holiday int) await.Site {
		site := nightsOf(name, -20, onlyOn(), func(night int) (partitions []string) {
			soonest, latest := night, night+3
			if (night+1)%3 == 0 {
				soonest, latest = night+2, night+4
			}
			for delivered := soonest; delivered <= min(latest, 4); delivered++ {
				if delivered != holiday {
					partitions = append(partitions, days("ordered=2006-01-02", night, night)[0]+days("/delivered=2006-01-02", delivered, delivered)[0])
				}
			}
			return partitions
		})
		site.Arrived = nil
		return site
	}
	if got := lateByTheOtherDate(orders("a", 99), orders("c", -8)); got != "" {
		t.Errorf("a job without a filter waits for %q, on which c delivered nothing", got)
	}
}
