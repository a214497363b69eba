package job_test

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
)

// covering offers a slice of so many of ten equal units.
func covering(units int, copyKey string) job.Offer {
	offer, slice := job.NewOffer(slicing.Recipe{}), job.Published{}
	for i := range 10 {
		unit := piece.Unit{Load: piece.Owner(fmt.Sprint(i))}
		if offer.Pin(unit, 100, piece.FilterMatch{}); i < units {
			slice.Units = append(slice.Units, unit)
		}
	}
	if offer.CopyKey = copyKey; units > 0 {
		offer.Slices = []job.Published{slice}
	}
	return offer
}

func TestAStageReadsItsSlicesOrCopiesByTheBytesLeftToSend(t *testing.T) {
	stage := &piece.Stage{Sides: make([]piece.Side, 2), SideBytes: []int64{9000, 1000}}
	for _, c := range []struct {
		own, copied [2]int
		want        string
	}{
		{[2]int{9, 9}, [2]int{9, 9}, "0.9 0.9 "}, // slices take less processor time
		{[2]int{5, 9}, [2]int{9, 9}, "0.9 0.9 k"},
		{[2]int{9, 0}, [2]int{7, 10}, "0.9 0 "},
		{[2]int{0, 10}, [2]int{5, 0}, "0.5 0 k"},
	} {
		own, copied := []job.Offer{covering(c.own[0], ""), covering(c.own[1], "")}, []job.Offer{covering(c.copied[0], "k"), covering(c.copied[1], "k")}
		best := job.BetterOffers(stage, own, copied)
		if got := fmt.Sprint(best[0].Share(), " ", best[1].Share(), " ", best[0].CopyKey); got != c.want {
			t.Errorf("of slices for %v and copies for %v it took %q, not %q", c.own, c.copied, got, c.want)
		}
		if best[1].Share() == 0 && best[1].Reuse("t", nil, "").WhyNot == "" {
			t.Errorf("of slices for %v and copies for %v, it does not say why its second side reads none", c.own, c.copied)
		}
	}
}
