package lead

import (
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

const (
	probeEvery = 2 * time.Second
	// probeAbove is the size of a map task's output that announces a large
	// exchange. Small jobs are over before a probe would be.
	probeAbove = 1 << 20
	calmFor    = 10 * time.Second // between probes that a fall calls for
	fewSeconds = 4                // in which a link that is fast enough would carry all
	leastProbe = 2 << 20          // bytes a second
)

// links has the site's outgoing links. One node carries all of a link's traffic,
// so that one queue can order it and one pacer can time it.
type links struct {
	sites    []piece.Site
	gateways []piece.Node
	carriers map[piece.Site]*node
	measured map[piece.Site]order.Link
	probeAt  time.Duration
	// upset says that a link has fallen since the last probe. Its work needs another way, so the idle ones are looked at at once.
	upset   bool
	upsetAt time.Duration
}

func (k *links) hear(n *node, measured map[piece.Site]order.Link) {
	for to, link := range measured {
		if k.carriers[to] == n {
			k.upset = k.upset || link.Rate > 0 && 2*link.Rate < k.measured[to].Rate
			k.measured[to] = link
		}
	}
}

// chooseCarriers gives each link without a usable carrier to the gateway that
// has the fewest.
func (l *Lead) chooseCarriers() {
	k := &l.links
	var usable []*node
	for _, name := range k.gateways {
		if n := l.node(name); n != nil && !l.isFull(n) {
			usable = append(usable, n)
		}
	}
	carries := func(n *node) (count int) {
		for _, c := range k.carriers {
			if c == n {
				count++
			}
		}
		return count
	}
	for _, to := range k.sites {
		if to == l.Site || slices.Contains(usable, k.carriers[to]) {
			continue
		}
		delete(k.carriers, to)
		if len(usable) == 0 {
			continue
		}
		n := slices.MinFunc(usable, func(a, b *node) int { return carries(a) - carries(b) })
		k.carriers[to] = n
		if n.directive.Carry == nil {
			n.directive.Carry = map[piece.Site]order.Link{}
		}
		n.directive.Carry[to] = k.measured[to]
	}
}

// probe keeps idle links measured while a large exchange is coming or under way.
// Filling a fast link costs more bytes than a modest job sends, and all links that
// would be done in a few seconds are as good as each other. So a probe stops there.
func (l *Lead) probe() {
	k := &l.links
	afresh := k.upset && l.now >= k.upsetAt+calmFor
	if k.upset = false; l.now < k.probeAt && !afresh {
		return
	}
	var expected int64
	for _, a := range l.attempts {
		for _, st := range a.stages {
			expected += st.toExchange(len(k.sites))
		}
	}
	if expected == 0 {
		return
	}
	if k.probeAt = l.now + probeEvery; afresh {
		k.upsetAt = l.now
	}
	for _, n := range k.carriers {
		n.directive.Probe, n.directive.Afresh = max(expected/fewSeconds, leastProbe), afresh
	}
}

// toExchange is about the bytes that the site has to send for a large stage, and 0 for a small one.
func (st *stage) toExchange(sites int) (size int64) {
	if st.layout != nil && (st.resting || st.layout.HasFewGroups()) {
		return 0
	}
	size = st.stored
	if mapped := int64(len(st.batches) - st.all.unmapped); mapped > 0 {
		size = st.all.bytes / mapped * int64(len(st.batches))
	}
	if st.layout != nil {
		return max(size, st.layout.Bytes()/int64(max(sites, 1)), 1) // a site with little of its own may relay much
	}
	if st.widest > probeAbove {
		return max(size, 1)
	}
	return 0
}
