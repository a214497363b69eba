package keep

// This file finds the time by which things expire. What expires is gone for good, and a machine
// may boot with a clock that is years ahead, so no one machine's word is taken for it.

import (
	"context"
	"errors"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

const (
	clockMethod = "keep.Clock"
	// clocksAgree is the difference between clocks that makes it worth waiting for more of them.
	clocksAgree = 2 * time.Second
	// nodesAsked bounds the clocks that are read in a cluster of one site.
	nodesAsked = 5
)

// ErrNoTime means that too few clocks could be read. Nothing expires by its age meanwhile.
var ErrNoTime = errors.New("most sites must answer before anything expires")

// A Time is what several clocks say. Its two bounds differ where those disagree, and none has most on its side.
type Time struct {
	// At has been reached by most clocks. Things expire by it.
	At time.Time
	// Latest is the latest time that most clocks are not known to be behind. What will expire is stamped no earlier.
	Latest core.Clock
}

// Now reads the clocks of the sites' leads. In a cluster of one site it goes by that site's nodes.
func Now(ctx context.Context, m *mesh.Mesh, l *ledger.Ledger) (Time, error) {
	last, err := l.Local().Clock(ctx)
	if err != nil {
		return Time{}, err
	}
	sites := sitesWithClocks(m, last)
	nodes := timekeepers(m, sites)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make(chan *time.Time, len(nodes))
	for _, node := range nodes {
		go func() {
			var read *time.Time
			if node != "" {
				read, _ = mesh.Call[struct{}, time.Time](ctx, m, node, clockMethod, &struct{}{})
			}
			answers <- read
		}()
	}
	var latestFirst []time.Time
	most := len(nodes)/2 + 1
	for range nodes {
		if read := <-answers; read != nil {
			latestFirst = append(latestFirst, *read)
			slices.SortFunc(latestFirst, func(a, b time.Time) int { return b.Compare(a) })
		}
		if len(latestFirst) >= most && latestFirst[0].Sub(latestFirst[most-1]) < clocksAgree {
			break
		}
	}
	if len(latestFirst) < most {
		return Time{}, ErrNoTime
	}
	return Time{latestFirst[most-1].UTC(), core.Clock{At: latestFirst[len(latestFirst)-most].UTC(), Sites: sites}}, nil
}

// sitesWithClocks goes by the ledger too, since a node that has just started may not have heard of the other sites yet.
func sitesWithClocks(m *mesh.Mesh, last core.Clock) []piece.Site {
	sites := slices.DeleteFunc(slices.Concat(m.Sites(), last.Sites), func(s piece.Site) bool { return m.SiteStanding(s) == mesh.Removed })
	return slices.Compact(slices.Sorted(slices.Values(sites)))
}

// timekeepers has an empty name for a site whose lead is unknown.
func timekeepers(m *mesh.Mesh, sites []piece.Site) (nodes []piece.Node) {
	if len(sites) > 1 {
		for _, site := range sites {
			lead, _ := m.Lead(site)
			nodes = append(nodes, lead)
		}
		return nodes
	}
	var absent []piece.Node
	for _, member := range m.Roster() {
		if member.Alive {
			nodes = append(nodes, member.Node)
		} else {
			absent = append(absent, member.Node)
		}
	}
	nodes = append(nodes, absent...)
	return nodes[:min(len(nodes), nodesAsked)]
}
