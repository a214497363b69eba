package site

import (
	"cmp"
	"context"
	"errors"

	"braid/internal/lead"
	"braid/internal/lead/explain"
	"braid/internal/mesh"
	"braid/internal/order"
	"braid/internal/piece"
)

const (
	locateMethod   = "site.Locate"
	overviewMethod = "site.Overview"
)

// A View is a site as its lead sees it.
type View struct {
	Lead   piece.Node
	Nodes  []explain.Node
	Absent []piece.Node
	Links  map[piece.Site]order.Link
	// Short counts the synced files that are on too few nodes, and Fresh those of
	// them that running jobs made.
	Short, Fresh int
}

// Locate asks a site's lead which live nodes hold each file.
func Locate(ctx context.Context, m *mesh.Mesh, site piece.Site, files []piece.Hash) ([][]piece.Node, error) {
	return mesh.CallLead[[]piece.Hash, [][]piece.Node](ctx, m, site, locateMethod, files)
}

// Overview asks a site's lead about its nodes and links.
func Overview(ctx context.Context, m *mesh.Mesh, site piece.Site) (View, error) {
	return mesh.CallLead[struct{}, View](ctx, m, site, overviewMethod, struct{}{})
}

// Ship sends a file from this site to another, and returns once it is synced
// there. Only the node that leads can.
func (o *Office) Ship(ctx context.Context, owner piece.Owner, file piece.File, to piece.Site, urgent bool) error {
	t, err := o.present()
	if err != nil {
		return err
	}
	ended := make(chan lead.Outcome, 1)
	t.with(func(l *lead.Lead) { l.Ship(owner, file, to, urgent, func(outcome lead.Outcome) { ended <- outcome }) })
	select {
	case outcome := <-ended:
		if outcome.Fault != lead.None {
			return errors.New(cmp.Or(outcome.Error, "the node that carried the link has left"))
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stock counts the files that the site's live nodes have for each owner. The version changes after
// any loss, and is 0 until there is a count. Callers share the map.
func (o *Office) Stock() (files map[piece.Owner]int, version uint64) {
	t := o.term.Load()
	if t == nil {
		return nil, 0
	}
	<-t.settled
	t.mu.Lock()
	defer t.mu.Unlock()
	if files, era := t.decider.Stock(t.stockEra); files != nil {
		t.stock, t.stockEra = files, era
	}
	return t.stock, uint64(t.stockEra)
}

// Links describes the site's outgoing links, if this node leads.
func (o *Office) Links() (links map[piece.Site]order.Link) {
	o.look(func(v lead.View) { links = v.Links() })
	return links
}

// Room is the share of the site's disks that is free, if this node leads. What running jobs
// hold counts as free, since they give it back.
func (o *Office) Room() (share float64) {
	o.look(func(v lead.View) {
		space, _ := v.Space()
		share = float64(space.Room) / float64(max(space.Size, 1))
	})
	return share
}

func (o *Office) look(read func(lead.View)) {
	if t := o.term.Load(); t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		read(t.decider.View())
	}
}

func (o *Office) serveQuestions() {
	answer(o, locateMethod, func(l *lead.Lead, files []piece.Hash) [][]piece.Node {
		holders := make([][]piece.Node, len(files))
		for i, hash := range files {
			holders[i] = l.Locate(hash)
		}
		return holders
	})
	answer(o, overviewMethod, func(l *lead.Lead, _ struct{}) View {
		short, fresh := l.Short()
		return View{Lead: o.mesh.Self(), Nodes: explain.Nodes(l.View()), Absent: l.Absent(), Links: l.View().Links(), Short: short, Fresh: fresh}
	})
}

func answer[Q, A any](o *Office, method string, read func(*lead.Lead, Q) A) {
	mesh.Serve(o.mesh, method, func(_ context.Context, question *Q) (*A, error) {
		t, err := o.present()
		if err != nil {
			return nil, err
		}
		<-t.settled
		t.mu.Lock()
		defer t.mu.Unlock()
		return new(read(t.decider, *question)), nil
	})
}
