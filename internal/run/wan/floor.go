package wan

import "time"

// The queue is taken to be the delay above its floor. But a delay can also grow
// because the route did, or because others fill the queue whatever braid does,
// and yielding to that would starve the link. This file keeps the floor true.

const (
	// Floors are forgotten after one or two of these, since routes change and clocks drift.
	floorMemory = time.Minute

	// So a queue that has stood this long is emptied by a pause, to see the floor again.
	pauseEvery = 40 * time.Second
	// So is a short one, once yielding to it has cut the rate to this share.
	suspectShare = 0.85
	// A pause is this many times the queue, which empties one that as many links share.
	pauseFactor = 8
	// Sending lasts at least this many times as long as the pause before it.
	pauseSpacing = 50

	// A long delay that backing off has not cured in this time is not of braid's making.
	foreignAfter = 4 * time.Second
)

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

// A pause asks whether a delay is a queue of braid's: the link sends nothing for
// a moment, and then a ping. A queue will have shrunk, and a route will not.
type pause struct {
	until    stamp
	doubted  time.Duration // the delay in question, until that ping is reported
	next     stamp         // the earliest for another pause
	clearAt  stamp         // when the queue was last empty, or a pause ended
	bestRate float64       // since it was last empty
}

// An excess is a spell in which the queue has been over its target.
type excess struct {
	since stamp // 0 if there is none
	// As they were then. The target rises as the rate falls, and would come to meet any delay.
	rate   float64
	target time.Duration
}

// recalibrate raises the floor to a delay that proves not to be braid's queue.
// Overdrawn says that the link has more in flight than it should.
func (p *path) recalibrate(now stamp, target time.Duration, rate float64, overdrawn bool) {
	if p.survivesPause(now, target, rate) || p.survivesYielding(now, target, rate, overdrawn) {
		p.trip, p.delay, p.excess = floor{}, floor{}, excess{}
		p.trip.add(now, p.lastTrip)
		p.delay.add(now, p.latest.Delay)
	}
}

// survivesPause begins and ends pauses, and says whether one has just left the delay as it was.
func (p *path) survivesPause(now stamp, target time.Duration, rate float64) (survives bool) {
	a := &p.pause
	a.bestRate = max(a.bestRate, rate)
	// A route's delay is steady. One that is changing is a queue, and needs no pause to tell.
	steady := p.queue > target/2 && p.queue < target+hiccup && p.step.Abs() < p.queue/16 && p.jitter < p.queue/4
	costly := steady && rate < suspectShare*a.bestRate
	switch {
	case a.doubted > 0:
		if p.latest.Echo >= a.until {
			survives = p.latest.Pinged && (p.queue-a.doubted).Abs() < a.doubted/4
			a.doubted, a.clearAt = 0, now
		}
	case p.queue < target/8:
		a.clearAt, a.bestRate = now, rate
	case now >= a.next && (costly || now-a.clearAt > pauseEvery):
		length := pauseFactor * min(p.queue, hiccup)
		p.setResting(now, p.resting)
		a.doubted, a.until, a.next = p.queue, now+length, now+pauseSpacing*length
	}
	return survives
}

// survivesYielding says whether the delay has stayed long, though the rate has been halved.
func (p *path) survivesYielding(now stamp, target time.Duration, rate float64, overdrawn bool) bool {
	if p.excess.since == 0 {
		p.excess = excess{now, rate, target}
	}
	if p.queue <= p.excess.target || overdrawn {
		p.excess = excess{}
		return false
	}
	return now-p.excess.since > foreignAfter && rate < p.excess.rate/2
}
