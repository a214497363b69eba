package wan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// A model is a link with an endless buffer, in simulated time.
type model struct {
	now     stamp
	rate    float64
	freeAt  stamp // when the queue will have drained
	senders []*modelSender
	// bucket is how much unused time the link makes up for, as a shaper does.
	bucket time.Duration
}

type modelSender struct {
	*pacer
	rtt     time.Duration
	offers  float64 // bytes a second that become ready to send
	backlog float64
	arrived int64
	pings   int
	reports []report // on their way back
	dueAt   []stamp
}

const modelStep = 500 * time.Microsecond

func newModel(mbps float64, rtts ...time.Duration) *model {
	m := &model{rate: mbps * 125_000}
	for _, rtt := range rtts {
		s := &modelSender{pacer: newPacer(), rtt: rtt, offers: 1e12}
		s.restart(0, rtt)
		m.senders = append(m.senders, s)
	}
	return m
}

// run returns the share of the link that was used, and its longest queue.
func (m *model) run(d time.Duration) (used float64, longest time.Duration) {
	var busy time.Duration
	for end := m.now + d; m.now < end; m.now += modelStep {
		for _, s := range m.senders {
			m.step(s)
		}
		busy += max(0, min(modelStep, m.freeAt-m.now))
		longest = max(longest, m.freeAt-m.now)
	}
	return float64(busy) / float64(d), longest
}

func (m *model) step(s *modelSender) {
	const clockOffset = -7 * time.Minute
	for len(s.reports) > 0 && s.dueAt[0] <= m.now {
		s.hear(m.now, s.reports[0])
		s.reports, s.dueAt = s.reports[1:], s.dueAt[1:]
	}
	interval := s.tick()
	if s.path.resting && s.backlog < float64(s.batchWeight()) && !s.probing(m.now) {
		interval = s.restingPing()
	}
	if m.now >= s.nextPing(interval) {
		s.pings++
		at := max(m.now, m.freeAt) + s.rtt/2
		there := at + time.Hour + clockOffset
		s.reports = append(s.reports, report{At: there, Echo: m.now, Pinged: true, Delay: there - m.now, Received: s.arrived})
		s.dueAt = append(s.dueAt, at+s.rtt/2)
		s.ping(m.now)
	}
	s.backlog = min(s.backlog+s.offers*modelStep.Seconds(), s.offers)
	for {
		weight := s.batchWeight()
		resting := s.backlog < float64(weight) && !s.probing(m.now)
		if s.path.setResting(m.now, resting); resting || s.wait(m.now) > 0 {
			return
		}
		s.spend(m.now, weight)
		s.backlog = max(0, s.backlog-float64(weight))
		s.arrived += int64(weight)
		m.freeAt = max(m.now-m.bucket, m.freeAt) + timeFor(float64(weight), m.rate)
	}
}

func (m *model) requireRate(t *testing.T, want float64) {
	t.Helper()
	if got := m.senders[0].stats(m.now).Rate; math.Abs(got/want-1) > 0.12 {
		t.Errorf("at %v the rate is taken for %.0f, and is %.0f", m.now, got, want)
	}
}

func eachModel(t *testing.T, slowest float64, run func(t *testing.T, m *model, rtt time.Duration)) {
	for _, mbps := range []float64{slowest, 12, 50, 2000} {
		for _, rtt := range []time.Duration{30, 200, 600} {
			t.Run(fmt.Sprintf("%gMbps-%dms", mbps, rtt), func(t *testing.T) {
				t.Parallel()
				run(t, newModel(mbps, rtt*time.Millisecond), rtt*time.Millisecond)
			})
		}
	}
}

func TestThePacerFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	eachModel(t, 1, func(t *testing.T, m *model, rtt time.Duration) {
		m.run(3*time.Second + 25*rtt)
		// Long enough for the floor to be forgotten twice over.
		used, longest := m.run(3 * floorMemory)
		if limit := max(rtt/2, 25*time.Millisecond) + timeFor(4*leastBatch, m.rate); used < 0.98 || longest > limit {
			t.Errorf("used %.3f of the link, with a queue of up to %v", used, longest)
		}
		m.requireRate(t, m.rate)
	})
}

func TestThePacerFollowsFivefoldChanges(t *testing.T) {
	eachModel(t, 5, func(t *testing.T, m *model, rtt time.Duration) {
		m.run(3*time.Second + 25*rtt)
		for _, factor := range []float64{0.2, 5} {
			m.rate *= factor
			m.run(1500*time.Millisecond + 10*rtt)
			m.requireRate(t, m.rate)
			m.run(5 * time.Second)
		}
	})
}

func TestAProbeMeasuresAnIdleLinkAndStops(t *testing.T) {
	eachModel(t, 5, func(t *testing.T, m *model, rtt time.Duration) {
		s := m.senders[0]
		s.offers = 0
		for _, factor := range []float64{1, 1, 0.25, 4} {
			m.rate *= factor
			before := s.arrived
			s.probe(m.now, math.Inf(1))
			m.run(30 * time.Second)
			m.requireRate(t, m.rate)
			if cost := timeFor(float64(s.arrived-before), m.rate); cost > time.Second+8*rtt {
				t.Errorf("the probe cost %v of the link", cost)
			}
		}
	})
}

func TestAProbeDoesNotSwampALinkThatHasFallenWhileItWasIdle(t *testing.T) {
	eachModel(t, 8, func(t *testing.T, m *model, rtt time.Duration) {
		s := m.senders[0]
		m.run(3*time.Second + 25*rtt)
		s.offers = 0
		m.run(time.Minute)
		m.rate /= 12
		s.probe(m.now, math.Inf(1))
		if _, longest := m.run(10 * time.Second); longest > 500*time.Millisecond+2*rtt {
			t.Errorf("the queue grew to %v", longest)
		}
		m.requireRate(t, m.rate)
	})
}

// A site probes all its links at once. If their queue outlasted a ping, every session would be given up together.
func TestFirstProbesDoNotSwampAnUplink(t *testing.T) {
	m := newModel(1.5, slices.Repeat([]time.Duration{250 * time.Millisecond}, 8)...)
	for _, s := range m.senders {
		s.offers = 0
		s.probe(m.now, math.Inf(1))
	}
	if _, longest := m.run(10 * time.Second); longest > silence {
		t.Errorf("the queue grew to %v", longest)
	}
}

func TestAProbeStopsAtARateThatIsEnough(t *testing.T) {
	const enough = 4e6
	m := newModel(2000, 200*time.Millisecond)
	s := m.senders[0]
	s.offers = 0
	s.probe(m.now, enough)
	m.run(10 * time.Second)
	if got := s.stats(m.now); !got.AtLeast || got.Rate < enough || s.arrived > 2*enough {
		t.Errorf("%d bytes of filler found %+v", s.arrived, got)
	}
	s.offers = 1e12
	m.run(4 * time.Second)
	m.requireRate(t, m.rate)
}

func TestSparseTrafficSaysNothingOfTheRate(t *testing.T) {
	m := newModel(50, 100*time.Millisecond)
	s := m.senders[0]
	s.offers = 20_000
	if m.run(10 * time.Second); s.stats(m.now).Rate != 0 {
		t.Errorf("sparse traffic gave a rate of %.0f", s.stats(m.now).Rate)
	}
	s.probe(m.now, math.Inf(1))
	m.run(5 * time.Second)
	for range 10 { // not even when others' bursts make a queue
		m.freeAt = m.now + 300*time.Millisecond
		m.run(time.Second)
	}
	m.requireRate(t, m.rate)
}

func TestASmallParcelCostsFewPings(t *testing.T) {
	m := newModel(50, 200*time.Millisecond)
	s := m.senders[0]
	m.run(5 * time.Second)
	s.offers = 0
	m.run(2 * time.Second)
	before := s.pings
	s.spend(m.now, 200)
	s.arrived += 200
	if m.run(2 * s.rtt); s.inFlight() != 0 || s.pings-before > 2 {
		t.Errorf("%d pings left %d bytes unreported", s.pings-before, s.inFlight())
	}
}

func TestACapHolds(t *testing.T) {
	m := newModel(50, 100*time.Millisecond)
	m.senders[0].limit = m.rate / 4
	m.run(5 * time.Second)
	if used, _ := m.run(10 * time.Second); used > 0.255 || used < 0.24 {
		t.Errorf("used %.3f of the link", used)
	}
	m.requireRate(t, m.rate/4)
}

func TestALongerRouteIsNotTakenForAQueue(t *testing.T) {
	m := newModel(50, 100*time.Millisecond)
	m.run(5 * time.Second)
	m.senders[0].rtt += 80 * time.Millisecond
	m.run(12 * time.Second)
	if used, _ := m.run(5 * time.Second); used < 0.95 {
		t.Errorf("used %.3f of the link", used)
	}
}

// A delay near the target passes for a healthy queue, or slows the link so gently
// that the target rises to meet it. That once left 6% of a link, and later 21%.
func TestASlightlyLongerRouteDoesNotStarveALink(t *testing.T) {
	for _, mbps := range []float64{5, 55, 500} {
		for _, rtt := range []time.Duration{1, 30, 200} {
			for _, longer := range []time.Duration{6, 7, 8, 10, 12, 14, 16, 20, 30} {
				m := newModel(mbps, rtt*time.Millisecond)
				m.run(8 * time.Second)
				m.senders[0].rtt += longer * time.Millisecond
				for range 2 {
					if used, _ := m.run(30 * time.Second); used < 0.8 {
						t.Errorf("used %.2f of %g Mbps until %v, once the round trip of %d ms had grown by %d", used, mbps, m.now, rtt, longer)
					}
				}
			}
		}
	}
}

// Each link that comes later finds a queue, and takes it for a part of its route.
func TestTheQueueOfASharedUplinkDoesNotCreep(t *testing.T) {
	m := newModel(4, slices.Repeat([]time.Duration{100 * time.Millisecond}, 6)...)
	for _, s := range m.senders {
		s.offers = 0
	}
	for _, s := range m.senders {
		s.offers = 1e12
		m.run(2 * time.Second)
	}
	m.run(4 * floorMemory)
	if used, longest := m.run(floorMemory); used < 0.98 || longest > 100*time.Millisecond {
		t.Errorf("used %.3f of the uplink, with a queue of up to %v", used, longest)
	}
}

func TestLinksShareAnUplink(t *testing.T) {
	m := newModel(40, 30*time.Millisecond, 120*time.Millisecond, 250*time.Millisecond)
	late := m.senders[2]
	late.offers = 0
	m.run(5 * time.Second)
	late.offers = 1e12
	m.run(8 * time.Second)
	if used, longest := m.run(5 * time.Second); used < 0.98 || longest > 60*time.Millisecond {
		t.Errorf("used %.3f of the uplink, with a queue of up to %v", used, longest)
	}
	for _, s := range m.senders {
		if s.rate < m.rate/8 {
			t.Errorf("the link of %v gets %.3f of the uplink", s.rtt, s.rate/m.rate)
		}
	}
}

// This left a link idle for a whole night. When it slowed, packets were lost, and
// each that came after them was counted as a full one, on a network of 60 kB
// packets. Then its parcels were withdrawn. No probe seemed to arrive any more,
// so the rate fell to the least, and no driver used the link again.
func TestAnOverestimateOfArrivalsDoesNotHideLaterOnes(t *testing.T) {
	m := newModel(160, 120*time.Millisecond)
	s := m.senders[0]
	m.run(10 * time.Second)
	m.rate /= 4
	m.run(300 * time.Millisecond)
	s.reports[0].Received += 3 * s.inFlight()
	m.run(300 * time.Millisecond)
	s.offers = 0
	for range 12 {
		m.run(5 * time.Second)
		s.probe(m.now, math.Inf(1))
	}
	m.run(5 * time.Second)
	m.requireRate(t, m.rate)
	if s.inFlight() != 0 {
		t.Errorf("%d bytes are in flight on an idle link", s.inFlight())
	}
}

func TestAShapersBurstIsNotTakenForTheRate(t *testing.T) {
	for _, mbps := range []float64{10, 20, 50, 200} {
		for _, rtt := range []time.Duration{2, 10, 40} {
			m := newModel(mbps, rtt*time.Millisecond)
			m.bucket = 15 * time.Millisecond
			s, highest := m.senders[0], 0.0
			for m.now < 2*time.Second { // a transfer may end at any of these moments
				m.run(time.Millisecond)
				highest = max(highest, s.stats(m.now).Rate)
			}
			if highest > 1.2*m.rate {
				t.Errorf("%g Mbps at %d ms were taken for %.2f times as much", mbps, rtt, highest/m.rate)
			}
			m.requireRate(t, m.rate)

			m = newModel(mbps, rtt*time.Millisecond)
			m.bucket, m.senders[0].offers = 15*time.Millisecond, 0
			m.senders[0].probe(m.now, math.Inf(1))
			m.run(5 * time.Second)
			if got := m.senders[0].stats(m.now); got.AtLeast || math.Abs(got.Rate/m.rate-1) > 0.2 {
				t.Errorf("a probe of %g Mbps at %d ms found %+v", mbps, rtt, got)
			}
		}
	}
}
