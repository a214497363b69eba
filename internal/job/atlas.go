package job

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"braid/internal/gauge"
	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
)

const (
	// darkAfter is how long a site may be out of touch before work moves away
	// from it. A change of lead takes less.
	darkAfter = 4 * time.Second
	// slotRate is about the bytes of pieces that one task slot reduces in a second.
	slotRate = 12 << 20
	// guessedRate stands for every link until one has been measured.
	guessedRate = 10e6 / 8
)

// An Atlas is what the drivers at one site know of all sites and links.
type Atlas struct {
	sites       map[piece.Site]*atlasSite
	connections int
	gauge       gauge.Gauge
}

type atlasSite struct {
	connection int           // 0 while there is none
	since      time.Duration // when the last one broke
	draining   bool
	order.Bulletin
}

// NewAtlas returns an atlas that knows of no site.
func NewAtlas() *Atlas { return &Atlas{sites: map[piece.Site]*atlasSite{}} }

// Add names a site, which is not connected yet.
func (a *Atlas) Add(name piece.Site, now time.Duration) {
	if a.sites[name] == nil {
		a.sites[name] = &atlasSite{since: now}
	}
}

// Drain says whether an added site is leaving. Jobs that begin meanwhile use it only for its input.
func (a *Atlas) Drain(name piece.Site, draining bool) { a.sites[name].draining = draining }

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
		a.gauge.Lose(name)
	}
}

// Heard takes a site's bulletin.
func (a *Atlas) Heard(name piece.Site, b order.Bulletin, now time.Duration) {
	a.sites[name].Bulletin = b
	a.gauge.Read(now, name, b.Links)
}

// Uplink is the bytes a second that a site's links have been seen to share, or 0.
func (a *Atlas) Uplink(name piece.Site, now time.Duration) (out, in float64) {
	return a.gauge.Uplink(now, name)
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
	if slices.Sort(known); len(known) == 0 {
		return 0
	}
	return 1 << (bits.Len64(uint64(known[len(known)/2])) - 1)
}

// Sites lists the sites by name.
func (a *Atlas) Sites() []piece.Site { return slices.Sorted(maps.Keys(a.sites)) }

// staying leaves the draining sites out, unless one is needed for the second copy.
func (a *Atlas) staying() []piece.Site {
	if sites := slices.DeleteFunc(a.Sites(), a.draining); len(sites) >= 2 {
		return sites
	}
	return a.Sites()
}

// Silent says for how long a site has been out of touch, or 0.
func (a *Atlas) Silent(name piece.Site, now time.Duration) time.Duration {
	switch s := a.sites[name]; {
	case s == nil:
		return now + darkAfter
	case s.connection == 0:
		return max(now-s.since, 1)
	}
	return 0
}

func (a *Atlas) live(name piece.Site, now time.Duration) bool { return a.Silent(name, now) < darkAfter }

func (a *Atlas) draining(name piece.Site) bool { return a.sites[name] != nil && a.sites[name].draining }

func (a *Atlas) connection(name piece.Site) int {
	if s := a.sites[name]; s != nil {
		return s.connection
	}
	return 0
}

func (a *Atlas) bulletin(name piece.Site) order.Bulletin {
	if s := a.sites[name]; s != nil {
		return s.Bulletin
	}
	return order.Bulletin{}
}

// A matrix has bytes by sender, then receiver.
type matrix [][]int64

func newMatrix(n int) matrix {
	m := make(matrix, n)
	for i := range m {
		m[i] = make([]int64, n)
	}
	return m
}

// A network is the atlas as one driver sees it at one moment.
type network struct {
	sites   []place.Site
	links   [][]place.Link // Backlog is other jobs' alone
	guessed bool           // some link has yet to be measured
}

func (d *Driver) network() *network {
	n, usualQueue := &network{}, d.usualQueue()
	var known []float64
	for _, from := range d.sites {
		b, site, links := d.Atlas.bulletin(from.name), place.Site{Up: from.live, Leaving: d.Atlas.draining(from.name)}, make([]place.Link, len(d.sites))
		site.Out, site.In = d.Atlas.Uplink(from.name, d.now)
		if !b.Full {
			site.Compute, site.Queue = float64(max(b.Slots, 1))*slotRate, max(0, b.Queue-usualQueue)
		}
		for j, to := range d.sites {
			links[j].Rate, links[j].Shaky = d.Atlas.gauge.Rate(d.now, from.name, to.name)
			if links[j].Delay = b.Links[to.name].RTT / 2; links[j].Rate > 0 {
				known = append(known, links[j].Rate)
			}
		}
		n.sites, n.links = append(n.sites, site), append(n.links, links)
	}
	guess := float64(guessedRate)
	if slices.Sort(known); len(known) > 0 {
		guess = known[len(known)/2]
	}
	for i, from := range d.sites {
		b := d.Atlas.bulletin(from.name)
		for j, to := range d.sites {
			if link := &n.links[i][j]; i == j || b.Links[to.name].Down || !from.live || !to.live || d.Atlas.bulletin(to.name).Full {
				*link = place.Link{}
			} else if link.Rate == 0 {
				link.Rate, n.guessed = guess, true
			}
		}
	}
	n.markPlain()
	for _, s := range d.sites {
		if s.live {
			d.addBacklog(n, d.Atlas.bulletin(s.name).Loads)
		}
	}
	return n
}

// usualQueue is the queue of the average slot. Waiting that long is no reason to shun a site.
func (d *Driver) usualQueue() time.Duration {
	var all, slots time.Duration
	for _, s := range d.sites {
		if b := d.Atlas.bulletin(s.name); s.live {
			all, slots = all+b.Queue*time.Duration(b.Slots), slots+time.Duration(b.Slots)
		}
	}
	return all / max(slots, 1)
}

// addBacklog counts the jobs that go before this one, and those of about its
// size: they share the links for most of its life, so they should be placed as
// one. Far larger jobs only get what it leaves.
func (d *Driver) addBacklog(n *network, loads []order.Load) {
	near := d.rank
	near.Work += 3
	for _, load := range loads {
		if load.Attempt == d.Attempt || load.Rank.Compare(near) > 0 {
			continue
		}
		for a, row := range load.KiB {
			for b, kib := range row {
				if i, j := d.number(load.Sites[a]), d.number(load.Sites[b]); kib > 0 && i >= 0 && j >= 0 {
					n.links[i][j].Backlog += kib << 10
				}
			}
		}
	}
}

// Load returns the traffic that the attempt still plans, if it is enough for
// other drivers to reckon with.
func (d *Driver) Load() (order.Load, bool) {
	load := order.Load{Attempt: d.Attempt, Rank: d.rank, KiB: newMatrix(len(d.sites))}
	var total int64
	for i, s := range d.sites {
		load.Sites = append(load.Sites, s.name)
		for j := range d.sites {
			size := d.owed[i][j]
			for _, st := range d.stages {
				if st.planned != nil {
					size += max(0, st.planned[i][j])
				}
			}
			load.KiB[i][j] = size >> 10
			total += size
		}
	}
	return load, total > 4<<20
}
