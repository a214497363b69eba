package gauge

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestAFlapIsAveragedAndALastingChangeIsNot(t *testing.T) {
	g := Gauge{}
	var now time.Duration
	for _, phase := range []struct {
		rate, seconds int64
		first, last   float64 // what the gauge says as it begins, and as it ends
	}{
		{100, 60, 100, 100}, {20, 4, 20, 20}, {100, 4, 100, 100},
		{20, 4, 60, 60}, {100, 4, 60, 60}, {20, 5, 60, 60}, {100, 3, 60, 60},
		{20, 60, 60, 20},                                           // it comes to rest
		{100, 30, 100, 100}, {20, 30, 20, 20}, {100, 30, 100, 100}, // too slow for a flap
		{20, 2, 20, 20}, {100, 2, 100, 100}, {20, 2, 60, 60},
		{4, 60, 4, 4},                                                               // worse than it ever was
		{100, 60, 100, 100}, {20, 1, 20, 20}, {100, 15, 100, 100}, {20, 30, 20, 20}, // a hiccup, and then a fall
		{100, 4, 100, 100}, {20, 4, 20, 20}, {100, 4, 60, 60}, {8, 4, 8, 8}, {20, 4, 20, 20}, // a fall that overshoots
	} {
		g.Read(now, "a", map[piece.Site]order.Link{"b": {Rate: phase.rate}})
		first, _ := g.Rate(now, "a", "b")
		now += time.Duration(phase.seconds) * time.Second
		if last, _ := g.Rate(now, "a", "b"); first != phase.first || last != phase.last {
			t.Errorf("until %v the gauge says %g, then %g; want %+v", now, first, last, phase)
		}
	}
}

func TestALinkIsShakyFromItsSecondCutUntilItHasRested(t *testing.T) {
	g := Gauge{}
	var now time.Duration
	for i, want := range []bool{false, false, true, true, true, true} {
		now += 5 * time.Second
		g.Read(now, "a", map[piece.Site]order.Link{"b": {Rate: 100, Down: i%2 == 0}})
		if _, shaky := g.Rate(now, "a", "b"); shaky != want {
			t.Errorf("at %v, shaky is %t", now, shaky)
		}
	}
	if _, shaky := g.Rate(now+patience, "a", "b"); shaky {
		t.Error("it is never forgiven")
	}
}
