// Package gauge turns what carriers measure into what a placement can count on.
//
// A measured rate is only what a link gave a moment ago. If the link flaps, that
// will be wrong again before a plan is carried out. If it shares an uplink, that
// is only its present share. A Gauge watches all links' readings, and tells both
// from an ordinary change of rate, which it passes on at once.
//
// It is pure. Give it each site's readings as they come; time must not run back.
package gauge

import (
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// A Gauge knows the links of any number of sites. Its zero value knows of none.
type Gauge struct {
	links     map[[2]piece.Site]*link
	outs, ins map[piece.Site]*uplink
	lookAt    time.Duration
}

type link struct {
	order.Link // as last read
	out, in    *uplink
	// ceiling is the rate that it would have if other links left it room.
	ceiling   int64
	ceilingAt time.Duration
	swings    swings
	cuts      cuts
}

// Read takes the present readings of a site's outgoing links.
func (g *Gauge) Read(now time.Duration, from piece.Site, readings map[piece.Site]order.Link) {
	if now >= g.lookAt { // at what has held until now
		g.lookAt = now + lookEvery
		for _, uplinks := range [...]map[piece.Site]*uplink{g.outs, g.ins} {
			for _, u := range uplinks {
				u.look(now)
			}
		}
	}
	for to, reading := range readings {
		l := g.link(from, to)
		l.cuts.read(now, reading.Down)
		if reading.Rate == 0 { // a new lead has measured nothing yet
			reading.Rate = l.Rate
		}
		l.Link = reading
	}
	for _, l := range g.links {
		squeezed := now-l.ceilingAt < memory && (l.out.squeezes(now, l) || l.in.squeezes(now, l))
		if l.Rate >= l.ceiling || !squeezed {
			l.ceiling, l.ceilingAt = l.Rate, now
		}
		l.swings.read(now, float64(l.ceiling))
	}
}

// Lose says that a site's readings have stopped. Its rates are kept.
func (g *Gauge) Lose(site piece.Site) {
	for ends, l := range g.links {
		if ends[0] == site {
			l.Flow, l.Full = 0, false
		}
	}
}

func (g *Gauge) link(from, to piece.Site) *link {
	if g.links == nil {
		g.links, g.outs, g.ins = map[[2]piece.Site]*link{}, map[piece.Site]*uplink{}, map[piece.Site]*uplink{}
	}
	l := g.links[[2]piece.Site{from, to}]
	if l == nil {
		l = &link{}
		g.links[[2]piece.Site{from, to}], l.out, l.in = l, join(g.outs, from, l), join(g.ins, to, l)
	}
	return l
}

// Rate is the bytes a second to plan a link's work with, or 0 if it has never
// been measured. It is shaky if it has lately been cut again and again.
func (g *Gauge) Rate(now time.Duration, from, to piece.Site) (rate float64, shaky bool) {
	l := g.links[[2]piece.Site{from, to}]
	if l == nil {
		return 0, false
	}
	return l.swings.steady(now), l.cuts.shaky(now)
}

// Uplink is the bytes a second that all a site's links share, or 0 where they
// have not shown that they share anything.
func (g *Gauge) Uplink(now time.Duration, site piece.Site) (out, in float64) {
	return float64(g.outs[site].limit(now)), float64(g.ins[site].limit(now))
}
