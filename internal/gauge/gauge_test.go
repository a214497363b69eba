package gauge

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

const step = 500 * time.Millisecond

// A star is a hub's links to four other sites, or theirs to it. Each falls idle now and then.
type star struct {
	Gauge
	*rand.Rand
	now     time.Duration
	rates   []float64
	uplink  float64
	inward  bool
	idle    [4]bool
	carried [4]order.Link
}

var spokes = []piece.Site{"a", "b", "c", "d"}

func newStar(seed uint64, uplink float64, rates ...float64) *star {
	return &star{Rand: rand.New(rand.NewPCG(seed, 0)), rates: rates, uplink: uplink, inward: seed%2 == 1}
}

func (s *star) ends(i int) (from, to piece.Site) {
	if s.inward {
		return spokes[i], "hub"
	}
	return "hub", spokes[i]
}

func (s *star) limit() float64 {
	out, in := s.Uplink(s.now, "hub")
	return map[bool]float64{false: out, true: in}[s.inward]
}

func (s *star) rate(i int) float64 {
	from, to := s.ends(i)
	rate, _ := s.Rate(s.now, from, to)
	return rate
}

// tick shares the uplink fairly, and reads each link to within 4%. Rates must be in rising order.
func (s *star) tick() {
	s.now += step
	room, busy := s.uplink, len(slices.DeleteFunc(slices.Clone(s.idle[:]), func(idle bool) bool { return idle }))
	for i, rate := range s.rates {
		l := &s.carried[i]
		if l.Flow, l.Full = 0, !s.idle[i]; l.Full {
			share := min(rate, room/float64(busy))
			room, busy = room-share, busy-1
			l.Flow = int64(share * (0.96 + 0.08*s.Float64()))
			l.Rate = l.Flow
		}
		from, to := s.ends(i)
		s.Read(s.now, from, map[piece.Site]order.Link{to: *l})
	}
}

func (s *star) churn(d time.Duration, each func()) {
	for end := s.now + d; s.now < end; each() {
		if s.now%(3*time.Second) == 0 {
			s.idle = [4]bool{}
			s.idle[2+s.IntN(2)] = s.now%(6*time.Second) == 0
		}
		s.tick()
	}
}

func near(got, want float64) bool { return math.Abs(got-want) <= 0.07*want }

func TestAnUplinkIsInferredInEitherDirection(t *testing.T) {
	for seed := range uint64(20) {
		s := newStar(seed, 12e6, 1e6, 9e6, 9e6, 9e6)
		s.churn(time.Minute, func() {})
		if !near(s.limit(), 12e6) {
			t.Errorf("seed %d: the uplink is taken for %.0f, and gives 12e6", seed, s.limit())
		}
		// All four are busy now, and b gets 3.7e6. It has been seen to give 5.5e6.
		if !near(s.rate(1), 5.5e6) || !near(s.rate(0), 1e6) {
			t.Errorf("seed %d: the links are taken for %.0f and %.0f", seed, s.rate(0), s.rate(1))
		}
	}
}

func TestALinkThatSlowsUnderAnUplinkIsBelievedAtOnce(t *testing.T) {
	s := newStar(0, 12e6, 9e6, 9e6, 9e6, 9e6)
	s.churn(18*time.Second, func() {})
	s.rates[0] = 1e6 // and the others keep the uplink full
	if s.tick(); s.limit() == 0 || !near(s.rate(0), 1e6) {
		t.Errorf("the link is taken for %.0f, under an uplink of %.0f", s.rate(0), s.limit())
	}
}

func TestAnUplinkThatWidensIsForgotten(t *testing.T) {
	s := newStar(0, 12e6, 9e6, 9e6, 9e6, 9e6)
	s.churn(18*time.Second, func() {})
	s.uplink = math.Inf(1)
	if s.churn(3*time.Second, func() {}); s.limit() > 0 && s.limit() < 25e6 {
		t.Errorf("the links carry 27e6, and are held to %.0f", s.limit())
	}
	if s.churn(memory, func() {}); s.limit() != 0 {
		t.Errorf("the uplink is still taken for %.0f", s.limit())
	}
}

// Drift can imitate a trade, so this is a matter of odds.
func TestLinksThatDriftAreHardlyEverTakenForAnUplink(t *testing.T) {
	var looks, wrong int
	for seed := range uint64(50) {
		s := newStar(seed, math.Inf(1), 4e6, 4e6, 4e6, 4e6)
		s.churn(5*time.Minute, func() {
			if s.IntN(8) == 0 { // each swings fourfold, every 16 s or so
				s.rates[s.IntN(4)] = 2e6 * math.Pow(4, s.Float64())
			}
			if looks++; s.limit() != 0 {
				wrong++
			}
		})
	}
	if wrong > looks/500 {
		t.Errorf("there seemed to be one at %d of %d looks", wrong, looks)
	}
}

func TestAFlapIsAveragedAndALastingChangeIsNot(t *testing.T) {
	var g Gauge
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
	var g Gauge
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
