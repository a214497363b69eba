// Package gauge turns what carriers measure into what a placement can count on.
//
// A measured rate is only what a link gave a moment ago. If the link flaps, that
// will be wrong again before a plan is carried out. A Gauge watches each link's
// readings, and tells a flap from an ordinary change of rate, which it passes on at once.
//
// It is pure. Give it each site's readings as they come; time must not run back.
package gauge

import (
	"cmp"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A Gauge knows the links of any number of sites, by sender and receiver.
type Gauge map[[2]piece.Site]link

type link struct {
	swings swings
	cuts   cuts
}

// Read takes the present readings of a site's outgoing links.
func (g Gauge) Read(now time.Duration, from piece.Site, readings map[piece.Site]order.Link) {
	for to, reading := range readings {
		l := g[[2]piece.Site{from, to}]
		l.cuts.read(now, reading.Down)
		l.swings.read(now, cmp.Or(float64(reading.Rate), l.swings.rate)) // a new lead has measured nothing yet
		g[[2]piece.Site{from, to}] = l
	}
}

// Rate is the bytes a second to plan a link's work with, or 0 if it has never
// been measured. It is shaky if it has lately been cut again and again.
func (g Gauge) Rate(now time.Duration, from, to piece.Site) (rate float64, shaky bool) {
	l := g[[2]piece.Site{from, to}]
	return l.swings.steady(now), l.cuts.shaky(now)
}
