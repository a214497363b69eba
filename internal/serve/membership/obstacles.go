package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/decide/lead/explain"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/run/site"
)

// notes gathers sentences for an operator.
type notes []string

func (n *notes) addIf(due bool, format string, args ...any) {
	if due {
		*n = append(*n, fmt.Sprintf(format, args...))
	}
}

// obstacles says why removing a draining node or site would cost something. Apart
// from that, it says what has yet to be read back, which passes by itself.
func (d *Manager) obstacles(ctx context.Context, g glimpse, q inquiry) (found, unread notes, err error) {
	name := q.Name
	if found, err = d.signerObstacles(ctx, g, name); err != nil {
		return nil, nil, err
	}
	seats := d.Seats(ctx)
	found.addIf(slices.ContainsFunc(seats, func(s voter.Standing) bool { return !s.Learner && name.covers(s.Node) }),
		"its vote in the ledger has not moved yet, and waits for any member that `braid doctor` names")
	found.addIf(d.ledgerNeeds(name, seats), "its copy of the ledger is needed until two sites that stay serve one: see `braid doctor`, and remove a site that is lost for good")
	var more notes
	if name.isSite() {
		more, unread, err = d.siteObstacles(ctx, g, q)
	} else {
		more, unread = d.nodeObstacles(ctx, q)
	}
	return append(found, more...), unread, err
}

// ledgerNeeds reports whether a node or a site has a member, with a vote or without, and two sites stay of which fewer have one that serves.
func (d *Manager) ledgerNeeds(name Name, seats []voter.Standing) bool {
	staying, served := 0, 0
	for _, site := range d.Mesh.Sites() {
		if string(site) == string(name) || d.Mesh.SiteStanding(site) != mesh.Serving {
			continue
		}
		staying++
		if slices.ContainsFunc(seats, func(s voter.Standing) bool {
			return s.Node.Site() == site && s.Phase == voter.Serving && !name.covers(s.Node)
		}) {
			served++
		}
	}
	return staying >= 2 && served < 2 && slices.ContainsFunc(seats, func(s voter.Standing) bool { return name.covers(s.Node) })
}

func (d *Manager) siteObstacles(ctx context.Context, g glimpse, q inquiry) (found, unread notes, err error) {
	leaving := q.Name.site()
	// The mesh may not have heard of another drain. Each is in the ledger before it counts copies, so of two at once one sees the other.
	drained := g.statusChanges[string(leaving)]
	staying := slices.DeleteFunc(d.otherSites(leaving), func(s piece.Site) bool { return g.statusChanges[string(s)].Standing != mesh.Serving })
	found.addIf(len(staying) == 0, "no other site is in service: take back one of the drains with `braid drain SITE --undo`")
	stake, err := g.book.StakeOf(ctx, leaving)
	if err != nil {
		return nil, nil, err
	}
	open, unasked := askUnended(ctx, d.Mesh, leaving)
	found.addIf(unasked != nil, "%v", unasked)
	stake.Loading = append(stake.Loading, open.Loading...)
	found = append(found, inputObstacles(stake, leaving, drained.Heir)...)
	if len(stake.Rows)+len(stake.Readers) > 0 && drained.Heir != "" {
		found.addIf(!d.Mesh.Reachable(drained.Heir), "no link leads to its heir, %s: bring that site back, or name another with `braid drain %s --to SITE`", drained.Heir, leaving)
	}
	refused := checkRegions(ctx, g.book, departure{leaving, staying}, drained.Heir) // a rule or another drain may have come since
	found.addIf(refused != nil, "%v", refused)
	uncopied, err := environments{d, g.book}.short(ctx, departure{leaving, staying})
	if err != nil {
		return nil, nil, err
	}
	found.addIf(len(uncopied) > 0, "the environments %v are still to be copied to sites that stay; remove any that is not needed", uncopied)
	outputs, fresh, err := outputsAt(ctx, g.book, departure{leaving, staying}, drained.Began)
	if err != nil {
		return nil, nil, err
	}
	unread.addIf(fresh > 0, "outputs that jobs have just published there, and that are still to be copied: %d", fresh)
	builds, err := environments{d, g.book}.siteClaims(ctx, departure{leaving, staying})
	if err != nil {
		return nil, nil, err
	} else if len(uncopied) > 0 { // nothing is read for as long as the lists alone show that
		builds = nil
	}
	v := d.judgeOutputs(ctx, q, departure{leaving, staying}, outputs, builds...)
	found.addIf(len(v.Failed) > 0, "outputs still to be copied: %d, such as that of %s", len(v.Failed), strings.Join(v.Failed[:min(len(v.Failed), 1)], ""))
	unread.addIf(v.Unchecked > 0, "outputs whose other copies are still to be read back: %d", v.Unchecked)
	return found, unread, nil
}

// inputObstacles names each job that the drain waits for, since its pinned rows may be lost and so never move.
func inputObstacles(stake ledger.Stake, leaving, heir piece.Site) (found notes) {
	if heir == "" {
		found.addIf(len(stake.Rows) > 0, "it holds rows of %v: let them leave the site with `braid drain %s --to SITE`, or give them up with `braid drop --table TABLE --site %[2]s`", stake.Rows, leaving)
	} else {
		found.addIf(len(stake.Rows) > 0, "rows of %v are still to be moved to %s", stake.Rows, heir)
	}
	for _, table := range stake.Attached {
		found.addIf(true, "attached files cannot be moved: `braid detach %s --site %s`, and attach them elsewhere before the next job", table, leaving)
	}
	found.addIf(len(stake.Granted) > 0, "it may have loads of %v that it has yet to report: if it is down, start it", stake.Granted)
	found.addIf(len(stake.Loading) > 0, "a load there has not ended")
	found.addIf(len(stake.Readers) > 0 && heir != "", "rows that have been dropped or replaced, and that jobs %v have pinned, are still to be moved to %s: "+
		"if the site is down or has lost them, start each job again without them with `braid retry JOB`", stake.Readers, heir)
	found.addIf(len(stake.Readers) > 0 && heir == "", "jobs %v have pinned rows there that have since been dropped or replaced: "+
		"let those leave the site with `braid drain %s --to SITE`, or start each job again without them with `braid retry JOB`", stake.Readers, leaving)
	found.addIf(len(stake.ReadersInPlace) > 0, "jobs %v read files that were attached there, which cannot be moved: "+
		"once those are attached elsewhere, start each job again with `braid retry JOB`", stake.ReadersInPlace)
	return found
}

// nodeObstacles has nothing read until the lead's own counts show no obstacle.
func (d *Manager) nodeObstacles(ctx context.Context, q inquiry) (found, unread notes) {
	if found = d.listedObstacles(ctx, piece.Node(q.Name)); len(found) > 0 {
		return found, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit+proofWait/2)
	defer cancel()
	v, err := mesh.CallLead[inquiry, verdict](ctx, d.Mesh, q.Name.site(), proveMethod, q)
	found.addIf(err != nil, "its site's lead could not have the other copies read back: %v", err)
	found = append(found, v.Obstacles...)
	names := slices.Compact(slices.Sorted(slices.Values(v.Failed)))
	found.addIf(len(names) > 0, "it may have the last sound copy of files of %s, which the nodes that stay cannot all read back: "+
		"braid copies them if it can, so start the node if it is down; if they are lost, heal or drop them, or use --force", strings.Join(names[:min(len(names), 4)], ", "))
	unread.addIf(v.Unchecked > 0, "loads and outputs whose other copies are still to be read back: %d", v.Unchecked)
	return found, unread
}

// listedObstacles are those that the lead knows of without reading a file.
func (d *Manager) listedObstacles(ctx context.Context, node piece.Node) (found notes) {
	if d.Mesh.SiteStanding(node.Site()) != mesh.Serving {
		return notes{"its whole site is draining: remove the site"}
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	view, err := site.Overview(ctx, d.Mesh, node.Site())
	if err != nil {
		return notes{fmt.Sprint("its site's lead did not answer: ", err)}
	}
	found.addIf(view.Lead == node, "it still leads its site")
	at := slices.IndexFunc(view.Nodes, func(n explain.Node) bool { return n.Node == node })
	if at < 0 {
		others := slices.DeleteFunc(view.Absent, func(n piece.Node) bool { return n == node })
		found.addIf(len(others) > 0, "it is down, and so are %v, so it may have a file's last copy: start any of them, or use --force", others)
		found.addIf(view.Sessions == nil, "its site's lead has not heard yet")
		found.addIf(view.Auditing, "its site's lead has yet to find out which files it had")
		found.addIf(view.Short > 0, "files still to be copied: %d", view.Short)
		return found
	}
	n := view.Nodes[at]
	found.addIf(!n.Draining, "its site's lead has not heard yet")
	found.addIf(n.Busy > 0, "tasks still running: %d", n.Busy)
	stranded, counted := view.Stranded[node]
	found.addIf(n.Draining && !counted, "its site's lead has yet to list its files")
	found.addIf(stranded > 0, "files still to be copied: %d", stranded)
	return found
}
