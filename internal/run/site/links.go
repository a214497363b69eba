package site

import (
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/run/wan"
)

const measureEvery = 250 * time.Millisecond

// staleAfter is the age at which a link's rate is worth a probe, which costs about a third of a second
// of the link. A probe finds what traffic cannot: that a link which placement avoids has grown. An idle
// link that is among the site's faster ones had room already, and if it has slowed, its next parcels will show that.
func staleAfter(rate, fast float64) time.Duration {
	if rate >= fast {
		return time.Minute
	}
	return 5*time.Second + time.Duration(min(15, rate/200_000)*float64(time.Second))
}

// links are those that the lead has given this node to carry.
type links struct {
	carrier *wan.Carrier
	mu      sync.Mutex
	// told has what the lead last heard of each from this node, or nil.
	told map[piece.Site]*order.Link
}

func (k *links) obey(d lead.Directive) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for to, part := range d.Carry {
		if k.told == nil {
			k.told = map[piece.Site]*order.Link{}
		}
		k.told[to] = nil
		k.carrier.Share(to, part.Number, part.Of)
		if part.Known.Rate > 0 {
			k.carrier.Seed(to, wan.LinkStats{Rate: float64(part.Known.Rate), RTT: part.Known.RTT})
		}
	}
	if d.Probe <= 0 {
		return
	}
	stats := k.carrier.Stats()
	for _, to := range d.Probed {
		s := stats[to]
		enough := float64(d.Probe) / float64(max(s.Carriers, 1))
		stale := s.Age > staleAfter(s.Rate, float64(d.Fast)) || d.Afresh && s.Age > time.Second
		if s.Rate < enough && (s.Rate == 0 || s.AtLeast || stale) {
			k.carrier.Probe(to, enough)
		}
	}
}

// changes returns the links that are not as the lead was last told. Each is told once even if nothing
// has been measured, since drivers take a site whose known links are all down to have no way out.
func (k *links) changes() map[piece.Site]order.Link {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.told) == 0 {
		return nil
	}
	changes := map[piece.Site]order.Link{}
	for to, s := range k.carrier.Stats() {
		link := order.Link{Rate: int64(s.Rate), RTT: s.RTT, Down: s.Down, Flow: int64(s.Flow), Begun: s.Begun, AtLeast: s.AtLeast}
		if s.Carriers > 1 && (s.AtLeast || s.Age > 2*measureEvery) { // an old share of the link does not add up with the others' present ones
			link.Rate = 0
		}
		if was, carried := k.told[to]; carried && (was == nil || link.Differs(*was, 0.02)) {
			k.told[to], changes[to] = &link, link
		}
	}
	return changes
}

// due fires when the links should be looked at again, which is never at a node that carries none.
func (k *links) due() <-chan time.Time {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.told) == 0 {
		return nil
	}
	return time.After(measureEvery)
}
