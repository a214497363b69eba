package job

import (
	"testing"
	"time"

	"braid/internal/order"
	"braid/internal/place"
)

func TestASlowSiteIsLearnedButNotFromOneTask(t *testing.T) {
	s, sites := speeds{}, []place.Site{{Compute: slotRate}, {Compute: slotRate}, {Compute: slotRate}}
	round := func() (quick, slow, untried float64) {
		for range 10 {
			s.add(0, order.Effort{Bytes: 10e6, Took: 200 * time.Millisecond})
		}
		s.add(1, order.Effort{Bytes: 10e6, Took: 2 * time.Second})
		got := s.apply(sites)
		return got[0].Compute / 1e6, got[1].Compute / 1e6, got[2].Compute / 1e6
	}
	if quick, slow, _ := round(); slow < quick/5 {
		t.Errorf("after one slow task, the sites are taken for %.0f and %.0f MB/s", quick, slow)
	}
	for range 20 {
		round()
	}
	if quick, slow, untried := round(); quick < 30 || quick > 50 || slow < 5 || slow > 6 || untried < slow || untried > quick {
		t.Errorf("sites of 50 and 5 MB/s, and an untried one, are taken for %.0f, %.0f and %.0f", quick, slow, untried)
	}
}
