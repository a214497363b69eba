package route

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/place"
)

// A network is the atlas as one driver sees it at one moment.
type network struct {
	sites []place.Site
	links [][]place.Link // Backlog is other jobs' alone
}

// network is made only if something has to be routed, and then once for each decision.
func (r *Router) network() *network {
	if r.net == nil {
		r.net = r.newNetwork()
	}
	return r.net
}

func (r *Router) newNetwork() *network {
	n, usualQueue := &network{}, r.usualQueue()
	var measured []float64
	for from, name := range r.sites {
		b := r.bulletin(from)
		site := place.Site{Up: r.isLive(from), Leaving: r.LastResort.Has(from), Barred: r.view.Barred().Has(from)}
		if r.HasRoom(from) && !r.shunned.Has(from) {
			site.Compute, site.Queue = float64(max(b.Slots, 1))*slotRate, max(0, b.Queue-usualQueue)
		}
		links := make([]place.Link, len(r.sites))
		for j, to := range r.sites {
			links[j].Rate, links[j].Shaky = r.config.Atlas.Rate(r.view.Now(), name, to)
			links[j].Delay = b.Links[to].RTT / 2
			if links[j].Rate > 0 {
				measured = append(measured, links[j].Rate)
			}
		}
		n.sites, n.links = append(n.sites, site), append(n.links, links)
	}
	guess := float64(guessedRate)
	if slices.Sort(measured); len(measured) > 0 {
		guess = measured[len(measured)/2]
	}
	for from, links := range n.links {
		for to := range links {
			if links[to].Rate = cmp.Or(links[to].Rate, guess); !r.canSend(from, to) {
				links[to] = place.Link{}
			}
		}
	}
	n.markPlain()
	for site := range r.view.Live().All() {
		r.addBacklog(n, r.bulletin(site).Loads)
	}
	return n
}

func (r *Router) canSend(from, to int) bool {
	return from != to && r.isLive(from) && r.isLive(to) && !r.view.Barred().Has(to) && !r.bulletin(from).Links[r.sites[to]].Down && r.HasRoom(to)
}

// HasRoom reports whether a site can take more of the job's files.
func (r *Router) HasRoom(site int) bool { return !r.bulletin(site).Full && !r.Evicted.Has(site) }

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
func (r *Router) usualQueue() time.Duration {
	var all, slots time.Duration
	for site := range r.view.Live().All() {
		b := r.bulletin(site)
		all, slots = all+b.Queue*time.Duration(b.Slots), slots+time.Duration(b.Slots)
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
