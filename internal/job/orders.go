package job

import (
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// A site is one end of the driver's conversation.
type site struct {
	// barred and lastResort are what package permit says of it.
	barred, lastResort bool

	name piece.Site
	live bool
	// told is the connection on which the site has all orders so far, or 0.
	told      int
	orders    order.Orders    // not yet sent
	rank      piece.Rank      // as last sent
	allowance piece.Allowance // likewise
	ran       time.Duration   // likewise
	usage     order.Usage     // of its disks by this attempt, as last reported
	// shortage is its lack of disk space for this attempt, likewise.
	shortage order.Shortage
	// shunned says that the job has filled its disks once, so it is given no groups to reduce.
	shunned bool
	purges  int           // times that it has been told to delete the job's scratch
	toldAt  time.Duration // when it was last sent orders
}

// orderChanged tells sites of any change to their steps for a stage's groups.
func (d *Driver) orderChanged(st *stage) {
	slices.SortFunc(st.changed, func(a, b *group) int { return a.number - b.number })
	for _, g := range slices.Compact(st.changed) {
		if g.ordered == nil && g.route == nil && len(g.owes) == 0 && st.standing(g) == order.Open {
			continue
		}
		steps := d.steps(st, g)
		for i, s := range d.sites {
			var was order.Steps
			if g.ordered != nil {
				was = g.ordered[i]
			}
			if !was.AsksTheSame(steps[i]) {
				s.orders.Steps = append(s.orders.Steps, steps[i])
			}
		}
		g.ordered = steps
	}
	st.changed = st.changed[:0]
}

// steps is what each site has yet to do for a group.
func (d *Driver) steps(st *stage, g *group) []order.Steps {
	steps := slices.Repeat([]order.Steps{{Stage: st.spec.ID, Group: g.number, Seq: g.seq, Standing: st.standing(g)}}, len(d.sites))
	if st.reducing(g) {
		steps[g.reducer].Reduce = true
	}
	for _, h := range g.owes {
		s, to := &steps[h.from], d.sites[h.to].name
		if h.cover != 0 {
			s.Sends = append(s.Sends, order.Send{Cover: h.cover, To: to})
			continue
		}
		if h.packed {
			s.Pack, s.Bases, steps[h.to].Unpack = true, h.bases, true
		}
		// The part is named only to a site that has rivals to it.
		switch chosen, parts := g.copyAt(h.from, st.last), len(g.held[h.from].Parts); {
		case parts == 0, parts == 1 && chosen != nil:
			s.PartTo = append(s.PartTo, to)
		case chosen != nil:
			s.PartTo, s.Part = append(s.PartTo, to), &chosen.File.Hash
		}
	}
	return steps
}

// standing leaves a stage of few groups alone, whose files are not worth a message.
func (st *stage) standing(g *group) order.Standing {
	switch {
	case !g.reduced || st.layout.HasFewGroups():
		return order.Open
	case g.done && !st.layout.Again:
		return order.Spent
	}
	return order.Reduced
}

// tellAll adds to every site's orders.
func (d *Driver) tellAll(add func(*order.Orders)) {
	for _, s := range d.sites {
		add(&s.orders)
	}
}

// startOver has every site told everything again, which is how orders are taken back.
func (d *Driver) startOver() {
	for _, s := range d.sites {
		s.told = 0
	}
}

// send gives each site that can be reached its new orders, or all of them if it
// may have missed some.
func (d *Driver) send() {
	for i, s := range d.sites {
		o := s.orders
		s.orders = order.Orders{}
		connection := d.Atlas.connection(s.name)
		switch {
		case connection == 0:
			s.told = 0
			continue
		case len(d.stages) == 0 && d.recall == nil:
			continue
		case connection != s.told:
			o, s.told = d.allOrders(i), connection
		case o.Empty() && s.rank == d.rank && s.allowance == d.Allowance && s.ran == d.meter.shared && d.now < s.toldAt+order.RepeatEvery:
			continue
		}
		o.Attempt, o.Epoch, o.Rank, s.rank = d.Attempt, d.Epoch, d.rank, d.rank
		s.allowance, s.ran = d.Allowance, d.meter.shared
		o.Allowance, o.Ran = s.allowance, s.ran
		o.Purges, s.toldAt = s.purges, d.now
		d.out.Orders = append(d.out.Orders, Orders{s.name, o})
	}
}

// allOrders is everything that a site should know, for when it may know nothing.
func (d *Driver) allOrders(s int) order.Orders {
	o := order.Orders{Fresh: true, Recall: len(d.stages) == 0, Confirm: d.publishing.asked[s]}
	for _, id := range slices.SortedFunc(maps.Keys(d.observed), func(a, b piece.ID) int { return slices.Compare(a[:], b[:]) }) {
		o.Observed = append(o.Observed, order.Observation{Stage: id, Observed: d.observed[id]})
	}
	for _, st := range d.stages {
		if st.feed != nil {
			o.Feeds = append(o.Feeds, st.feed)
		}
		if st.layout != nil {
			o.Layouts = append(o.Layouts, st.layout)
		}
		if st.rested {
			o.Rest = append(o.Rest, st.spec.ID)
		}
		for _, g := range st.groups {
			if g.ordered != nil && (!g.ordered[s].Idle() || g.ordered[s].Standing != order.Open) {
				o.Steps = append(o.Steps, g.ordered[s])
			}
		}
	}
	return o
}
