package place

import "cmp"

// A demand is a group as the solvers see it, or the mean of several.
type demand struct {
	held    []float64 // by site
	size    float64   // the sum of held
	out     float64   // 0 if no copy is wanted
	choices siteSet   // the sites that could reduce it
	homes   siteSet   // those that should take its copy
	known   float64   // as in Group
	was     int
}

func (net *network) demands() []demand {
	demands := make([]demand, len(net.Groups))
	var senders, able siteSet
	for s := range net.up.all() {
		if net.Sites[s].Compute > 0 {
			able |= only(s)
		}
		if net.live[s] != 0 {
			senders |= only(s)
		}
	}
	for g, group := range net.Groups {
		d := demand{held: make([]float64, net.n), choices: net.up &^ net.barred, was: group.Was}
		for s, bytes := range group.Held {
			if bytes > 0 {
				d.held[s] = float64(bytes)
				d.size += float64(bytes)
				d.choices &= net.reach[s]
			}
		}
		if net.Copy {
			d.out, d.homes, d.known = float64(max(group.Out, 1)), siteSet(group.Homes), group.Known
			if d.choices&senders != 0 {
				d.choices &= senders // a part that cannot leave can never be published
			}
			d.choices = net.keepers(d.choices)
		}
		d.choices = cmp.Or(d.choices&able&siteSet(group.Reducers), d.choices)
		demands[g] = d
	}
	return demands
}

// seconds is the sites that may take the copy of a demand's part from its reducer.
func (net *network) seconds(d *demand, reducer int) siteSet {
	sites := net.keepers(net.live[reducer])
	return cmp.Or(sites&d.homes, sites)
}

// weight is the bytes that the demand brings, and never 0.
func (d *demand) weight() float64 { return max(d.size+d.out, 1) }

// share is how much of the demand lies at the site.
func (d *demand) share(site int) float64 { return d.held[site] / max(d.size, 1) }

// mean is the average of some demands, which have the same choices and homes.
func mean(demands []demand, members []int) demand {
	first := &demands[members[0]]
	m := demand{held: make([]float64, len(first.held)), choices: first.choices, homes: first.homes, was: -1}
	part := 1 / float64(len(members))
	for _, g := range members {
		for s, bytes := range demands[g].held {
			m.held[s] += bytes * part
		}
		m.size += demands[g].size * part
		m.out += demands[g].out * part
		m.known += demands[g].known * part
	}
	return m
}

// A way is a Route before it is fitted to one group. The zero way leads nowhere.
type way struct {
	*tree
	merges bool // relays merge wherever that is worth a task; never if the network has no keys
	copy   int  // the second site, or -1
}

// A use is so many bytes on one resource.
type use struct {
	resource int
	bytes    float64
}

// A stream is what passes through one site on a way.
type stream struct {
	bundle
	received, sent float64
	apart          float64 // what it sends, before any merge
	merged         bool
}

// flow follows a demand down a way. The result lasts until the next call.
func (net *network) flow(d *demand, w way) []stream {
	streams := net.scratch
	clear(streams)
	net.steps += net.n
	if w.merges {
		for _, s := range w.order {
			streams[s].bundle = net.bundle(d, s)
		}
	}
	for _, s := range w.order {
		at, next := &streams[s], &streams[w.next[s]]
		at.sent, at.apart = d.held[s]+at.received, d.held[s]+at.apart
		if w.merges {
			if size := at.size(); size < WorthMerging*at.sent {
				at.sent, at.merged = size, true
			}
			next.add(&at.bundle)
		}
		next.received, next.apart = next.received+at.sent, next.apart+at.apart
	}
	return streams
}

// uses appends what a demand takes of each limited resource along a way.
func (net *network) uses(list []use, d *demand, w way) []use {
	take := func(r int, bytes float64) {
		if bytes > 0 && net.pace[r] > 0 {
			list = append(list, use{r, bytes})
		}
	}
	streams := net.flow(d, w)
	for _, s := range w.order {
		take(net.link(s, w.next[s]), net.Asking.Crossing(streams[s].sent, streams[s].apart))
		if streams[s].merged {
			take(net.compute(s), d.held[s]+streams[s].received)
		}
	}
	take(net.compute(w.root), d.held[w.root]+streams[w.root].received+net.packing(d, w.root, w.copy))
	if w.copy >= 0 {
		take(net.link(w.root, w.copy), net.copySize(d, w.tree, w.copy, net.through(d, w.tree)))
		take(net.compute(w.copy), net.unpacking(d, w.root, w.copy))
	}
	return list
}

// unpacking is the bytes that a site must work through to take the copy.
func (net *network) unpacking(d *demand, from, to int) float64 {
	if net.Mirrored {
		return d.size
	}
	return net.packing(d, from, to)
}

// packing is the bytes that the reducer must work through to send the copy, if there is one.
func (net *network) packing(d *demand, from, to int) float64 {
	if to < 0 || !net.Packed || net.Mirrored || net.Links[from][to].Plain {
		return 0
	}
	return d.out
}

// through is, by site, the held bytes that pass it along a tree, if those earn a rebate. The result lasts until the next call.
func (net *network) through(d *demand, t *tree) []float64 {
	if net.Rebate > 0 {
		copy(net.passing, d.held)
		for _, s := range t.order {
			net.passing[t.next[s]] += net.passing[s]
		}
	}
	return net.passing
}

// copySize is what the second copy costs, to a site that may know some of it.
func (net *network) copySize(d *demand, t *tree, to int, through []float64) float64 {
	if net.Packed && net.Links[t.root][to].Plain {
		return d.out * net.Loose
	}
	unknown := 1.0
	if d.homes.has(t.root) && d.homes.has(to) {
		unknown -= d.known
	}
	if net.Rebate == 0 || t.next[to] != t.root {
		return d.out * unknown
	}
	known := through[to] / max(d.size, 1)
	return d.out * max(unknown-net.Rebate*known, unknown*(1-net.Rebate))
}

func add(load []float64, uses []use, times float64) {
	for _, u := range uses {
		load[u.resource] += u.bytes * times
	}
}
