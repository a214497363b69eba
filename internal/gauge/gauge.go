// Package gauge turns what carriers measure into what a placement can count on.
//
// A measured rate is only what a link gave a moment ago. If the link flaps, that
// will be wrong again before a plan is carried out. A Gauge watches each link's
// readings, and tells a flap from an ordinary change of rate, which it passes on at once.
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
	links map[[2]piece.Site]*link
}

type link struct {
	rate   int64 // as last read
	swings swings
	cuts   cuts
}

// Read takes the present readings of a site's outgoing links.
func (g *Gauge) Read(now time.Duration, from piece.Site, readings map[piece.Site]order.Link) {
	for to, reading := range readings {
		l := g.link(from, to)
		l.cuts.read(now, reading.Down)
		if reading.Rate != 0 { // or else a new lead has measured nothing yet
			l.rate = reading.Rate
		}
		l.swings.read(now, float64(l.rate))
	}
}

func (g *Gauge) link(from, to piece.Site) *link {
	if g.links == nil {
		g.links = map[[2]piece.Site]*link{}
	}
	ends := [2]piece.Site{from, to}
	if g.links[ends] == nil {
		g.links[ends] = &link{}
	}
	return g.links[ends]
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
