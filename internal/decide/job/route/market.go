package route

import (
	"iter"
	"time"

	"braid/internal/decide/order"
)

// This file makes one market of all jobs, with no planner that could be lost. Each driver posts its job's
// load in its site's bulletin, and reads the others'.
//
// Jobs that go before this one on the links are a backlog that it must wait for. Those that go after it do not
// delay it, but it delays them, and one of them ends the night. So the job with the most to send also posts
// what a byte on each link or at each site costs it, and the others pay that as a toll. They then take the
// ways that spare its bottleneck, even if those are slower for themselves (journal/one-market.md).

// Load returns the work that the attempt still plans, if it is enough for other drivers to reckon with.
func (r *Router) Load() (order.Load, bool) {
	load := order.Load{Attempt: r.config.Attempt, Rank: r.rank, Sites: r.sites, KiB: r.Report().Unsent()}
	var longest matching
	for _, st := range r.stages {
		for site, size := range st.matching.work {
			load.KiB[site][site] += size
		}
		if st.matching.left > longest.left {
			longest = st.matching
		}
	}
	var total int64
	for _, row := range load.KiB {
		for to, size := range row {
			row[to], total = size>>10, total+size
		}
	}
	if r.unsent = traffic(load); total <= leastLoad {
		return load, false
	}
	if _, pays := r.tollKeeper(); !pays {
		for _, row := range longest.delays {
			short := make([]float32, len(row))
			for to, delay := range row {
				short[to] = float32(delay)
			}
			load.Delays = append(load.Delays, short)
		}
	}
	return load, true
}

// traffic is the KiB that a load has for the links.
func traffic(load order.Load) (kib int64) {
	for from, row := range load.KiB {
		for to, size := range row {
			if from != to {
				kib += size
			}
		}
	}
	return kib
}

// otherLoads yields those that live sites have posted for other jobs.
func (c *cluster) otherLoads() iter.Seq[order.Load] {
	return func(yield func(order.Load) bool) {
		for site := range c.view.Live().All() {
			for _, load := range c.bulletin(site).Loads {
				if load.Attempt != c.config.Attempt && !yield(load) {
					return
				}
			}
		}
	}
}

// tollKeeper finds the job whose delays this one pays for: the one with the most to send, if that is more
// than its own. A job pays nothing to one of a lower priority or a later deadline.
func (c *cluster) tollKeeper() (keeper order.Load, found bool) {
	most := c.unsent
	for load := range c.otherLoads() {
		if load.Delays == nil || load.Rank.Priority < c.rank.Priority || load.Rank.Priority == c.rank.Priority && load.Rank.CompareDeadlines(c.rank) > 0 {
			continue
		}
		if kib := traffic(load); kib > most {
			keeper, most, found = load, kib, true
		}
	}
	return keeper, found
}

// addOtherJobs gives a network its backlogs and tolls.
func (c *cluster) addOtherJobs(n *network) {
	// A job with a head start plans around the smaller ones that it overtakes, too, since the night needs the links for them all.
	bySize := c.rank
	bySize.HeadStart = 0
	for load := range c.otherLoads() {
		if load.Rank.Compare(bySize) <= 0 {
			c.each(n, load, func(from, to int, backlog *int64, _ *float64) { *backlog += load.KiB[from][to] << 10 })
		}
	}
	if c.rank.Chain > 0 {
		n.overtakeQueues()
	}
	if load, found := c.tollKeeper(); found {
		c.each(n, load, func(from, to int, _ *int64, toll *float64) { *toll = nightWorth * float64(load.Delays[from][to]) })
	}
	if c.config.Family != nil {
		n.chargeForTime()
	}
}

// overtakeQueues shortens each site's queue to the work of the jobs that go first. A job that others wait for has the first call on
// the slots. If it counted all the queue, it would send groups away from their slices to shun a wait that it does not have (journal/chains-first.md).
func (n *network) overtakeQueues() {
	for i, site := range n.sites {
		if site.Compute > 0 {
			n.sites[i].Queue = min(site.Queue, time.Duration(float64(site.Backlog)/site.Compute*float64(time.Second)))
		}
	}
}

// chargeForTime makes a slice pay for each second that it occupies a link. Many slices run at once, and what counts is when all have
// ended. So one should take a detour only if that uses less of the links in all.
func (n *network) chargeForTime() {
	count := float64(len(n.links) * (len(n.links) - 1))
	for _, links := range n.links {
		for to, link := range links {
			if link.Rate > 0 {
				links[to].Toll += linkWorth / (count * link.Rate)
			}
		}
	}
}

// each visits the links and sites of a load that this job has too, with their places in the load.
func (c *cluster) each(n *network, load order.Load, visit func(from, to int, backlog *int64, toll *float64)) {
	numbers := make([]int, len(load.Sites))
	for i, name := range load.Sites {
		numbers[i] = c.view.Number(name)
	}
	for from, i := range numbers {
		for to, j := range numbers {
			switch {
			case i < 0 || j < 0:
			case i == j:
				visit(from, to, &n.sites[i].Backlog, &n.sites[i].Toll)
			default:
				visit(from, to, &n.links[i][j].Backlog, &n.links[i][j].Toll)
			}
		}
	}
}
