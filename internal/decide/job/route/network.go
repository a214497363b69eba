package route

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

// A cluster is the sites and links as one job can use them.
type cluster struct {
	// Evicted sites have taken the job's disk space, and are sent nothing. Sites of
	// LastResort keep its output only if no other can. Both may be changed at any time.
	Evicted, LastResort rules.SiteSet
	// shunned are the sites whose disks the job has filled once. They are given no groups to reduce.
	shunned rules.SiteSet
	// refinements counts the times that the job's files were too large for any one node's free space.
	refinements int
	// rooms is, by site, the bytes that jobs can have there, as far as it has said. If byRoom is set, groups go by them (room.go).
	rooms  []int64
	byRoom bool

	config Config
	view   *rules.View
	sites  []piece.Site
	rank   piece.Rank // which says whose traffic goes before the job's
	unsent int64      // KiB that it had yet to send, as of its last Load
	net    *network   // as the present decision sees it, once it has looked
	// barred and partsBarred are those of the stage that is being routed, and shape the network.
	barred, partsBarred rules.SiteSet
}

// A network is the atlas as one driver sees it at one moment.
type network struct {
	sites []place.Site
	links [][]place.Link // Backlog is other jobs' alone
}

// network is made only if something has to be routed, and then once for each decision.
func (c *cluster) network() *network {
	if c.net == nil {
		c.net = c.newNetwork(0)
	}
	return c.net
}

// turnTo has the network shown as one stage may use it, or with nil as the whole job may.
func (c *cluster) turnTo(st *rules.Stage) {
	var barred, partsBarred rules.SiteSet
	if st != nil && st.Spec().Region.Restricts() {
		barred, partsBarred = st.Barred(), st.PartsBarred()
	}
	if barred != c.barred || partsBarred != c.partsBarred {
		c.barred, c.partsBarred, c.net = barred, partsBarred, nil
	}
}

// newNetwork shows the awaited sites as they were before they went dark.
func (c *cluster) newNetwork(awaited rules.SiteSet) *network {
	n, usualQueue := &network{}, c.usualQueue()
	var measured []float64
	for from, name := range c.sites {
		b := c.bulletin(from)
		site := place.Site{Up: c.isLive(from) || awaited.Has(from), Leaving: c.LastResort.Has(from), Barred: (c.view.Barred() | c.barred).Has(from)}
		if c.HasRoom(from) && !c.shunned.Has(from) {
			site.Compute, site.Queue = float64(max(b.Slots, 1))*spareRate, max(0, b.Queue-usualQueue)
		}
		links := make([]place.Link, len(c.sites))
		for j, to := range c.sites {
			links[j].Rate, links[j].Shaky = c.config.Atlas.Rate(c.view.Now(), name, to)
			links[j].Shaky = links[j].Shaky && !awaited.Has(from) && !awaited.Has(j)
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
			if links[to].Rate = cmp.Or(links[to].Rate, guess); !c.canSend(from, to, awaited) {
				links[to] = place.Link{}
			}
			slots := min(n.sites[from].Compute, n.sites[to].Compute) / spareRate
			links[to].Plain = !c.config.Frugal && !order.PriceOfCores(links[to].Rate, slots).Buys(order.Packing)
		}
	}
	c.addOtherJobs(n)
	return n
}

func (c *cluster) canSend(from, to int, awaited rules.SiteSet) bool {
	up := c.view.Live() | awaited
	cut := c.bulletin(from).Links[c.sites[to]].Down && !awaited.Has(from) && !awaited.Has(to)
	return from != to && up.Has(from) && up.Has(to) && !cut && !(c.view.Barred() | c.partsBarred).Has(to) && c.HasRoom(to)
}

// HasRoom reports whether a site can take more of the job's files.
func (c *cluster) HasRoom(site int) bool { return !c.bulletin(site).Full && !c.Evicted.Has(site) }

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
func (c *cluster) usualQueue() time.Duration {
	var all, slots time.Duration
	for site := range c.view.Live().All() {
		b := c.bulletin(site)
		all, slots = all+b.Queue*time.Duration(b.Slots), slots+time.Duration(b.Slots)
	}
	return all / max(slots, 1)
}

// begun is the bytes that a link has carried of the files that drivers still count in full.
func (c *cluster) begun(from, to int) int64 { return c.bulletin(from).Links[c.sites[to]].Begun }

func (c *cluster) bulletin(site int) order.Bulletin { return c.config.Atlas.Bulletin(c.sites[site]) }

func (c *cluster) isLive(site int) bool { return c.view.Live().Has(site) }

func (c *cluster) slots() (slots int) {
	for site := range c.sites {
		slots += c.bulletin(site).Slots
	}
	return slots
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
