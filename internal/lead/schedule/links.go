package schedule

import (
	"slices"
	"time"

	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
)

// links looks after the site's outgoing links.
type links struct {
	*site
	probeAt  time.Duration
	effortAt time.Duration
	// upset says that a busy link has fallen since the last probe. Its work needs another way, so the idle ones are looked at at once.
	upset   bool
	upsetAt time.Duration
}

func (k *links) measured(to piece.Site, was, now order.Link) {
	k.upset = k.upset || now.Rate > 0 && 2*now.Rate < was.Rate && k.waitingFor(to) > now.Rate*upsetSeconds
}

// waitingFor is the bytes of the files that are to cross a link.
func (k *links) waitingFor(to piece.Site) (bytes int64) {
	for _, a := range k.jobs {
		for w := range a.Sends().All() {
			if w.To() == to {
				bytes += w.Bytes()
			}
		}
	}
	return bytes
}

// gateways lists those that are connected.
func (s *site) gateways() (nodes []*lead.Node) {
	for name := range s.Gateways().All() {
		if n := s.Node(name); n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// chooseCarriers gives each link without a usable carrier to the gateway that
// has the fewest. A site's nodes start one by one, so it also moves an idle link if that evens them out.
func (k *links) chooseCarriers() {
	usable := slices.DeleteFunc(k.gateways(), k.IsFull)
	carries := func(n *lead.Node) (count int) {
		for to := range k.Sites().All() {
			if k.Carrier(to) == n {
				count++
			}
		}
		return count
	}
	var freest *lead.Node
	for to := range k.Sites().All() {
		if freest == nil && len(usable) > 0 {
			freest = slices.MinFunc(usable, func(a, b *lead.Node) int { return carries(a) - carries(b) })
		}
		switch carrier := k.Carrier(to); {
		case to == k.Site():
		case !slices.Contains(usable, carrier), carries(carrier) > carries(freest)+1 && k.waitingFor(to) == 0:
			k.propose.Carry(to, freest)
			freest = nil
		}
	}
}

// probe keeps idle links measured while a large exchange is coming or under way.
// Filling a fast link costs more bytes than a modest job sends, and all links that
// would be done in a few seconds are as good as each other. So a probe stops there.
func (k *links) probe() {
	afresh := k.upset && k.now >= k.upsetAt+calmFor
	if k.upset = false; k.now < k.probeAt && !afresh {
		return
	}
	var expected int64
	for _, a := range k.jobs {
		// A job may wait hours for a dark site. Once it has sent what it can, it has no use for the rates.
		if a.Rank().Stalled && a.Sends().Len() == 0 {
			continue
		}
		for st := range a.Stages().All() {
			expected += toExchange(st, k.Sites().Len())
		}
	}
	if expected == 0 {
		return
	}
	if k.probeAt = k.now + probeEvery; afresh {
		k.upsetAt = k.now
	}
	k.propose.Probe(max(expected/fewSeconds, leastProbe), k.medianRate(), afresh)
}

// rates lists those of the links that are up and measured, the slowest first.
func (k *links) rates() (rates []int64) {
	for _, link := range k.Links() {
		if link.Rate > 0 && !link.Down {
			rates = append(rates, link.Rate)
		}
	}
	slices.Sort(rates)
	return rates
}

// medianRate parts the site's faster links from the rest. Links that are nearly as fast count with them.
func (k *links) medianRate() int64 {
	rates := k.rates()
	if len(rates) == 0 {
		return 0
	}
	return int64(nearlyAsFast * float64(rates[len(rates)/2]))
}

// chooseEffort has large exchanges code their text densely while the site's cores would otherwise wait for its links.
func (k *links) chooseEffort() {
	if k.now < k.effortAt {
		return
	}
	k.effortAt = k.now + effortEvery
	var rate, bytes int64
	var load time.Duration
	for _, r := range k.rates() {
		rate += r
	}
	for _, a := range k.jobs {
		load += a.Load()
		for st := range a.Stages().All() {
			bytes += toExchange(st, k.Sites().Len())
		}
	}
	dense := paysToCodeDensely(float64(bytes), float64(rate), load, k.Slots())
	for _, a := range k.jobs {
		for st := range a.Stages().All() {
			k.propose.SetDense(st, dense && toExchange(st, k.Sites().Len()) > 0)
		}
	}
}

// paysToCodeDensely says whether the slots could do the work that waits for them, and code all the
// bytes densely too, before links of this rate had sent those bytes.
func paysToCodeDensely(bytes, rate float64, load time.Duration, slots int) bool {
	return rate > 0 && load.Seconds()+bytes/denseRate < float64(slots)*bytes/rate
}

// toExchange is about the bytes that the site has to send for a large stage, and 0 for a small one.
func toExchange(st *lead.Stage, sites int) int64 {
	share := st.Share()
	size := share.Input
	if share.Mapped > 0 {
		size = share.Output / int64(share.Mapped) * int64(share.Batches)
	}
	switch all, few, laidOut := st.Exchange(); {
	case laidOut && !few && !st.IsResting():
		return max(size, all/int64(max(sites, 1)), 1) // a site with little of its own may relay much
	case !laidOut && share.Widest > probeAbove:
		return max(size, 1)
	}
	return 0
}
