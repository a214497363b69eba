package membership

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/pki"
)

// notes gathers sentences for an operator.
type notes []string

func (n *notes) addIf(due bool, format string, args ...any) {
	if due {
		*n = append(*n, fmt.Sprintf(format, args...))
	}
}

// obstacles says why removing a draining node or site would cost something.
func (d *Desk) obstacles(ctx context.Context, name Name) ([]string, error) {
	var found notes
	signers, err := d.listSigners(ctx)
	if err != nil {
		return nil, err
	}
	stays := func(n piece.Node) bool { return !name.covers(n) }
	found.addIf(len(signers) > 0 && !slices.ContainsFunc(signers, stays),
		"no other node holds the authority's key: copy %s to one, and restart that", pki.AuthorityKeyFile)
	found.addIf(slices.ContainsFunc(d.Seats(ctx), func(s voter.Standing) bool { return !s.Learner && !stays(s.Node) }),
		"its vote in the ledger has not moved yet")
	if !name.isSite() {
		return append(found, d.nodeObstacles(ctx, piece.Node(name))...), nil
	}
	tables, err := d.tableObstacles(ctx, name.site())
	if err != nil {
		return nil, err
	}
	jobs, err := d.jobObstacles(ctx, name.site())
	return slices.Concat(found, tables, jobs), err
}

func (d *Desk) nodeObstacles(ctx context.Context, node piece.Node) (found notes) {
	if d.Mesh.SiteStanding(node.Site()) != mesh.Serving {
		return notes{"its whole site is draining: remove the site"}
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	view, err := d.Overview(ctx, d.Mesh, node.Site())
	if err != nil {
		return notes{fmt.Sprint("its site's lead did not answer: ", err)}
	}
	found.addIf(view.Lead == node, "it still leads its site")
	at := slices.IndexFunc(view.Nodes, func(n lead.NodeView) bool { return n.Node == node })
	if at < 0 {
		// What a dead node held is unknown, but no file was on it alone.
		others := slices.DeleteFunc(view.Absent, func(n piece.Node) bool { return n == node })
		found.addIf(len(others) > 0, "it is down, and so are %v, so it may have a file's last copy: start any of them, or use --force", others)
		found.addIf(view.Short > 0, "files still to be copied: %d", view.Short)
		return found
	}
	n := view.Nodes[at]
	found.addIf(!n.Draining, "its site's lead has not heard yet")
	found.addIf(n.Busy > 0, "tasks still running: %d", n.Busy)
	found.addIf(n.Stranded > 0, "files still to be copied: %d", n.Stranded)
	return found
}

func (d *Desk) tableObstacles(ctx context.Context, site piece.Site) (found notes, err error) {
	tables, err := d.Ledger.Tables(ctx)
	for _, t := range tables {
		found.addIf(slices.ContainsFunc(t.Loads, func(l ledger.Load) bool { return l.Site == site }),
			"table %s has rows there, and input never leaves its site: drop them, or give them up with --force", t.Name)
	}
	return found, err
}

func (d *Desk) jobObstacles(ctx context.Context, site piece.Site) (found notes, err error) {
	drained, err := d.decrees.Get(ctx, string(site))
	if err != nil {
		return nil, err
	}
	jobs, err := d.Ledger.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	var running, short int
	for _, j := range jobs {
		if !j.State.Ended() && (j.Seq <= drained.LastJob || j.Driver == site) {
			running++
		} else if j.State == ledger.Finished && j.Output.Dropped == "" && slices.Contains(j.Output.Sites, site) {
			manifest, err := d.Ledger.Manifest(ctx, j)
			if err != nil {
				return nil, err
			}
			if d.dependsOn(manifest, site) {
				short++
			}
		}
	}
	found.addIf(running > 0, "jobs that may still use it: %d", running)
	found.addIf(short > 0, "outputs still to be copied: %d", short)
	return found, nil
}

// dependsOn reports whether any part at the site lacks its copies at sites that stay.
func (d *Desk) dependsOn(manifest piece.Manifest, site piece.Site) bool {
	serving := func(sites []piece.Site) (n int) {
		for _, s := range sites {
			if d.Mesh.SiteStanding(s) == mesh.Serving {
				n++
			}
		}
		return n
	}
	need := min(2, serving(d.Mesh.Sites()))
	return slices.ContainsFunc(manifest.Parts, func(p piece.Part) bool { return slices.Contains(p.Sites, site) && serving(p.Sites) < need })
}
