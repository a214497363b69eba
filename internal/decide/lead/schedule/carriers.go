package schedule

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

const (
	// A busy machine of four cores carries about three times this, in bytes a second. So a link that its carriers' machines hold
	// back always seems to need more (journal/several-gateways.md).
	carrierRate  = 25 << 20
	mostCarriers = 6
	// A link gains a carrier only while this much sending waits, since a handshake and a ramp must pay for themselves.
	backlogToWiden = time.Second
	widenEvery     = 500 * time.Millisecond
	// It goes back to one, which keeps its files in their exact order, after this long without a backlog.
	narrowAfter = time.Minute
	// A job has at most this much sending at one of several carriers, so that little is left with one that turns out slow.
	dealtAhead = 1500 * time.Millisecond
	leastDealt = 2 // files, so that one is fetched while another is sent
)

// carriers chooses the gateways that carry each of the site's outgoing links, and the one that sends each file.
type carriers struct {
	*site
	widenAt time.Duration
	past    map[piece.Site]*pastOfLink
	// dealt has what is under way on some links, during one decision.
	dealt map[piece.Site]map[hand]*dealt
}

type pastOfLink struct {
	neededAt time.Duration
	// The best rate of late counts, since a gateway whose machine is busy takes the delays for a full link, and measures far too little.
	best   int64
	bestAt time.Duration
	shared int64 // the rate that the carriers were last given
}

// A hand is one job's files at one carrier, or without a job all files there.
type hand struct {
	node *lead.Node
	job  *lead.Job
}

type dealt struct{ files, bytes int64 }

// gateways lists those that are connected.
func (s *site) gateways() (nodes []*lead.Node) {
	for name := range s.Gateways().All() {
		if n := s.Node(name); n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// choose gives each link without a usable carrier to the gateway that
// has the fewest. A site's nodes start one by one, so it also moves an idle link if that evens them out.
func (k *carriers) choose() {
	clear(k.dealt)
	usable, carries := slices.DeleteFunc(k.gateways(), k.IsFull), map[*lead.Node]int{}
	for to := range k.Sites().All() {
		for _, n := range k.Carriers(to) {
			carries[n]++
		}
	}
	mayWiden := k.now >= k.widenAt
	if mayWiden {
		k.widenAt = k.now + widenEvery
	}
	for to := range k.Sites().All() {
		had := k.Carriers(to)
		kept := slices.DeleteFunc(slices.Clone(had), func(n *lead.Node) bool { return !slices.Contains(usable, n) })
		wanted := max(len(kept), 1)
		if mayWiden {
			wanted = k.wanted(to, wanted)
		}
		if to == k.Site() {
			continue
		}
		if len(kept) == 1 && wanted == 1 && carries[kept[0]] > carries[freest(usable, nil, carries)]+1 && k.waitingFor(to) == 0 {
			kept = nil
		}
		for kept = kept[:min(len(kept), wanted)]; len(kept) < min(wanted, len(usable)); {
			kept = append(kept, freest(usable, kept, carries))
		}
		if past, rate := k.pastOf(to), k.Link(to).Rate; !slices.Equal(kept, had) || mayWiden && len(kept) > 1 && 4*max(rate, past.shared) > 5*min(rate, past.shared) {
			past.shared = rate
			k.propose.Carry(to, kept...)
			count(carries, had, -1)
			count(carries, kept, 1)
		}
	}
}

func count(carries map[*lead.Node]int, nodes []*lead.Node, by int) {
	for _, n := range nodes {
		carries[n] += by
	}
}

// freest needs a node that is not taken.
func freest(nodes, taken []*lead.Node, carries map[*lead.Node]int) *lead.Node {
	others := slices.DeleteFunc(slices.Clone(nodes), func(n *lead.Node) bool { return slices.Contains(taken, n) })
	return slices.MinFunc(others, func(a, b *lead.Node) int { return carries[a] - carries[b] })
}

func (k *carriers) pastOf(to piece.Site) *pastOfLink {
	if k.past[to] == nil {
		k.past[to] = &pastOfLink{}
	}
	return k.past[to]
}

// wanted is how many carriers a link should have.
func (k *carriers) wanted(to piece.Site, has int) int {
	past, rate := k.pastOf(to), k.Link(to).Rate
	if rate >= past.best || k.now-past.bestAt >= narrowAfter {
		past.best, past.bestAt = rate, k.now
	}
	if past.best >= carrierRate && float64(k.waitingFor(to)) >= backlogToWiden.Seconds()*float64(max(rate, carrierRate)) {
		past.neededAt = k.now
		return max(has, min(1+int(past.best/carrierRate), mostCarriers))
	}
	if k.now-past.neededAt >= narrowAfter {
		return 1
	}
	return has
}

// take returns the carrier that is to send a file now, or nil. It is the one with the fewest bytes of that link under way, so a slow machine gets less.
func (k *carriers) take(send *lead.Work) *lead.Node {
	to, nodes := send.To(), k.UsableCarriers(send.To())
	if len(nodes) == 1 {
		return nodes[0]
	}
	if k.dealt[to] == nil {
		k.dealt[to] = map[hand]*dealt{}
		for w := range k.sends(to) {
			for r := range w.Runs().All() {
				k.deal(w, r.Node())
			}
		}
	}
	enough := int64(dealtAhead.Seconds()*float64(k.Link(to).Rate)) / int64(max(len(nodes), 1))
	nodes = slices.DeleteFunc(nodes, func(n *lead.Node) bool {
		own := k.at(to, hand{n, send.Job()})
		return own.files >= leastDealt && own.bytes >= enough
	})
	if len(nodes) == 0 {
		return nil
	}
	best := slices.MinFunc(nodes, func(a, b *lead.Node) int {
		return cmp.Compare(k.at(to, hand{node: a}).bytes, k.at(to, hand{node: b}).bytes)
	})
	k.deal(send, best)
	return best
}

func (k *carriers) deal(send *lead.Work, n *lead.Node) {
	for _, h := range []hand{{n, nil}, {n, send.Job()}} {
		d := k.at(send.To(), h)
		d.files, d.bytes = d.files+1, d.bytes+send.Bytes()
	}
}

func (k *carriers) at(to piece.Site, h hand) *dealt {
	if k.dealt[to][h] == nil {
		k.dealt[to][h] = &dealt{}
	}
	return k.dealt[to][h]
}
