package membership

import (
	"context"
	"slices"
	"sync"

	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/piece"
)

// A Node is one line of the list of nodes.
type Node struct {
	mesh.Member
	Standing mesh.Standing
	// Duties are any of lead, gateway, voter, lost-voter, learner and signer.
	Duties []string
}

// Nodes lists every node by name, and the sites whose lead did not answer.
func (d *Desk) Nodes(ctx context.Context) (nodes []Node, dark []piece.Site) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	sites := d.Mesh.Sites()
	rosters := make([][]mesh.Member, len(sites))
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() { rosters[i], _ = d.roster(ctx, site) })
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
			nodes = append(nodes, Node{Member: m, Standing: d.Mesh.Standing(m.Node), Duties: d.duties(m.Node, seats, signers)})
		}
	}
	return nodes, dark
}

func (d *Desk) roster(ctx context.Context, site piece.Site) ([]mesh.Member, error) {
	peers, err := d.peersOf(ctx, site)
	return slices.DeleteFunc(peers, func(m mesh.Member) bool { return m.Node.Site() != site }), err
}

func (d *Desk) duties(node piece.Node, seats []voter.Standing, signers []piece.Node) (duties []string) {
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
