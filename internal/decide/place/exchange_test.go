package place

import (
	"cmp"
	"slices"
	"time"
)

// An exchange plays a problem out as a driver would: it solves once a second,
// and commits groups just ahead of the links. Links send one piece at a time,
// and relays store a piece before they pass it on.
type exchange struct {
	Problem
	horizon time.Duration
	// each is called every second, before solving, and may change the links.
	each   func(second int)
	queues [][][]*parcel // by link
	sent   int
}

type parcel struct {
	*trip
	size, left float64
}

type trip struct {
	Route
	number, awaited int
	out             float64
}

// run returns the seconds until the last copy has arrived.
func (e *exchange) run() float64 {
	const tick = 0.05
	e.Without.Merging = true
	for range e.Sites {
		e.queues = append(e.queues, make([][]*parcel, len(e.Sites)))
	}
	for step := 0; ; step++ {
		if step%20 == 0 {
			if e.each != nil {
				e.each(step / 20)
			}
			e.commit()
		}
		if !e.carry(tick) && len(e.Groups) == 0 {
			return float64(step) * tick
		}
	}
}

func (e *exchange) commit() {
	placement := Solve(e.Problem)
	keep(e.Problem, placement)
	gate := NewGate(e.Problem, e.horizon, func(from, to int) int64 { return placement.Load[from][to] })
	for _, g := range placement.Order {
		if gate.Admit(e.Groups[g], placement.Routes[g]) {
			e.start(placement.Routes[g], &e.Groups[g])
		}
	}
	e.Groups = slices.DeleteFunc(e.Groups, func(g Group) bool { return g.Held == nil })
}

func (e *exchange) eachHop(route Route, g Group, visit func(link *Link, bytes int64)) {
	for s, bytes := range g.Held {
		for at := s; bytes > 0 && at != route.Reducer; at = route.Next[at] {
			visit(&e.Links[at][route.Next[at]], bytes)
		}
	}
	visit(&e.Links[route.Reducer][route.Copy], g.Out)
}

func (e *exchange) start(route Route, g *Group) {
	e.eachHop(route, *g, func(link *Link, bytes int64) { link.Backlog += bytes })
	e.sent++
	t := &trip{Route: route, number: e.sent, awaited: len(g.Held), out: float64(g.Out)}
	for s, bytes := range g.Held {
		e.arrive(s, &parcel{trip: t, size: float64(bytes)})
	}
	g.Held = nil
}

func (e *exchange) arrive(site int, p *parcel) {
	to := p.Next[site]
	if p.awaited == 0 {
		return // it was the copy
	}
	if site == p.Reducer {
		if p.awaited--; p.awaited > 0 {
			return
		}
		to, p.size = p.Copy, p.out
	}
	p.left = p.size
	e.queues[site][to] = append(e.queues[site][to], p)
	slices.SortStableFunc(e.queues[site][to], func(a, b *parcel) int { return cmp.Compare(a.number, b.number) })
}

func (e *exchange) carry(seconds float64) (busy bool) {
	for from := range e.queues {
		for to := range e.queues {
			link, queue := &e.Links[from][to], &e.queues[from][to]
			for room := float64(int64(link.Rate * seconds)); room > 0 && len(*queue) > 0; busy = true {
				p := (*queue)[0]
				bytes := min(room, p.left)
				room, p.left, link.Backlog = room-bytes, p.left-bytes, link.Backlog-int64(bytes)
				if p.left == 0 {
					*queue = (*queue)[1:]
					e.arrive(to, p)
				}
			}
		}
	}
	return busy
}
