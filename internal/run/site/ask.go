package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
	"braid/internal/mesh"
)

const (
	locateMethod   = "site.Locate"
	overviewMethod = "site.Overview"

	// locateAtOnce keeps a question to a third of a megabyte, and the lead's lock free for others.
	locateAtOnce = 10_000
	// locateLimit outlasts a node that is paused, which must lose its connection before a file can be called missing.
	locateLimit = 4 * time.Second
)

// A View is a site as its lead sees it.
type View struct {
	Lead   piece.Node
	Nodes  []explain.Node
	Absent []piece.Node
	Links  map[piece.Site]order.Link
	// Queue is as in order.Bulletin.
	Queue time.Duration
	// MayBringBack has the absent nodes, and those whose files give read errors.
	MayBringBack []piece.Node
	replica.Health
}

// A whereabouts asks which nodes hold some files.
type whereabouts struct {
	Files []piece.Hash
	// Owners, if there are any, are those of the files, and Counts says how many each has, in order.
	Owners []piece.Owner `cbor:",omitempty"`
	Counts []int         `cbor:",omitempty"`
}

// Locate asks a site's lead which live nodes hold each file. The lead may have
// to send the hashes to all its nodes, so for many files use LocateOwned.
func Locate(ctx context.Context, m *mesh.Mesh, site piece.Site, files []piece.Hash) ([][]piece.Node, error) {
	return locate(ctx, m, site, whereabouts{Files: files})
}

// LocateOwned finds the live holders of any number of files, given by owner. It costs one listing of each
// owner, which later calls share, and leaves out the nodes that hold a file only for others. A file of two owners
// has the holders of the one that has fewer. After an error the map has what was found before.
func LocateOwned(ctx context.Context, m *mesh.Mesh, site piece.Site, files map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error) {
	var questions []whereabouts
	for owner, hashes := range files {
		for some := range slices.Chunk(hashes, locateAtOnce) {
			if len(questions) == 0 || len(questions[len(questions)-1].Files)+len(some) > locateAtOnce {
				questions = append(questions, whereabouts{})
			}
			q := &questions[len(questions)-1]
			q.Files, q.Owners, q.Counts = append(q.Files, some...), append(q.Owners, owner), append(q.Counts, len(some))
		}
	}
	found := map[piece.Hash][]piece.Node{}
	for _, q := range questions {
		asking, cancel := context.WithTimeout(ctx, locateLimit)
		holders, err := locate(asking, m, site, q)
		if cancel(); err != nil {
			return found, err
		}
		for i, nodes := range holders {
			if before, known := found[q.Files[i]]; !known || len(nodes) < len(before) {
				found[q.Files[i]] = nodes
			}
		}
	}
	return found, nil
}

func locate(ctx context.Context, m *mesh.Mesh, site piece.Site, q whereabouts) ([][]piece.Node, error) {
	holders, err := mesh.CallLead[whereabouts, [][]piece.Node](ctx, m, site, locateMethod, q)
	if err == nil && len(holders) != len(q.Files) {
		return nil, fmt.Errorf("the lead of %s answered for %d files of %d", site, len(holders), len(q.Files))
	}
	return holders, err
}

// Overview asks a site's lead about its nodes and links.
func Overview(ctx context.Context, m *mesh.Mesh, site piece.Site) (View, error) {
	return mesh.CallLead[struct{}, View](ctx, m, site, overviewMethod, struct{}{})
}

// Ship sends a file from this site to another, and returns once it is synced
// there. Only the node that leads can.
func (o *LeadService) Ship(ctx context.Context, owner piece.Owner, file piece.File, to piece.Site, urgent bool) error {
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
	case <-t.ctx.Done():
		return o.notLeading()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Links describes the site's outgoing links, if this node leads.
func (o *LeadService) Links() (links map[piece.Site]order.Link) {
	o.look(func(v lead.View) { links = v.Links() })
	return links
}

// Room is the share of the site's disks that is free, if this node leads. What running jobs
// hold counts as free, since they give it back.
func (o *LeadService) Room() (share float64) {
	o.look(func(v lead.View) {
		space, _ := v.Space()
		share = float64(space.Room) / float64(max(space.Size, 1))
	})
	return share
}

// Space describes the site's disks, if this node leads, and says what they mean for each running attempt.
func (o *LeadService) Space() (space lead.Space, shortages map[piece.Owner]order.ShortageState) {
	shortages = map[piece.Owner]order.ShortageState{}
	o.look(func(v lead.View) {
		space, _ = v.Space()
		for j := range v.Jobs().All() {
			shortages[j.Owner()] = j.Shortage().State
		}
	})
	return space, shortages
}

// SetHoldsSlices sets lead.Lead.HoldsSlices, if this node leads.
func (o *LeadService) SetHoldsSlices(holds bool) {
	if t := o.term.Load(); t != nil {
		t.read(func(l *lead.Lead) { l.HoldsSlices = holds }) // the next tick is soon enough
	}
}

// LacksInput reports whether this node leads, and a job waits for a file that no live node of the site has.
func (o *LeadService) LacksInput() (lacks bool) {
	o.look(func(v lead.View) { lacks = v.LacksInput() })
	return lacks
}

func (o *LeadService) look(read func(lead.View)) {
	if t := o.term.Load(); t != nil {
		t.read(func(l *lead.Lead) { read(l.View()) })
	}
}

func (o *LeadService) serveQuestions() {
	mesh.Serve(o.mesh, locateMethod, func(ctx context.Context, q *whereabouts) (*[][]piece.Node, error) {
		t, err := o.present()
		if err != nil {
			return nil, err
		}
		<-t.settled
		found := make(chan [][]piece.Node, 1)
		var owners []piece.Owner
		for i, count := range q.Counts[:min(len(q.Counts), len(q.Owners))] {
			owners = append(owners, slices.Repeat(q.Owners[i:i+1], min(max(count, 0), len(q.Files)-len(owners)))...)
		}
		t.with(func(l *lead.Lead) { l.Locate(owners, q.Files, func(holders [][]piece.Node) { found <- holders }) })
		select {
		case holders := <-found:
			return &holders, nil
		case <-t.ctx.Done():
			return nil, o.notLeading()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	mesh.Serve(o.mesh, overviewMethod, func(context.Context, *struct{}) (*View, error) {
		t, err := o.present()
		if err != nil {
			return nil, err
		}
		<-t.settled
		var view *View
		t.read(func(l *lead.Lead) {
			view = &View{Lead: o.mesh.Self(), Nodes: explain.Nodes(l.View()), Absent: l.View().Absent(), MayBringBack: l.View().MayBringBack(), Links: l.View().Links(), Health: l.Health()}
			view.Queue = explain.Bulletin(l.View()).Queue
		})
		if view == nil {
			return nil, o.notLeading()
		}
		return view, nil
	})
}
