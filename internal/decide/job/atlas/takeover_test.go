package atlas

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
)

func TestHeirsComeOneAtATimeAndShareTheJobs(t *testing.T) {
	inTouch, a := []piece.Site{"a", "b", "c"}, New()
	a.Add("dark", 0)
	// claims counts, by site, those of sixty jobs that it would take.
	claims := func(now time.Duration) (bySite []int, all int) {
		for _, self := range inTouch {
			n := 0
			for id := range 60 {
				if a.MayTakeOver(fmt.Sprint(id), permit.Data{}, "dark", self, inTouch, now) {
					n++
				}
			}
			bySite, all = append(bySite, n), all+n
		}
		return bySite, all
	}
	if _, all := claims(takeOverAfter - time.Millisecond); all != 0 {
		t.Errorf("%d claims before it was time", all)
	}
	if bySite, all := claims(takeOverAfter); all != 60 || min(bySite[0], bySite[1], bySite[2]) < 10 {
		t.Errorf("each job should have one heir, and each site its part; they claim %v", bySite)
	}
	later := takeOverAfter + takeOverGap
	if _, all := claims(later); all != 120 {
		t.Errorf("each job should have a second heir by now; there are %d claims", all)
	}
	a.InTouch(later - time.Second)
	if _, all := claims(later); all != 0 {
		t.Errorf("%d claims by sites that were cut off themselves until a second ago", all)
	}
}
