package sim

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A link carries one parcel at a time, at its whole rate or its share of an uplink.
// A better rank, or a user whose turn it is, overtakes in mid-transfer, and a transfer that is offered again resumes.
type link struct {
	*world
	from, to *site
	rate     float64 // bytes a second
	rtt      time.Duration
	cut      int // faults

	queue   []*run
	sent    map[piece.Hash]float64 // of unfinished parcels
	serving *run
	users   fair.Meter
	since   time.Duration
	pace    float64 // from then on
	turn    int     // cancels the timers of earlier turns
	carried float64
	busy    time.Duration

	seen    order.Link // by its carrier
	watched bool

	wasOpen  bool
	wasRate  float64
	closedAt time.Duration
}

func newLink(w *world, from, to *site, rate float64, rtt time.Duration) *link {
	l := &link{world: w, from: from, to: to, rate: 1, rtt: rtt, wasOpen: true, sent: map[piece.Hash]float64{}}
	l.setRate(rate)
	return l
}

// setRate takes 0 for a cut, as a scenario does.
func (l *link) setRate(rate float64) {
	if rate == 0 {
		l.cut = 1
	} else {
		l.cut, l.rate = 0, min(rate, cmp.Or(l.hardware.Gateway*goodput, rate))
	}
}

// open needs both directions, since TCP does.
func (l *link) open() bool {
	return l.cut+l.to.links[l.from.number].cut+l.from.dark+l.to.dark == 0 && l.from.awake() && l.to.awake()
}

func (l *link) changed() {
	l.serve()
	if open := l.open(); open != l.wasOpen || l.rate != l.wasRate {
		if l.wasOpen && !open {
			l.closedAt = l.now
			l.after(linkDownTime, l.remeasure)
		}
		l.wasOpen, l.wasRate = open, l.rate
		l.remeasure()
	}
}

// remeasure has the link's carrier learn its state, a little late and a little wrong.
func (l *link) remeasure() {
	l.after(l.between(beat, time.Second), func() {
		l.seen.Rate, l.seen.RTT = int64(l.probed()*(0.97+0.06*l.rng.Float64())), l.rtt
		l.seen.Down = !l.open() && l.now-l.closedAt >= linkDownTime
		l.show()
	})
}

// watch has the carrier measure the link's traffic, for as long as there is some.
func (l *link) watch() {
	const every = 2 * beat
	carried, busy := l.carried, l.busy
	l.watched = true
	l.after(every, func() {
		l.book()
		seen := l.seen
		seen.Flow = int64((l.carried - carried) / every.Seconds())
		if seen.Begun = 0; l.serving != nil {
			seen.Begun = int64(l.sent[l.serving.Product.File.Hash])
		}
		if full := l.busy-busy > every*9/10; full {
			seen.Rate = seen.Flow
		}
		if seen.Differs(l.seen, 0.06) {
			l.seen = seen
			l.show()
		}
		if l.watched = false; l.carried > carried || l.serving != nil {
			l.watch()
		}
	})
}

func (l *link) show() {
	seen := l.seen
	for _, n := range l.from.nodes {
		if p := n.process; p != nil && p.shift != nil && p.shift.carries[l.to.name] > 0 {
			p.after(0, func() { p.measured(l.to.name, seen) })
		}
	}
}

func (l *link) enqueue(r *run) {
	hasIt := func(n *node) bool { return n.inTouch() && n.verify(r.Product.File.Hash) }
	if r.Again && l.open() && slices.ContainsFunc(l.to.nodes, hasIt) {
		l.witness.found(r, l.to)
		l.deliver(r, l.receiver(r.Product.File))
		return
	}
	queued := float64(r.Product.File.Size)
	for _, earlier := range l.queue {
		if earlier.Owner == r.Owner {
			earlier.Rank, queued = r.Rank, queued+float64(earlier.Product.File.Size)
		}
	}
	r.urgent, r.brief = r.Product.Label.Kind == lead.Verdict || queued <= urgentBytes, queued <= l.rate*briefUse.Seconds()
	l.queue = append(l.queue, r)
	l.serve()
}

// book counts what has been sent.
func (l *link) book() {
	if r := l.serving; r != nil {
		bytes := (l.now - l.since).Seconds() * l.pace
		l.sent[r.Product.File.Hash] += bytes
		l.carried += bytes
		l.users.Charge(r.Rank.User, int64(bytes))
		l.busy += l.now - l.since
	}
	l.since = l.now
}

// serve gives the link to the best parcel.
func (l *link) serve() {
	l.book()
	l.queue = slices.DeleteFunc(l.queue, func(r *run) bool {
		if r.dead && !r.over {
			l.witness.stranded(r)
		}
		return r.over || r.dead
	})
	l.serving = nil
	for _, r := range l.queue {
		if best := l.serving; r.inTouch() && (best == nil || l.compare(r, best) < 0) {
			l.serving = r
		}
	}
	if l.turn++; l.serving != nil && !l.open() {
		l.serving = nil
	}
	if l.reshare(l); l.serving != nil && !l.watched {
		l.watch()
	}
}

// compare is negative if a's parcel goes before b's.
func (l *link) compare(a, b *run) int {
	ofOneUser := cmp.Or(cmp.Compare(b.urgency(), a.urgency()), a.Rank.OnLink(a.brief).Compare(b.Rank.OnLink(b.brief)), cmp.Compare(a.Seq, b.Seq))
	if a.Rank.Priority == b.Rank.Priority && a.Rank.User == b.Rank.User { // spares a long queue two look-ups for each parcel
		return ofOneUser
	}
	return cmp.Or(cmp.Compare(b.Rank.Priority, a.Rank.Priority), cmp.Compare(l.users.Position(a.Rank.User), l.users.Position(b.Rank.User)), ofOneUser)
}

// As in package wan, a verdict goes before its user's other parcels, and so do those of a job with at most urgentBytes queued.
const briefUse, urgentBytes = 250 * time.Millisecond, 4 << 10

func (r *run) urgency() int {
	if r.urgent {
		return 1
	}
	return 0
}

// setPace times the rest of the parcel that is being sent.
func (l *link) setPace(pace float64) {
	l.book()
	if l.pace = pace; l.serving == nil {
		return
	}
	l.turn++
	r, turn := l.serving, l.turn
	l.after(seconds(max(0, float64(r.Product.File.Size)-l.sent[r.Product.File.Hash])/pace), func() {
		if turn == l.turn {
			l.queue = slices.DeleteFunc(l.queue, func(other *run) bool { return other == r })
			l.serve()
			delete(l.sent, r.Product.File.Hash)
			l.deliver(r, l.receiver(r.Product.File))
		}
	})
}

// receiver is the far gateway: the first with room, or else the last in touch.
func (l *link) receiver(file piece.File) (to *node) {
	for i := range l.to.nodes {
		if n := l.to.nodes[(i+l.from.number)%len(l.to.nodes)]; n.inTouch() {
			if to = n; n.hasRoom(file) {
				break
			}
		}
	}
	return to
}

func (l *link) deliver(r *run, to *node) {
	l.after(l.rtt/2, func() {
		fault := lead.Lost
		if to.running() && !to.hasRoom(r.Product.File) {
			to.process.news.Refused = append(to.process.news.Refused, r.Owner)
			to.process.tell()
		} else if to.running() {
			product := *r.Product
			to.hold(r.Owner, product.File, r.Durable)
			to.process.announce(product)
			fault = lead.None
			l.witness.delivered(r, to)
		}
		r.process.after(l.rtt/2, func() { r.finish(fault) })
	})
}
