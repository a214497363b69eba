package sim

import (
	"math"
	"slices"
)

// reshare gives each busy link its pace, after one has started, stopped or changed.
func (w *world) reshare(changed *link) {
	if !slices.ContainsFunc(w.sites, func(s *site) bool { return s.uplink > 0 }) {
		changed.setPace(changed.rate)
		return
	}
	var busy []*link
	w.eachLink(func(l *link) {
		if l.serving != nil {
			busy = append(busy, l)
		}
	})
	for i, share := range w.shares(busy) {
		if l := busy[i]; l == changed || l.pace != share {
			l.setPace(share)
		}
		if share < busy[i].rate {
			w.reach("links shared an uplink")
		}
	}
}

// probed is what a link gets while all links are being probed.
func (l *link) probed() float64 {
	if l.from.uplink+l.to.uplink == 0 {
		return l.rate
	}
	var all []*link
	l.eachLink(func(other *link) { all = append(all, other) })
	return l.shares(all)[slices.Index(all, l)]
}

// shares are max-min fair: all links gain alike, and each stops at its own rate
// or when an uplink at either end is full.
func (w *world) shares(links []*link) []float64 {
	n := len(w.sites)
	shares, room := make([]float64, len(links)), make([]float64, 2*n) // out, then in
	for i := range room {
		if room[i] = w.sites[i%n].uplink; room[i] == 0 {
			room[i] = math.Inf(1)
		}
	}
	for range links {
		users := make([]float64, 2*n)
		for i, l := range links {
			if shares[i] == 0 {
				users[l.from.number]++
				users[n+l.to.number]++
			}
		}
		first, least := -1, math.Inf(1)
		for i, l := range links {
			out, in := l.from.number, n+l.to.number
			if share := min(l.rate, room[out]/users[out], room[in]/users[in]); shares[i] == 0 && share < least {
				first, least = i, share
			}
		}
		shares[first] = least
		room[links[first].from.number] -= least
		room[n+links[first].to.number] -= least
	}
	return shares
}
