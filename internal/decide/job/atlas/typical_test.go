package atlas

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestATypicalRateLiesBetweenALinksSwings(t *testing.T) {
	a := New()
	a.Add("a", 0)
	for minute := range 600 {
		rate := []int64{1000, 4000}[minute/30%2]
		a.Heard("a", order.Bulletin{Links: map[piece.Site]order.Link{"b": {Rate: rate}, "c": {}}}, time.Duration(minute)*time.Minute)
	}
	if swinging, unmeasured := a.TypicalRate("a", "b"), a.TypicalRate("a", "c"); swinging < 1900 || swinging > 2100 || unmeasured != 0 {
		t.Errorf("a link of 1000 to 4000 has %v, and one that was never measured %v", swinging, unmeasured)
	}
}
