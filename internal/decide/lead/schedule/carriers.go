package schedule

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

const (
	// A busy machine of four cores carries about twice this, in bytes a second. So a link that its carriers' machines hold
	// back always seems to need one more (journal/several-gateways.md).
	carrierRate  = 40 << 20
	mostCarriers = 6
	// A link gains a carrier only while this much sending waits, since a handshake and a ramp must pay for themselves.
	backlogToWiden = time.Second
	widenEvery     = 500 * time.Millisecond
	// It goes back to one, which keeps its files in their exact order, after this long without a backlog.
	narrowAfter = time.Minute
)

// carriers chooses the gateways that carry each of the site's outgoing links, and the one that sends each file.
type carriers struct {
	*site
	widenAt  time.Duration
	neededAt map[piece.Site]time.Duration
	// sending has the bytes under way at each carrier of some links, during one decision.
	sending map[piece.Site]map[*lead.Node]int64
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

// choose gives each link without a usable carrier to the gateway that
// has the fewest. A site's nodes start one by one, so it also moves an idle link if that evens them out.
func (k *carriers) choose() {
	clear(k.sending)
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
		if !slices.Equal(kept, had) {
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

// wanted is how many carriers a link should have.
func (k *carriers) wanted(to piece.Site, has int) int {
	rate := k.Link(to).Rate
	if rate >= carrierRate && float64(k.waitingFor(to)) >= backlogToWiden.Seconds()*float64(rate) {
		k.neededAt[to] = k.now
		return max(has, min(1+int(rate/carrierRate), mostCarriers))
	}
	if k.now-k.neededAt[to] >= narrowAfter {
		return 1
	}
	return has
}

// take returns the carrier that is to send a file, or nil. It is the one with the fewest bytes of that link under way, so a slow machine gets less.
func (k *carriers) take(send *lead.Work) *lead.Node {
	to, nodes := send.To(), k.UsableCarriers(send.To())
	if len(nodes) == 0 {
		return nil
	}
	if len(nodes) == 1 {
		return nodes[0]
	}
	if k.sending[to] == nil {
		k.sending[to] = map[*lead.Node]int64{}
		for w := range k.sends(to) {
			for r := range w.Runs().All() {
				k.sending[to][r.Node()] += w.Bytes()
			}
		}
	}
	best := slices.MinFunc(nodes, func(a, b *lead.Node) int { return cmp.Compare(k.sending[to][a], k.sending[to][b]) })
	k.sending[to][best] += send.Bytes()
	return best
}
