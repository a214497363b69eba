package job

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/place"
)

const (
	// slotRate is about the bytes of pieces that one task slot reduces in a second.
	slotRate = 12 << 20
	// guessedRate stands for every link until one has been measured.
	guessedRate = 10e6 / 8
)

// A network is the atlas as one driver sees it at one moment.
type network struct {
	sites   []place.Site
	links   [][]place.Link // Backlog is other jobs' alone
	guessed bool           // some link has yet to be measured
}

// network is made only if something has to be routed, and then once for each decision.
func (d *Driver) network() *network {
	if d.net == nil {
		d.net = d.newNetwork()
	}
	return d.net
}

func (d *Driver) newNetwork() *network {
	n, usualQueue := &network{}, d.usualQueue()
	var measured []float64
	for _, from := range d.sites {
		b := d.Atlas.bulletin(from.name)
		site := place.Site{Up: from.live, Leaving: from.lastResort, Barred: from.barred}
		if d.hasRoom(from) && !from.shunned {
			site.Compute, site.Queue = float64(max(b.Slots, 1))*slotRate, max(0, b.Queue-usualQueue)
		}
		links := make([]place.Link, len(d.sites))
		for j, to := range d.sites {
			links[j].Rate, links[j].Shaky = d.Atlas.gauge.Rate(d.now, from.name, to.name)
			links[j].Delay = b.Links[to.name].RTT / 2
			if links[j].Rate > 0 {
				measured = append(measured, links[j].Rate)
			}
		}
		n.sites, n.links = append(n.sites, site), append(n.links, links)
	}
	guess := cmp.Or(median(measured), guessedRate)
	for i, from := range d.sites {
		for j, to := range d.sites {
			if link := &n.links[i][j]; !d.canSend(from, to) {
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

func (d *Driver) canSend(from, to *site) bool {
	return from != to && from.live && to.live && !to.barred && !d.Atlas.bulletin(from.name).Links[to.name].Down && d.hasRoom(to)
}

// median sorts the rates. It is 0 if there are none.
func median[Rate int64 | float64](rates []Rate) Rate {
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

// rateFrom is the bytes a second of all a site's links together.
func (n *network) rateFrom(site int) (rate float64) {
	for _, link := range n.links[site] {
		rate += link.Rate
	}
	return rate
}

// linksWith returns the links with other backlogs.
func (n *network) linksWith(backlog func(from, to int, others int64) int64) (links [][]place.Link) {
	for from, row := range n.links {
		links = append(links, slices.Clone(row))
		for to, link := range row {
			links[from][to].Backlog = backlog(from, to, link.Backlog)
		}
	}
	return links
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

// A matrix has bytes by sender, then receiver.
type matrix [][]int64

func newMatrix(n int) matrix {
	m := make(matrix, n)
	for i := range m {
		m[i] = make([]int64, n)
	}
	return m
}
