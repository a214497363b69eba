package membership

// This file makes sure that a site can do without one of its nodes. It runs at the site's lead.
//
// It goes by the ledger and the site's log, which name every file that the site must keep. Those that the node says it has are read back from the
// nodes that stay. The lead's list would not do for that, since it lacks the copies that are set aside, and all of a node that has just lost its connection.
// What a node that is down has is unknown, so then all of them are.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/decide/lead/explain"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/site"
	"braid/internal/storage/store"
)

const (
	proveMethod = "membership.Prove"
	// A node is asked for readAtOnce files, and has readLimit to read them beside those of other claims.
	readAtOnce, readLimit = 16, 20 * time.Minute
)

// A parting is a node that is leaving, and what its lead knows of the site.
type parting struct {
	node    piece.Node
	down    bool
	staying witnesses
	// book is that of a glimpse, so reading a thousand loads' records costs no round of consensus.
	book *ledger.Ledger
}

// prove answers whether this node's site has been seen to do without a node.
func (d *Manager) prove(ctx context.Context, q *inquiry) (*verdict, error) {
	here := d.Mesh.Self().Site()
	if q.Name.isSite() || q.Name.site() != here {
		return nil, fmt.Errorf("%s is not a node of site %s", q.Name, here)
	}
	ofLog, tails, err := d.log.spare(ctx, *q)
	if err != nil {
		return nil, err
	}
	p, err := d.partingOf(ctx, piece.Node(q.Name)) // afterwards, so that its ledger has every load that had left the tails
	if err != nil {
		return nil, err
	}
	loads, err := p.book.LoadsKeptHere(ctx, tails)
	if err != nil {
		return nil, err
	}
	outputs, err := p.book.Copies().AllKept(ctx)
	if err != nil {
		return nil, err
	}
	claims, err := backupClaims(ctx, d, p)
	if err != nil {
		return nil, err
	}
	ofBuilds, err := environments{d, p.book}.claims(ctx, p)
	if err != nil {
		return nil, err
	}
	claims = append(claims, ofBuilds...)
	for _, load := range loads {
		check := func(ctx context.Context) ([]string, bool) { return d.checkLoad(ctx, p, load) }
		claims = append(claims, claim{fmt.Sprint(load.ID, load.Open, p.down), "table " + load.Table, check})
	}
	for _, j := range outputs {
		if j.Life(j.Attempt) == ledger.Kept && slices.Contains(j.Output.Sites, here) {
			claims = append(claims, outputClaim(j, p.down, func(ctx context.Context) ([]string, bool) { return d.checkOutput(ctx, p, j) }))
		}
	}
	v := d.proofFor(q.Name).judge(ctx, *q, p.staying, claims)
	v.Unchecked, v.Obstacles = v.Unchecked+ofLog.Unchecked, ofLog.Obstacles
	return &v, nil
}

func (d *Manager) partingOf(ctx context.Context, node piece.Node) (parting, error) {
	// The mesh may not have heard of another drain. Each is in the ledger before it has anything read, so of two at once one sees the other.
	g, err := glimpseOf(ctx, d.Ledger)
	if err != nil {
		return parting{}, err
	}
	view, err := site.Overview(ctx, d.Mesh, node.Site())
	if err != nil {
		return parting{}, err
	}
	p := parting{node: node, book: g.book, staying: witnesses{}}
	for other, session := range view.Sessions {
		if other != node && g.statusChanges[string(other)].Standing == mesh.Serving {
			p.staying[string(other)] = session
		}
	}
	p.down = !slices.ContainsFunc(view.Nodes, func(n explain.Node) bool { return n.Node == node })
	return p, nil
}

// mayHave picks those of an owner's files that the leaving node may have.
func (d *Manager) mayHave(ctx context.Context, p parting, owner piece.Owner, files map[piece.Hash]bool) ([]piece.Hash, error) {
	if p.down {
		return slices.Collect(maps.Keys(files)), nil
	}
	kept, err := store.Kept(ctx, d.Mesh, p.node, owner)
	return slices.DeleteFunc(kept, func(hash piece.Hash) bool { return !files[hash] }), err
}

func (d *Manager) checkLoad(ctx context.Context, p parting, load ledger.KeptLoad) (readers []string, holds bool) {
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var files []piece.Hash
	book := p.book
	if load.Open { // it may have left the site's log since, for a ledger that is newer than the book
		book = d.Ledger
	}
	fate, err := book.Fate(asking, load.ID)
	need, open := p.copies(load.ID), load.Open && err == nil && fate.Life < ledger.Kept
	if open { // its copies are still being made, and its commit counts none on this node
		need = 0
	}
	if err == nil && !open && fate.Life == ledger.Alive { // jobs read it in the site's log
		fate.Files, err = book.Lists().FilesOf(asking, load.Record)
	}
	switch {
	case open && p.down:
	case (open || errors.Is(err, tabledb.ErrListLost)) && !p.down: // only the node knows which files are the load's
		files, err = store.Kept(asking, d.Mesh, p.node, load.ID)
	case err == nil && fate.Life != ledger.Unknown:
		files, err = d.mayHave(asking, p, load.ID, fate.Files)
	default:
		return nil, false
	}
	if err != nil {
		return nil, false
	}
	return d.readBack(ctx, p, load.ID, files, need)
}

// copies is how many nodes that stay must read each of an owner's files.
func (p parting) copies(owner piece.Owner) int {
	return max(1, min(site.Copies(owner), len(p.staying)))
}

func (d *Manager) checkOutput(ctx context.Context, p parting, j ledger.Job) (readers []string, holds bool) {
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	all, err := p.book.Copies().Contents(asking, j)
	if err != nil {
		return nil, false
	}
	named := map[piece.Hash]bool{}
	for i, file := range all.Files {
		if slices.Contains(all.Holders[i].Sites, p.node.Site()) {
			named[file.Hash] = true
		}
	}
	files, err := d.mayHave(asking, p, j.Attempt, named)
	if err != nil {
		return nil, false
	}
	return d.readBack(ctx, p, j.Attempt, files, p.copies(j.Attempt))
}

// readBack reports whether each of an owner's files is on so many nodes that stay, and all of those can read it.
// A node drops a copy that is bad, so the lead replaces it, and a later check passes.
func (d *Manager) readBack(ctx context.Context, p parting, owner piece.Owner, files []piece.Hash, need int) (readers []string, holds bool) {
	holders, err := site.LocateOwned(ctx, d.Mesh, p.node.Site(), map[piece.Owner][]piece.Hash{owner: files})
	if err != nil {
		return nil, false
	}
	byNode := map[piece.Node][]piece.Hash{}
	for hash, nodes := range holders {
		nodes = slices.DeleteFunc(nodes, func(n piece.Node) bool { _, stays := p.staying[string(n)]; return !stays })
		if len(nodes) < need {
			return nil, false
		}
		for _, node := range nodes {
			byNode[node] = append(byNode[node], hash)
		}
	}
	var reading errgroup.Group
	for node, hashes := range byNode {
		readers = append(readers, string(node))
		reading.Go(func() error { return d.readAt(ctx, node, hashes) })
	}
	return readers, reading.Wait() == nil
}

// readAt goes on after a bad copy, so that all are replaced together.
func (d *Manager) readAt(ctx context.Context, node piece.Node, files []piece.Hash) (bad error) {
	ctx, cancel := d.Mesh.WhileAlive(ctx, node)
	defer cancel()
	for some := range slices.Chunk(files, readAtOnce) {
		asking, cancel := context.WithTimeout(ctx, readLimit)
		sound, err := store.Sound(asking, d.Mesh, node, some)
		if cancel(); err != nil {
			return err
		} else if slices.Contains(sound, false) {
			bad = store.ErrCorrupt
		}
	}
	return bad
}
