package wan

import (
	"math"
	"time"
)

const (
	firstRate = 100_000 // bytes a second; with the ramp's gain, a little over twice the slowest link
	leastRate = 16_000
	firstTrip = 400 * time.Millisecond // until one has been timed

	// The queue to keep: enough to ride out a late wake-up, and most of a packet. It
	// does not depend on the round trip, or far sites would crowd near ones out of
	// an uplink that they share.
	targetDelay = 4 * time.Millisecond
	targetBytes = 1000

	rampGain      = 2.5                   // each round trip, while the rate is unknown
	leastRampStep = 60 * time.Millisecond // or a near link would overshoot before a sample is in
	hiccup        = 16 * time.Millisecond
	leastDip      = 150 * time.Millisecond
	// A shaper lets a burst through at once, so a sample of a few milliseconds can show twice a link's rate. That does for
	// pacing, which soon corrects it. Jobs are told only a rate that the link has kept up for this long (journal/bugs/M7451.md).
	leastProof = 100 * time.Millisecond
	// When the queue runs dry, the pace goes this much over the rate, and twice as
	// much with each further round trip.
	firstStep = 0.05
	// A probe of a link that has not been measured for staleAfter begins at staleShare of its rate (journal/warm-night.md).
	staleAfter, staleShare = 25 * time.Second, 1.0 / 8

	segment    = 1448 // what a packet usually holds
	framing    = 30   // TLS, and what weights leave out
	leastBatch = 2*segment - framing
	burst      = 4 * segment // lets a small parcel go at once

	leastLanes = 6
	maxLanes   = 48
	laneBytes  = 3 << 19 // in flight; half of what the kernel's default limit allows
)

// A pacer decides when a link may send, and learns its rate. It is pure.
//
// While a queue stands at the link's narrowest point, bytes arrive at exactly the
// link's rate. The pacer sends at that rate, a little more or less to steer the
// queue to its target. While there is no queue, it sends faster and faster.
type pacer struct {
	limit float64 // the operator's cap, or 0
	least float64 // the pace that is owed to one of several carriers, or 0
	path  path

	rate       float64 // the best guess, even while it is not known
	known      bool
	sustained  float64 // the best flow over a stretch of leastProof
	measuredAt stamp
	pace       float64
	dryFor     time.Duration // spent sending without meeting a queue
	plateau    float64       // the best flow since the queue ran dry
	flatFor    time.Duration // spent sending without bettering it
	last       sample

	probeWanted bool
	probeFrom   stamp
	enough      float64 // the flow at which a probe may stop
	sufficed    bool    // one did, so rate is worth telling though it is not known
	regaining   bool    // the probe began below the rate, and its pace has yet to reach that

	credit   float64 // bytes that may go now
	creditAt stamp
	pingedAt stamp
	spentAt  stamp // when the last batch left
	earlier  int64 // delivered in earlier sessions
}

func newPacer() *pacer { return &pacer{rate: firstRate, pace: firstRate} }

// restart begins a session, whose receiver has a clock of its own.
func (p *pacer) restart(now stamp, roundTrip time.Duration) {
	p.earlier += p.path.latest.Received
	p.path = newPath(now, roundTrip)
	p.dryFor, p.plateau, p.last, p.pingedAt = 0, 0, sample{}, now-idlePing
	p.pace, p.probeFrom = p.rate*p.gain(), now
}

func (p *pacer) seed(now stamp, rate float64, age time.Duration) {
	if rate > 0 && (!p.known || now-age > p.measuredAt) {
		p.rate, p.pace, p.known, p.measuredAt = rate, rate, true, now-age
		p.sustained = max(p.sustained, rate)
	}
}

func (p *pacer) probe(now stamp, enough float64) {
	if p.enough = enough; !p.probing(now) {
		p.probeWanted, p.probeFrom = true, now
		p.dryFor = max(p.dryFor, 2*p.lag())
		// Parcels start at firstRate because they are usually few. Filler is endless, and a site probes all its
		// links at once. Behind one slow uplink, their first round trip alone would hold up every message for seconds.
		if !p.known && p.rate == firstRate {
			p.rate, p.pace = leastRate, leastRate
		} else if p.known && now-p.measuredAt > staleAfter && float64(p.inFlight()) < staleShare*float64(p.window()) {
			// It may have fallen meanwhile. One window at the old rate would then hold up the ledger and all orders for seconds.
			p.pace, p.regaining = max(leastRate, staleShare*p.rate), true
		}
	}
}

// probing gives up when even the fastest link would have been filled.
func (p *pacer) probing(now stamp) bool {
	return p.probeWanted && now-p.probeFrom < 3*time.Second+16*p.roundTrip()
}

func (p *pacer) hear(now stamp, r report) {
	elapsed := min(r.At-p.path.latest.At, 3*p.tick())
	if !p.path.hear(now, r) {
		return
	}
	s, ok := p.path.sample(p.sampleLength())
	if !ok {
		return
	}
	p.sustain(s)
	// A dip is believed only once it has lasted a round trip.
	if long, ok := p.path.sample(max(p.lag(), leastDip)); ok && p.known && s.flow < 0.85*p.rate {
		s.flow = max(s.flow, min(long.flow, p.rate))
	}
	p.last = s
	p.learn(now, s, elapsed)
	p.path.recalibrate(now, p.target(), p.rate, p.inFlight() > p.window())
	// Rising smoothly overshoots about half as far as rising in steps.
	smooth := p.pace * math.Pow(rampGain, float64(elapsed)/float64(max(p.roundTrip(), leastRampStep)))
	if p.regaining = p.regaining && p.probing(now) && smooth < p.rate; !p.regaining {
		smooth = max(smooth, p.rate)
	}
	p.pace = max(leastRate, min(p.rate*p.gain(), smooth))
}

// sustain takes the latest sample, which stands in for a longer one where reports come so fast that the history has none.
func (p *pacer) sustain(s sample) {
	if long, ok := p.path.sample(max(leastProof, p.sampleLength())); ok {
		p.sustained = max(p.sustained, long.flow)
	} else if len(p.path.history) > maxHistory {
		p.sustained = max(p.sustained, s.flow)
	}
}

func (p *pacer) sampleLength() time.Duration { return max(p.roundTrip()/3, p.tick()*3/2, 3*p.target()) }

// provenRate is as much of the rate as the link has kept up.
func (p *pacer) provenRate() float64 { return min(p.rate, max(p.sustained, leastRate)) }

func (p *pacer) learn(now stamp, s sample, elapsed time.Duration) {
	weight := min(1, float64(elapsed)/float64(p.lag()))
	// Bytes that arrive faster than they left were only held up somewhere.
	proven := min(s.flow, s.offered)
	// With gaps in the sending, a queue is taken for ours only if it holds many of our bytes.
	ours := s.busy || s.queue > 2*p.target() && s.flow*s.queue.Seconds() > 4*burst
	switch {
	case s.queue >= max(p.shallow(), p.target()):
		p.dryFor, p.plateau = 0, 0
	case s.queue >= p.shallow():
		p.dryFor, p.plateau = max(0, p.dryFor-2*elapsed), 0
	case s.busy:
		p.dryFor = min(p.dryFor+elapsed, 5*p.lag())
		p.flatFor += elapsed
	}
	if proven > 1.15*p.plateau {
		p.plateau, p.flatFor = proven, 0
	}
	switch {
	case s.queue >= p.shallow() && ours:
		if !p.known || now-p.measuredAt > 2*p.lag() || s.flow < 0.7*p.rate {
			weight = 1
		}
		p.measure(now, min(s.flow, max(s.offered, 1.5*p.rate)), weight)
	case s.busy && p.flatFor > max(time.Second, 5*p.lag()):
		// Something without a queue holds the flow back: a cap, a policer, a processor.
		p.measure(now, s.flow, weight/2)
	default:
		p.rate = max(p.rate, proven)
	}
	if p.probeWanted && min(proven, p.sustained) >= p.enough {
		p.probeWanted, p.sufficed = false, true
	}
}

func (p *pacer) measure(now stamp, flow, weight float64) {
	p.rate = max(leastRate, p.rate+(flow-p.rate)*weight)
	p.known, p.measuredAt = true, now
	p.probeWanted = p.probeWanted && p.provenRate() < 0.9*p.rate
}

// gain is the pace as a multiple of the rate.
func (p *pacer) gain() float64 {
	switch {
	case p.path.queue >= p.shallow():
	case !p.known:
		return rampGain * 1.25
	default:
		return 1 + min(1, firstStep*math.Exp2(float64(p.dryFor)/float64(p.lag())))
	}
	// Closing the gap over twice the time that it takes to see the effect keeps it from swinging.
	return max(0.5, 1+float64(p.target()-p.path.queue)/float64(2*p.lag()))
}

// target is the queue to keep. It rises above the noise of a busy machine, which
// would otherwise pass for a queue.
func (p *pacer) target() time.Duration {
	return targetDelay + max(timeFor(targetBytes, p.rate), 3*p.path.jitter)
}

// shallow is the queue below which the link may have room. It takes more to end
// a probe or the first ramp, since a hiccup that ended it would leave the rate far too low.
func (p *pacer) shallow() time.Duration {
	switch {
	case !p.known:
		return max(2*p.target(), hiccup)
	case p.probeWanted:
		return p.target() * 3 / 4
	}
	return p.target() / 2
}

func (p *pacer) roundTrip() time.Duration {
	if p.path.trip.value() == 0 {
		return firstTrip
	}
	return p.path.trip.value()
}

// tick is the time between pings. On a slow link it stretches to keep their cost near 1%.
func (p *pacer) tick() time.Duration {
	tick := max(10*time.Millisecond, p.roundTrip()/6)
	if p.known {
		tick = max(tick, timeFor(16_000, p.rate))
	}
	return min(tick, 150*time.Millisecond)
}

// echoTime is the round trip without this link's own queue, but with that of the way back.
func (p *pacer) echoTime() time.Duration { return max(p.roundTrip(), p.path.lastTrip-p.path.queue) }

// lag is how long a change of pace takes to show.
func (p *pacer) lag() time.Duration {
	return min(p.echoTime(), 2*p.roundTrip()) + p.target() + p.tick()*3/2
}

func (p *pacer) speed() float64 {
	if p.limit > 0 {
		return min(max(p.pace, p.least), p.limit)
	}
	return max(p.pace, p.least)
}

// batchWeight is 5 ms of sending, in whole packets. Two share their framing and
// their acknowledgement, but on the slowest links others would wait too long behind them.
func (p *pacer) batchWeight() int {
	if timeFor(leastBatch, p.speed()) > 10*time.Millisecond {
		return segment - framing
	}
	return min(maxBatch, max(leastBatch, int(p.speed()/200)/segment*segment-framing))
}

func (p *pacer) lanes() int {
	return min(maxLanes, leastLanes+int(p.speed()*p.roundTrip().Seconds())/laneBytes)
}

// window bounds the bytes in flight, for when the link slows or reports stop.
func (p *pacer) window() int64 {
	trip := p.echoTime() + p.target() + 2*p.tick()
	return int64(1.25*p.speed()*trip.Seconds()) + 2*burst
}

func (p *pacer) inFlight() int64 { return p.path.sent.bytes - p.path.latest.Received }

// wait is how long the next batch must wait, unless a report comes first.
func (p *pacer) wait(now stamp) time.Duration {
	wait := p.waitForCredit(now)
	if p.inFlight() >= p.window() || p.inFlight()+p.path.latest.Waiting >= maxUnapplied {
		return p.tick()
	}
	return wait
}

// waitForCredit is how long the pace alone would have the next batch wait.
func (p *pacer) waitForCredit(now stamp) time.Duration {
	if until := p.path.pause.until; now < until {
		p.credit, p.creditAt = min(p.credit, 0), until
		return until - now
	}
	const lateness = 20 * time.Millisecond // that is made up for
	p.credit = min(p.credit+p.speed()*(now-p.creditAt).Seconds(), max(burst, p.speed()*lateness.Seconds()))
	p.creditAt = now
	if p.credit < 0 {
		return timeFor(-p.credit, p.speed()) + time.Microsecond
	}
	return 0
}

// spend counts a batch that leaves now.
func (p *pacer) spend(now stamp, weight int) {
	p.credit, p.spentAt = p.credit-float64(weight), now
	p.path.note(now, weight)
}

// spendAgain counts a copy of a batch. It adds nothing to what is in flight,
// since the first may never arrive.
func (p *pacer) spendAgain(weight int) { p.credit -= float64(weight) }

// restingPing is the time between pings while there is nothing to send. One follows the last batch, to
// report its arrival. More would say nothing new before that report is due, and would outweigh a small parcel.
func (p *pacer) restingPing() time.Duration {
	switch {
	case p.inFlight() == 0:
		return idlePing
	case p.pingedAt <= p.spentAt:
		return p.tick()
	}
	return min(p.echoTime()+p.tick(), idlePing)
}

// nextPing is an interval after the last one, or at the end of a pause.
func (p *pacer) nextPing(interval time.Duration) stamp {
	if until := p.path.pause.until; p.path.pause.doubted > 0 && p.pingedAt < until {
		return min(p.pingedAt+interval, until)
	}
	return p.pingedAt + interval
}

// ping counts one that leaves now.
func (p *pacer) ping(now stamp) ping {
	p.pingedAt = now
	p.path.note(now, 0)
	return ping{Sent: now, Next: p.tick()}
}

func (p *pacer) stats(now stamp) LinkStats {
	stats := LinkStats{RTT: p.path.trip.value(), Delivered: p.earlier + p.path.latest.Received}
	if p.known || p.sufficed {
		stats.Rate, stats.AtLeast, stats.Age = p.provenRate(), !p.known || p.provenRate() < p.rate/2, now-p.measuredAt
	}
	if p.inFlight() > 0 {
		stats.Flow, stats.Full = p.last.flow, p.last.busy && p.known && stats.Age < 2*p.lag()
	}
	return stats
}

func timeFor(bytes, rate float64) time.Duration {
	return time.Duration(bytes / rate * float64(time.Second))
}
