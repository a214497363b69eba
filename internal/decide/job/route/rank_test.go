package route

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/order"
)

func TestLinksThatNothingHasFilledCountAsFasterThanTheyHaveShown(t *testing.T) {
	sites := []piece.Site{"a", "b", "c"}
	for unfilled, want := range []bool{true, true, false, false} { // sites' links, whose probes all stopped at the same rate
		a := atlas.New()
		for i, from := range sites {
			b := order.Bulletin{Slots: 2, Links: map[piece.Site]order.Link{}}
			for _, to := range sites {
				if to != from {
					b.Links[to] = order.Link{Rate: 8 << 20, AtLeast: i < unfilled}
				}
			}
			a.Add(from, 0)
			a.Heard(from, b, 0)
		}
		if got := LinksBind(a); got != want {
			t.Errorf("with the links of %d sites never filled, LinksBind is %v", unfilled, got)
		}
	}
}
