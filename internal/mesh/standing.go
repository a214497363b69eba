package mesh

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
)

// A Standing is what an operator has decided about a node or a site.
type Standing uint8

const (
	// Serving is the ordinary standing.
	Serving Standing = iota
	// Draining keeps working, but should be given nothing new, and its copies do not count.
	Draining
	// Removed is locked out and forgotten, for good.
	Removed
)

func (s Standing) String() string {
	return [...]string{"serving", "draining", "removed"}[min(s, Removed)]
}

// noticePeriod is how long a removed node's open connections last, so that it
// hears why they end. New ones are refused at once.
const noticePeriod = time.Second

// ErrRemoved is why a removed node is refused.
var ErrRemoved = errors.New("it has been removed from the cluster; to come back it must join under a new name")

// A StatusChange gives a standing to a node, or to a site. Every node passes status changes
// on and remembers them, so they reach nodes that cannot reach the ledger.
type StatusChange struct {
	Name     string   `cbor:"Name" json:"Name"`
	Standing Standing `cbor:"Standing" json:"Standing"`
	// Count orders the status changes for one name. A removal beats all.
	Count uint64 `cbor:"Count" json:"Count"`
}

// Beats reports whether a status change replaces another of the same name.
func (d StatusChange) Beats(other StatusChange) bool {
	return cmp.Or(
		falseFirst(d.Standing == Removed, other.Standing == Removed),
		cmp.Compare(d.Count, other.Count),
		cmp.Compare(d.Standing, other.Standing),
	) > 0
}

// Enact applies status changes here, unless later ones are known, and spreads them.
func (m *Mesh) Enact(statusChanges ...StatusChange) {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	m.view.putStatusChanges(statusChanges)
}

// StatusChanges lists the latest status change for each name that has one, by name.
func (m *Mesh) StatusChanges() []StatusChange {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.allStatusChanges()
}

// Standing is a node's own standing or its site's, whichever is further gone.
func (m *Mesh) Standing(node piece.Node) Standing {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.standing(node)
}

// SiteStanding is the standing of a site as a whole.
func (m *Mesh) SiteStanding(site piece.Site) Standing { return m.Standing(piece.Node(site)) }

// Rules returns the present rules on where data may go. Changed signals new ones.
func (m *Mesh) Rules() permit.Rules {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.rules()
}

func (v *view) rules() permit.Rules {
	sites := map[Standing][]piece.Site{}
	for name, d := range v.statusChanges {
		if site := piece.Node(name).Site(); string(site) == name {
			sites[d.Standing] = append(sites[d.Standing], site)
		}
	}
	return append(permit.Rules{permit.Membership(sites[Draining], sites[Removed])}, v.restrictions...)
}

func (v *view) standing(node piece.Node) Standing {
	return max(v.statusChanges[string(node)].Standing, v.statusChanges[string(node.Site())].Standing)
}

func (v *view) removed(node piece.Node) bool { return v.standing(node) >= Removed }

func (v *view) allStatusChanges() []StatusChange {
	return slices.SortedFunc(maps.Values(v.statusChanges), func(a, b StatusChange) int { return cmp.Compare(a.Name, b.Name) })
}

func (v *view) putStatusChanges(statusChanges []StatusChange) {
	before := v.statusChangeEdits
	for _, d := range statusChanges {
		if d.Standing <= Removed && d.Beats(v.statusChanges[d.Name]) {
			v.statusChanges[d.Name] = d
			v.statusChangeEdits++
		}
	}
	if v.statusChangeEdits == before {
		return
	}
	maps.DeleteFunc(v.roster, func(node piece.Node, _ rosterEntry) bool { return v.removed(node) && node != v.self.Node })
	for _, entry := range v.roster {
		v.putMember(entry.Member)
	}
	for _, site := range v.sites() {
		v.seeds[site] = slices.DeleteFunc(v.seeds[site], func(c contact) bool { return v.removed(c.Node) })
		if v.removed(piece.Node(site)) {
			delete(v.seeds, site)
			delete(v.notices, site)
		}
	}
	for node, w := range v.welcomes {
		if v.removed(node) {
			time.AfterFunc(noticePeriod, w.end)
		}
	}
	v.signal()
}

// A welcome lasts until its node is removed.
type welcome struct {
	context.Context
	end context.CancelFunc
}

// welcome refuses a removed peer, and arranges to hang up on one that is removed later.
func (v *view) welcome(peer piece.Node, s *socket) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.removed(peer) {
		return ErrRemoved
	}
	w, ok := v.welcomes[peer]
	if !ok {
		w.Context, w.end = context.WithCancel(context.Background())
		v.welcomes[peer] = w
	}
	stop := context.AfterFunc(w, s.abort)
	context.AfterFunc(s.closed, func() { stop() })
	return nil
}
