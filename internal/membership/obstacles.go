package membership

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/lead/explain"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/pki"
	"braid/internal/site"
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
	// The mesh may not have heard of another drain. Each is in the ledger before it counts copies, so of two at once one sees the other.
	decrees, err := d.decrees.All(ctx)
	if err != nil {
		return nil, err
	}
	drained := decrees[string(name)]
	staying := slices.DeleteFunc(d.otherSites(name.site()), func(s piece.Site) bool { return decrees[string(s)].Standing != mesh.Serving })
	tables, err := d.Ledger.Tables(ctx)
	if err != nil {
		return nil, err
	}
	if names := tablesAt(name.site(), tables); drained.Heir == "" {
		found.addIf(len(names) > 0, "it holds rows of %v: let them leave the site with `braid drain %s --to SITE`, or give them up with `braid drop --table TABLE --site %[2]s`", names, name)
	} else {
		found.addIf(len(names) > 0, "rows of %v are still to be moved to %s", names, drained.Heir)
	}
	for _, table := range tables {
		_, attached := table.Attachment(name.site())
		found.addIf(attached, "attached files cannot be moved: `braid detach %s --site %s`, and attach them elsewhere before the next job", table.Name, name)
	}
	found.addIf(slices.ContainsFunc(tables, func(t ledger.Table) bool {
		return slices.ContainsFunc(t.Loading, func(l ledger.Load) bool { return l.Site == name.site() })
	}), "a load there has not ended")
	jobs, err := d.jobObstacles(ctx, name.site(), staying, drained.LastJob)
	return append(found, jobs...), err
}

func (d *Desk) nodeObstacles(ctx context.Context, node piece.Node) (found notes) {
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
		// What a dead node held is unknown, but no file was on it alone.
		others := slices.DeleteFunc(view.Absent, func(n piece.Node) bool { return n == node })
		found.addIf(len(others) > 0, "it is down, and so are %v, so it may have a file's last copy: start any of them, or use --force", others)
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

func tablesAt(at piece.Site, tables []ledger.Table) (names []string) {
	for _, t := range tables {
		if slices.ContainsFunc(t.Loads, func(l ledger.Load) bool { return l.Site == at }) {
			names = append(names, t.Name)
		}
	}
	return names
}

func (d *Desk) jobObstacles(ctx context.Context, at piece.Site, staying []piece.Site, lastJob int64) (found notes, err error) {
	open, err := d.Ledger.OpenJobs(ctx)
	if err != nil {
		return nil, err
	}
	kept, err := d.Ledger.KeptJobs(ctx) // second, so that a job which finishes meanwhile is not missed
	if err != nil {
		return nil, err
	}
	var running int
	var outputs []ledger.Job
	for _, j := range slices.Concat(open, kept) {
		if !j.State.Ended() {
			pinned, err := d.Ledger.Pinned(ctx, j.Pin...)
			if err != nil || j.Seq <= lastJob || j.Driver == at || len(tablesAt(at, pinned)) > 0 {
				running++
			}
		} else if j.Life(j.Attempt) == ledger.Kept && slices.Contains(j.Output.Sites, at) {
			outputs = append(outputs, j)
		}
	}
	short, unchecked := d.shortOutputs(ctx, departure{at, staying}, outputs)
	found.addIf(running > 0, "jobs that may still use it: %d", running)
	found.addIf(short > 0, "outputs still to be copied: %d", short)
	found.addIf(unchecked > 0, "outputs whose other copies are still to be looked for: %d", unchecked)
	return found, nil
}
