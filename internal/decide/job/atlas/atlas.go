// Package atlas holds what the drivers at one site know of all sites and links. It is
// shared by all their jobs, and all of it is a hint: it may be stale, or wrong.
package atlas

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/gauge"
	"braid/internal/decide/order"
	"braid/internal/decide/permit"
)

// DarkAfter is how long a site may be out of touch before work moves away
// from it. It was chosen by hand, to be longer than a change of lead takes.
const DarkAfter = 4 * time.Second

// An Atlas is what the drivers at one site know of all sites and links.
type Atlas struct {
	// Rules say where data may go. They may be replaced at any time, and apply from the next decision.
	Rules permit.Rules

	sites       map[piece.Site]*atlasSite
	connections int
	gauge       gauge.Gauge
	typical     typicalRates
	// outnumbered is when this site last could not hear most others. Silence
	// from then is more likely its own than theirs.
	outnumbered time.Duration
}

type atlasSite struct {
	connection int           // 0 while there is none
	since      time.Duration // when the last one broke
	congested  bool
	// exitAt is when it last had a link that was up, as far as is known.
	exitAt  time.Duration
	heardOn int // the connection of its last bulletin
	order.Bulletin
}

// New returns an atlas that knows of no site.
func New() *Atlas {
	return &Atlas{sites: map[piece.Site]*atlasSite{}, gauge: gauge.Gauge{}, typical: typicalRates{}}
}

// Add names a site, which is not connected yet.
func (a *Atlas) Add(name piece.Site, now time.Duration) {
	if a.sites[name] == nil {
		a.sites[name] = &atlasSite{since: now}
	}
}

// Remove forgets a site that has left the cluster.
func (a *Atlas) Remove(name piece.Site) { delete(a.sites, name) }

// Connected says that there is a new connection to an added site's lead.
func (a *Atlas) Connected(name piece.Site) {
	a.connections++
	a.sites[name].connection = a.connections
}

// Disconnected says that the connection broke.
func (a *Atlas) Disconnected(name piece.Site, now time.Duration) {
	if s := a.sites[name]; s.connection != 0 {
		s.connection, s.since = 0, now
	}
}

// SetCongested says whether many orders are still waiting to leave for an added site.
func (a *Atlas) SetCongested(name piece.Site, congested bool) { a.sites[name].congested = congested }

// Congested reports what SetCongested last said of a connected site.
func (a *Atlas) Congested(name piece.Site) bool { return a.sites[name].congested }

// Heard takes a site's bulletin.
func (a *Atlas) Heard(name piece.Site, b order.Bulletin, now time.Duration) {
	s := a.sites[name]
	if s.hasExit() || s.heardOn != s.connection {
		s.exitAt = now
	}
	s.Bulletin, s.heardOn = b, s.connection
	a.gauge.Read(now, name, b.Links)
	a.typical.read(now, name, b.Links)
}

// UsualRate is the bytes a second of the middle link, or 0 if none has been measured.
// It is a power of two, so that a driver that takes over most likely finds the same.
func (a *Atlas) UsualRate() int64 {
	var known []int64
	for _, s := range a.sites {
		for _, link := range s.Links {
			if link.Rate > 0 {
				known = append(known, link.Rate)
			}
		}
	}
	if len(known) == 0 {
		return 0
	}
	slices.Sort(known)
	return 1 << (bits.Len64(uint64(known[len(known)/2])) - 1)
}

// HasSpareLinks reports whether most of the measured links have never been filled. A probe stops at the rate that would carry
// all of a site's pieces in a few seconds, so UsualRate is then only a lower bound.
func (a *Atlas) HasSpareLinks() bool {
	balance := 0
	for _, s := range a.sites {
		for _, link := range s.Links {
			if link.Rate > 0 && link.AtLeast {
				balance++
			} else if link.Rate > 0 {
				balance--
			}
		}
	}
	return balance > 0
}

// Rate is the bytes a second to plan a link's work with, as package gauge gives it.
func (a *Atlas) Rate(now time.Duration, from, to piece.Site) (rate float64, shaky bool) {
	return a.gauge.Rate(now, from, to)
}

// Sites lists the sites by name.
func (a *Atlas) Sites() []piece.Site { return slices.Sorted(maps.Keys(a.sites)) }

// Silent says for how long a site has been out of touch, or 0.
func (a *Atlas) Silent(name piece.Site, now time.Duration) time.Duration {
	switch s := a.sites[name]; {
	case s == nil:
		return now + DarkAfter
	case s.connection == 0:
		return max(now-s.since, 1)
	}
	return 0
}

// strandedAfter is how long a site's links may take to follow its lead's stream back up after an outage.
const strandedAfter = 10 * time.Second

func (s *atlasSite) hasExit() bool {
	for _, link := range s.Links {
		if !link.Down {
			return true
		}
	}
	return len(s.Links) == 0
}

// Stranded says for how long a site has counted as having no way out, or 0. Such a site can be given orders,
// as its firewall lets calls in, but nothing that it makes can leave. That is its own fault only if another site has a way.
func (a *Atlas) Stranded(name piece.Site, now time.Duration) time.Duration {
	s := a.sites[name]
	if s == nil || s.connection == 0 || s.heardOn != s.connection || s.hasExit() {
		return 0
	}
	for _, other := range a.sites {
		if other.connection != 0 && other.hasExit() {
			return max(0, now-s.exitAt-strandedAfter)
		}
	}
	return 0
}

// Live reports whether a site is in touch, or has not been silent for long enough to count as dark.
func (a *Atlas) Live(name piece.Site, now time.Duration) bool { return a.Silent(name, now) < DarkAfter }

// Connection is a number that changes with each new connection to a site, and is 0 while there is none.
func (a *Atlas) Connection(name piece.Site) int {
	if s := a.sites[name]; s != nil {
		return s.connection
	}
	return 0
}

// Bulletin is the last that a site sent.
func (a *Atlas) Bulletin(name piece.Site) order.Bulletin {
	if s := a.sites[name]; s != nil {
		return s.Bulletin
	}
	return order.Bulletin{}
}
