package wan

import (
	"math"
	"time"
)

const (
	// Floors are forgotten after one or two of these, since routes change and clocks drift.
	floorMemory = time.Minute
	// So the queue is emptied now and then, to see the floor again. Links that
	// share a queue last saw it empty together, so they empty it together.
	drainEvery = 40 * time.Second
	drainLimit = 2 * time.Second
	// A delay that backing off has not cured in this long is not of braid's making.
	foreignAfter = 4 * time.Second
	never        = stamp(math.MaxInt64)
)

// A path turns one session's reports into measurements. It is pure.
type path struct {
	trip     floor // of round trips
	delay    floor // of one-way delays, which include the offset between two clocks
	lastTrip time.Duration
	queue    time.Duration // on the way out

	latest  report
	history []reading
	rests   []span

	emptyAt  stamp
	longAt   stamp // since when the queue has been too long
	longRate float64
}

type reading struct {
	report
	queue time.Duration
}

type span struct{ from, to stamp }

// A sample describes a stretch of arrivals.
type sample struct {
	flow  float64
	queue time.Duration // at its shortest
	full  bool          // the queue never ran dry
	busy  bool          // the sender always had more to send
}

func newPath(now stamp, roundTrip time.Duration) path {
	p := path{rests: []span{{0, never}}, emptyAt: now, longAt: never}
	p.trip.add(now, roundTrip)
	return p
}

// hear takes a report, and samples the stretch of at least the given length that it ends.
func (p *path) hear(now stamp, r report, target, length time.Duration) (sample, bool) {
	if r.Echo > now || r.At <= p.latest.At {
		return sample{}, false
	}
	r.Received = max(r.Received, p.latest.Received)
	p.latest, p.lastTrip = r, now-r.Echo
	if len(p.history) == 0 {
		p.trip = floor{} // that of the handshake was a guess
	}
	p.trip.add(now, p.lastTrip)
	p.delay.add(now, r.Delay)
	// A batch may have waited in its lane, so without a ping the delay is only a bound.
	if queue := min(r.Delay-p.delay.value(), p.lastTrip-p.trip.value()); r.Pinged || queue < p.queue {
		p.queue = queue
	}
	p.history = append(p.history, reading{r, p.queue})
	for len(p.history) > 2 && r.At-p.history[1].At >= length {
		p.history = p.history[1:]
	}
	first := p.history[0]
	if r.At-first.At < length {
		return sample{}, false
	}
	s := sample{flow: float64(r.Received-first.Received) / (r.At - first.At).Seconds(), queue: p.queue}
	for _, h := range p.history[1:] {
		s.queue = min(s.queue, h.queue)
	}
	s.full = s.queue >= target/3
	s.busy = r.Echo > first.Echo && p.rested(span{first.Echo, r.Echo}) <= (r.Echo-first.Echo)/10
	return s, true
}

func (p *path) dry(target time.Duration) bool { return p.queue < target/3 }

func (p *path) draining(now stamp) bool { return now-p.emptyAt > drainEvery }

// recalibrate keeps the floor true. A longer route, or others' traffic that fills
// the queue whatever braid does, would otherwise make it yield for ever.
func (p *path) recalibrate(now stamp, target time.Duration, rate float64, overdrawn bool) {
	if p.queue < target/8 || now-p.emptyAt > drainEvery+drainLimit {
		p.emptyAt = now
	}
	switch {
	case p.queue < target*5/4 || overdrawn:
		p.longAt = never
	case p.longAt == never:
		p.longAt, p.longRate = now, rate
	case now-p.longAt > foreignAfter && rate < p.longRate/2:
		p.trip, p.delay, p.longAt = floor{}, floor{}, never
		p.trip.add(now, p.lastTrip)
	}
}

func (p *path) resting() bool { return len(p.rests) > 0 && p.rests[len(p.rests)-1].to == never }

func (p *path) rest(now stamp) {
	if !p.resting() {
		p.rests = append(p.rests, span{now, never})
	}
}

func (p *path) wake(now stamp) {
	if p.resting() {
		p.rests[len(p.rests)-1].to = now
	}
}

// rested sums the rests within the span, and forgets those before it.
func (p *path) rested(within span) (total time.Duration) {
	for len(p.rests) > 0 && p.rests[0].to < within.from {
		p.rests = p.rests[1:]
	}
	for _, r := range p.rests {
		total += max(0, min(r.to, within.to)-max(r.from, within.from))
	}
	return total
}

// A floor is the least of recent values.
type floor struct {
	set           bool
	since         stamp
	recent, older time.Duration
}

func (f *floor) add(now stamp, value time.Duration) {
	switch {
	case !f.set:
		*f = floor{true, now, value, value}
	case now-f.since > floorMemory:
		*f = floor{true, now, value, f.recent}
	default:
		f.recent = min(f.recent, value)
	}
}

func (f *floor) value() time.Duration { return min(f.recent, f.older) }
