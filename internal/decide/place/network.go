package place

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
)

// A siteSet has a bit for each site.
type siteSet uint64

func only(site int) siteSet { return 1 << site }

func (s siteSet) has(site int) bool { return site >= 0 && s&only(site) != 0 }
func (s siteSet) first() int        { return bits.TrailingZeros64(uint64(s)) }

func (s siteSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(s.first()); s &= s - 1 {
		}
	}
}

// least returns the first site of least cost, or -1 if the set is empty.
func (s siteSet) least(cost func(site int) float64) int {
	best, lowest := -1, 0.0
	for site := range s.all() {
		if c := cost(site); best < 0 || c < lowest {
			best, lowest = site, c
		}
	}
	return best
}

// leastOf returns the first of these that has the least cost.
func leastOf[T any](all []T, cost func(T) float64) (best T) {
	var lowest float64
	for i, one := range all {
		if c := cost(one); i == 0 || c < lowest {
			best, lowest = one, c
		}
	}
	return best
}

// A network is a Problem's sites and links, seen as numbered resources: each
// link, and each site's compute.
type network struct {
	*Problem
	n       int
	up      siteSet
	leaving siteSet
	barred  siteSet
	live    []siteSet // by site: where its working links go
	reach   []siteSet // by site: where it can send, through other sites too
	keys    []keySet  // by site; nil if merging saves nothing

	pace    []float64 // by resource: seconds a byte; 0 if it has no limit
	backlog []float64 // by resource, in bytes
	tolls   []float64 // by resource, in seconds a byte

	straight []*tree // by root, made on demand
	scratch  []stream
	passing  []float64 // likewise scratch
	steps    int       // as in a Placement
}

func (net *network) link(from, to int) int { return from*net.n + to }
func (net *network) compute(site int) int  { return net.n*net.n + site }
func (net *network) isLink(r int) bool     { return r < net.n*net.n }

func newNetwork(p *Problem) *network {
	n := len(p.Sites)
	net := &network{
		Problem: p, n: n, live: make([]siteSet, n),
		pace: make([]float64, n*(n+1)), backlog: make([]float64, n*(n+1)), tolls: make([]float64, n*(n+1)),
		straight: make([]*tree, n), scratch: make([]stream, n), passing: make([]float64, n),
	}
	for s, site := range p.Sites {
		if site.Up {
			net.up |= only(s)
		}
		if site.Barred {
			net.barred |= only(s)
		}
		if site.Leaving {
			net.leaving |= only(s)
		}
		net.pace[net.compute(s)] = 1 / max(site.Compute, 1)
		net.backlog[net.compute(s)] = site.Queue.Seconds()*site.Compute + float64(max(site.Backlog, 0))
		net.tolls[net.compute(s)] = site.Toll
	}
	for from := range net.up.all() {
		for to := range (net.up &^ net.barred &^ only(from)).all() {
			if l := p.Links[from][to]; l.Rate > 0 {
				net.live[from] |= only(to)
				net.pace[net.link(from, to)] = 1 / max(l.Rate, 1)
				net.backlog[net.link(from, to)] = float64(max(l.Backlog, 0))
				net.tolls[net.link(from, to)] = l.Toll
			}
		}
	}
	net.findReach()
	if p.Rule == Priced && !p.Without.Merging && !p.Without.Relays && len(p.Groups) > 1 {
		net.keys = sampleKeys(p.Overlap, n)
	}
	return net
}

func inverse(rate float64) float64 {
	if rate > 0 {
		return 1 / rate
	}
	return 0
}

// shunShaky takes out each shaky link that there is a sound way round.
func (net *network) shunShaky() {
	all := slices.Clone(net.live)
	for from := range net.up.all() {
		for to := range all[from].all() {
			if net.Links[from][to].Shaky {
				net.live[from] &^= only(to)
			}
		}
	}
	net.findReach()
	for from := range net.up.all() {
		net.live[from] |= all[from] &^ net.reach[from]
	}
	net.findReach()
}

func (net *network) findReach() {
	net.reach = make([]siteSet, net.n)
	for s := range net.up.all() {
		net.reach[s] = net.live[s] | only(s)
	}
	for via := range net.up.all() {
		for s := range net.up.all() {
			if net.reach[s].has(via) {
				net.reach[s] |= net.reach[via]
			}
		}
	}
}

// keepers narrows some sites to those that should keep output.
func (net *network) keepers(sites siteSet) siteSet { return cmp.Or(sites&^net.leaving, sites) }

// busy is the seconds that a resource needs for its backlog and so many bytes.
func (net *network) busy(r int, bytes float64) float64 {
	return (net.backlog[r] + bytes) * net.pace[r]
}

// span is the seconds until the last resource with any of this load is done.
func (net *network) span(load []float64) (seconds float64) {
	for r, bytes := range load {
		if bytes >= crumb {
			seconds = max(seconds, net.busy(r, bytes))
		}
	}
	return seconds
}
