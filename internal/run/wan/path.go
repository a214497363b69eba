package wan

import (
	"slices"
	"time"
)

const (
	maxJitter  = 20 * time.Millisecond
	maxHistory = 64
)

// A path turns one session's reports into measurements. It is pure.
type path struct {
	trip     floor // of round trips
	delay    floor // of one-way delays, which include the offset between two clocks
	lastTrip time.Duration
	queue    time.Duration // on the way out
	step     time.Duration // its last change
	jitter   time.Duration

	latest  report
	history []reading
	sent    mark   // so far
	marks   []mark // of what has not been reported yet
	resting bool

	pause  pause
	excess excess
}

// A mark is the sender's totals at one moment.
type mark struct {
	at     stamp
	bytes  int64
	rested time.Duration // with nothing to send, or in a pause
}

type reading struct {
	report
	heard stamp
	sent  mark // when the reported message left
	queue time.Duration
}

// A sample describes a stretch of arrivals.
type sample struct {
	flow    float64
	offered float64       // the rate at which the same stretch was sent
	queue   time.Duration // at its shortest
	busy    bool          // the sender always had more to send
}

func newPath(now stamp, roundTrip time.Duration) path {
	p := path{sent: mark{at: now}, resting: true, pause: pause{clearAt: now}}
	p.trip.add(now, roundTrip)
	return p
}

// hear takes a report, and says whether it is news.
func (p *path) hear(now stamp, r report) bool {
	if r.Echo > now || r.At <= p.latest.At {
		return false
	}
	// The count includes a guess at stranded bytes, and never falls. Were it to pass what
	// was sent, later bytes would seem not to arrive, and the link to have no room.
	r.Received = max(min(r.Received, p.sent.bytes), p.latest.Received)
	p.latest, p.lastTrip = r, now-r.Echo
	if len(p.history) == 0 {
		p.trip = floor{} // that of the handshake was a guess
	}
	p.trip.add(now, p.lastTrip)
	p.delay.add(now, r.Delay)
	// A batch may have waited in its lane, so without a ping the delay is only a bound.
	if queue := min(r.Delay-p.delay.value(), p.lastTrip-p.trip.value()); r.Pinged || queue < p.queue {
		p.move(queue)
	}
	p.history = append(p.history[max(0, len(p.history)-maxHistory):], reading{r, now, p.markAt(r.Echo), p.queue})
	return true
}

// move sets the queue. A real queue changes smoothly, so a zigzag counts as jitter.
func (p *path) move(queue time.Duration) {
	step, zigzag := queue-p.queue, time.Duration(0)
	if (step < 0) != (p.step < 0) {
		zigzag = min(step.Abs(), p.step.Abs(), maxJitter)
	}
	p.queue, p.step = queue, step
	p.jitter += (zigzag - p.jitter) / 8
}

// sample describes the latest stretch that is at least so long. That must hold
// by both clocks, or reports that were held up together would mislead.
func (p *path) sample(length time.Duration) (s sample, ok bool) {
	last := p.history[len(p.history)-1]
	s.queue = last.queue
	for i, first := range slices.Backward(p.history) {
		// One reading alone may be a hiccup.
		if i > len(p.history)-3 || last.At-first.At < length || last.heard-first.heard < length {
			s.queue = min(s.queue, first.queue)
			continue
		}
		s.flow = float64(last.Received-first.Received) / (last.At - first.At).Seconds()
		if from, to := first.sent, last.sent; to.at > from.at {
			s.offered = float64(to.bytes-from.bytes) / (to.at - from.at).Seconds()
			s.busy = to.rested-from.rested <= (to.at-from.at)/10
		}
		return s, true
	}
	return sample{}, false
}

// setResting says whether the sender has nothing to send, from now on.
func (p *path) setResting(now stamp, resting bool) {
	if p.resting {
		p.sent.rested += now - p.sent.at
	} else {
		p.sent.rested += max(0, min(now, p.pause.until)-p.sent.at)
	}
	p.sent.at, p.resting = now, resting
}

// note records a message that leaves now.
func (p *path) note(now stamp, weight int) {
	p.setResting(now, p.resting)
	p.sent.bytes += int64(weight)
	p.marks = append(p.marks, p.sent)
}

// markAt forgets the marks before the one that it returns.
func (p *path) markAt(at stamp) mark {
	for len(p.marks) > 1 && p.marks[1].at <= at {
		p.marks = p.marks[1:]
	}
	if len(p.marks) == 0 {
		return p.sent
	}
	return p.marks[0]
}
