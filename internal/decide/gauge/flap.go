package gauge

import "time"

// These are all of the package's constants. They were chosen by hand, and then tried on flapping
// and on drifting links: see journal/flapping.md and journal/drift.md.
const (
	// swing is the least factor by which a rate must turn back to count as a flap.
	swing = 1.5
	// patience is the longest half of a flap. Slower changes are worth following.
	patience = 20 * time.Second
	// A link flaps after evenTurns turns, if its last two phases differ in length by at most
	// the factor uneven, and after anyTurns turns whatever their lengths.
	evenTurns, anyTurns, uneven = 3, 7, 3
	// newMean is the factor by which a flap's mean must change before plans are given the new one.
	newMean = 1.25
	// A flap is over once a phase has lasted overdue times as long as the last one that went the same way, and grace more.
	overdue, grace = 1.5, time.Second
)

// swings follows a rate until it has gone one way, back, and that way again in
// quick succession. From then on it answers with the mean, until the rate stays
// on one side for longer than it did before, or leaves the range in which it swung.
type swings struct {
	rate      float64
	at        time.Duration
	this      phase
	last      phase
	turns     int // in quick succession
	low, high float64
	mean      float64
	until     time.Duration
}

// A phase is the time from one turn to the next.
type phase struct {
	rising  bool
	extreme float64
	length  time.Duration
	bytes   float64 // that the link had room for
}

func (s *swings) read(now time.Duration, rate float64) {
	if s.rate == 0 {
		s.rate, s.at, s.this = rate, now, phase{rising: true, extreme: rate, length: patience + 1}
		return
	}
	s.this.length += now - s.at
	s.this.bytes += s.rate * (now - s.at).Seconds()
	s.rate, s.at = rate, now
	switch {
	case s.this.rising == (rate > s.this.extreme):
		s.this.extreme = rate
	case apart(rate, s.this.extreme, swing):
		s.turn(now)
	}
	if rate*swing < s.low || rate > s.high*swing {
		s.until = 0
	}
}

func (s *swings) turn(now time.Duration) {
	if s.this.length > patience {
		s.turns = 0
	}
	// A brief dip and a fall long after it are no flap, unless that too comes again.
	even := !apart(s.last.length.Seconds(), s.this.length.Seconds(), uneven)
	if s.turns++; s.turns >= evenTurns && even || s.turns >= anyTurns {
		mean := (s.last.bytes + s.this.bytes) / max(s.last.length+s.this.length, 1).Seconds()
		if now >= s.until || apart(mean, s.mean, newMean) {
			s.mean = mean
		}
		s.low, s.high = min(s.last.extreme, s.this.extreme), max(s.last.extreme, s.this.extreme)
		s.until = now + min(time.Duration(overdue*float64(s.last.length))+grace, patience)
	}
	s.last, s.this = s.this, phase{rising: !s.this.rising, extreme: s.rate}
}

func (s *swings) steady(now time.Duration) float64 {
	// A rise that ends below the mean is no part of the flap: a fall has overshot, and come to rest.
	if now < s.until && s.mean > 0 && s.this.rising == (s.rate > s.mean) {
		return s.mean
	}
	return s.rate
}

func apart(a, b, factor float64) bool { return max(a, b) > factor*min(a, b) }

// cuts watches a link go down and up. A mean would not do for that: while it is
// down, its work has to go another way.
type cuts struct {
	down, again bool
	until       time.Duration // when the last one is forgiven
}

func (c *cuts) read(now time.Duration, down bool) {
	switch {
	case down && !c.down:
		c.again = now < c.until
	case c.down && !down:
		c.until = now + patience
	}
	c.down = down
}

func (c *cuts) shaky(now time.Duration) bool { return c.again && (c.down || now < c.until) }
