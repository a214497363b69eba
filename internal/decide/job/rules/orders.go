package rules

import (
	"slices"

	"braid/internal/decide/order"
)

// This file tells sites what the job's state asks of them. No promise depends on it: an order
// that is lost, late or wrong leaves the reports true.

type outbox struct {
	unsent  []order.Orders // by site
	reorder []*Group       // whose steps may have changed
	// retractions counts the times that orders were taken back.
	retractions int
}

// Retractions changes whenever orders have been taken back. There is no message for that, so each
// site must then be given AllOrders.
func (j *Job) Retractions() int { return j.retractions }

// NewOrders returns, by site, the changes since it was last called.
func (j *Job) NewOrders() []order.Orders {
	slices.SortFunc(j.reorder, byNumber)
	for _, st := range j.stages {
		for i, g := range j.reorder {
			if g.stage == st && g.IsCurrent() && (i == 0 || g != j.reorder[i-1]) {
				j.orderSteps(g)
			}
		}
	}
	orders := j.unsent
	j.unsent, j.reorder = make([]order.Orders, len(j.sites)), j.reorder[:0]
	return orders
}

// AllOrders is everything that a site should know, as of the last call of NewOrders.
func (j *Job) AllOrders(site int) order.Orders {
	o := order.Orders{Fresh: true, Confirm: j.publishing.asked[site]}
	for _, st := range j.stages {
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
			if g.ordered != nil && !g.ordered[site].AsksTheSame(order.Steps{}) {
				o.Steps = append(o.Steps, g.ordered[site])
			}
		}
	}
	return o
}

func (j *Job) tellAll(add func(*order.Orders)) {
	for site := range j.unsent {
		add(&j.unsent[site])
	}
}

func (j *Job) orderSteps(g *Group) {
	if g.ordered == nil {
		if g.route.Reducer < 0 && len(g.route.Hops) == 0 && g.standing() == order.Open {
			return // as most groups of a large stage are, for most of the time
		}
		g.ordered = make([]order.Steps, len(j.sites))
	}
	for site, steps := range j.steps(g) {
		if !g.ordered[site].AsksTheSame(steps) {
			j.unsent[site].Steps = append(j.unsent[site].Steps, steps)
		}
		g.ordered[site] = steps
	}
}

// steps is what each site has yet to do for a group.
func (j *Job) steps(g *Group) []order.Steps {
	steps := slices.Repeat([]order.Steps{{Stage: g.stage.spec.ID, Group: g.number, Seq: g.route.Seq, Standing: g.standing()}}, len(j.sites))
	if g.route.Reducer >= 0 {
		steps[g.route.Reducer].Reduce = true
	}
	for site := range g.route.AlsoAt.All() {
		steps[site].Reduce = true
	}
	for _, h := range g.route.Hops {
		s, to := &steps[h.From], j.sites[h.To]
		if h.Cover != 0 {
			s.Sends = append(s.Sends, order.Send{Cover: h.Cover, To: to, Ask: h.Ask})
			if h.Ask {
				steps[h.To].Askers = append(steps[h.To].Askers, order.Asker{Cover: h.Cover, From: j.sites[h.From]})
			}
			continue
		}
		if h.Packed {
			s.Pack, s.Bases, steps[h.To].Unpack = true, h.Bases, true
			for via := range h.Via.All() {
				s.Via, steps[via].PassTo = j.sites[via], to
			}
		}
		// The part is named only to a site that has rivals to it.
		switch chosen, parts := g.copyAt(h.From), len(g.held[h.From].Parts); {
		case parts == 0, parts == 1 && chosen != nil:
			s.PartTo = append(s.PartTo, to)
		case chosen != nil:
			s.PartTo, s.Part = append(s.PartTo, to), &chosen.File.Hash
		}
	}
	return steps
}

// standing leaves a stage of few groups alone, whose files are not worth a message.
func (g *Group) standing() order.Standing {
	switch layout := g.stage.layout; {
	case !g.reduced || layout.HasFewGroups():
		return order.Open
	case g.done && !layout.Again:
		return order.Spent
	}
	return order.Reduced
}
