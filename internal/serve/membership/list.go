package membership

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

const mismatchedMethod = "membership.Mismatched"

// A Node is one line of the list of nodes.
type Node struct {
	mesh.Member
	Standing mesh.Standing
	// Duties are any of lead, gateway, voter, lost-voter, learner and signer.
	Duties []string
	// Mismatch is set if it runs, but has another version than this node.
	Mismatch *mesh.Mismatch
	// Release is empty if it did not answer.
	Release string
}

// Nodes lists every node by name, and the sites whose lead did not answer.
func (d *Manager) Nodes(ctx context.Context) (nodes []Node, dark []piece.Site) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	sites := d.Mesh.Sites()
	rosters := make([][]mesh.Member, len(sites))
	var asking sync.WaitGroup
	seen := make([][]mesh.Mismatch, len(sites))
	running := make([]releases, len(sites))
	for i, site := range sites {
		asking.Go(func() {
			running[i], _ = mesh.CallLead[struct{}, releases](ctx, d.Mesh, site, siteReleasesMethod, struct{}{})
		})
		asking.Go(func() { rosters[i], _ = d.roster(ctx, site) })
		asking.Go(func() {
			seen[i], _ = mesh.CallLead[struct{}, []mesh.Mismatch](ctx, d.Mesh, site, mismatchedMethod, struct{}{})
		})
	}
	var signers []piece.Node
	asking.Go(func() { signers, _ = d.listSigners(ctx) }) // the list is wanted most when the ledger is down
	seats := d.Seats(ctx)
	asking.Wait()
	for i, roster := range rosters {
		if roster == nil {
			dark = append(dark, sites[i])
		}
		for _, m := range roster {
			nodes = append(nodes, Node{
				Member: m, Standing: d.Mesh.Standing(m.Node), Duties: d.duties(m.Node, seats, signers), Release: running[i][m.Node],
			})
		}
	}
	return withMismatches(nodes, mesh.MergeMismatches(append(seen, d.Mesh.Versions().Mismatched())...)), dark
}

// withMismatches also adds the nodes that are in no roster, as those of a site that has only another version are not.
func withMismatches(nodes []Node, mismatches []mesh.Mismatch) []Node {
	for _, m := range mismatches {
		if i := slices.IndexFunc(nodes, func(n Node) bool { return n.Node == m.Node }); i < 0 {
			nodes = append(nodes, Node{Member: mesh.Member{Node: m.Node}, Mismatch: &m})
		} else if !nodes[i].Alive { // or else it has been restarted since
			nodes[i].Mismatch = &m
		}
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Node.Site(), b.Node.Site()) })
	return nodes
}

func (d *Manager) roster(ctx context.Context, site piece.Site) ([]mesh.Member, error) {
	peers, err := d.peersOf(ctx, site)
	return slices.DeleteFunc(peers, func(m mesh.Member) bool { return m.Node.Site() != site }), err
}

func (d *Manager) duties(node piece.Node, seats []voter.Standing, signers []piece.Node) (duties []string) {
	add := func(duty string, has bool) {
		if has {
			duties = append(duties, duty)
		}
	}
	lead, _ := d.Mesh.Lead(node.Site())
	add("lead", node == lead)
	add("gateway", slices.Contains(d.Mesh.Gateways(node.Site()), node))
	for _, duty := range []string{"voter", "lost-voter", "learner"} {
		// A node that has lost its disk has two seats, until the new one has taken the old one's vote.
		add(duty, slices.ContainsFunc(seats, func(s voter.Standing) bool { return s.Node == node && dutyOf(s) == duty }))
	}
	add("signer", slices.Contains(signers, node))
	return duties
}

func dutyOf(seat voter.Standing) string {
	switch {
	case seat.Learner:
		return "learner"
	case seat.Phase == voter.Serving:
		return "voter"
	}
	return "lost-voter"
}
