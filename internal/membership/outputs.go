package membership

// This file makes sure that every output can do without a site that is leaving.
//
// A manifest goes on naming a site that has lost its copy, so each site that stays is asked what it has. Nothing
// that is under way can then take one of those copies. The ledger gives up no copy for the sake of one at a site
// that is draining. And a site that once gave up its copy may have a late deletion coming, so it must read the
// file from its disk, which fences that out (ledger/copies.go).

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/keep"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/site"
)

const (
	outputsAtOnce = 16
	// outputLimit is for one output, and lets a slow disk read 50 GB of it.
	outputLimit = 10 * time.Minute
	// searchGoodFor is how long the result of a long search waits for the next question, and stands after that.
	searchGoodFor = 10 * time.Minute
)

// A departure is a site that is leaving, and those that stay.
type departure struct {
	leaving piece.Site
	staying []piece.Site
}

func (p departure) copies() int { return min(2, len(p.staying)) }

// isShort goes by an output's record alone.
func (p departure) isShort(out ledger.Output) bool {
	return slices.ContainsFunc(out.Spread, func(s ledger.Spread) bool {
		others := slices.DeleteFunc(slices.Clone(s.Sites), func(site piece.Site) bool { return !slices.Contains(p.staying, site) })
		return slices.Contains(s.Sites, p.leaving) && len(others) < p.copies()
	})
}

// A search looks for the other copies of outputs. One through the 18,000 of ninety nights takes
// longer than a request may, so it goes on in the background, and later requests take up its result.
type search struct {
	departure
	ended  chan struct{}
	cancel context.CancelFunc

	mu sync.Mutex
	// enough says, of each version of a manifest that has been looked into, whether it can do without the site.
	enough  map[version]bool
	endedAt time.Time
}

type version struct {
	attempt  piece.Owner
	manifest ledger.Blob
}

// shortOutputs counts the outputs that keep a site from leaving. A drain asks again and again, perhaps
// for days, so it reads no manifest for as long as the records alone show that some do.
func (d *Desk) shortOutputs(ctx context.Context, p departure, outputs []ledger.Job) (short, unchecked int) {
	for _, j := range outputs {
		if p.isShort(j.Output) {
			short++
		}
	}
	if short > 0 {
		return short, 0
	}
	s := d.longSearch(ctx, p)
	if s == nil {
		s = d.beginSearch(ctx, p, outputs)
	}
	select {
	case <-s.ended:
	case <-time.After(askLimit):
		if old, _ := d.searches.Swap(p.leaving, s); old != nil && old != s {
			old.(*search).cancel()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, j := range outputs {
		if enough, known := s.enough[version{j.Attempt, j.Output.Manifest}]; !known {
			unchecked++
		} else if !enough {
			short++
		}
	}
	if short+unchecked > 0 && !s.endedAt.IsZero() {
		d.searches.CompareAndDelete(p.leaving, s)
	}
	return short, unchecked
}

// longSearch returns a search that an earlier request left running, if it still stands. One that has ended does
// so only while every site that stays answers, and misses no file.
func (d *Desk) longSearch(ctx context.Context, p departure) *search {
	found, _ := d.searches.Load(p.leaving)
	s, _ := found.(*search)
	if s == nil || !slices.Equal(s.staying, p.staying) {
		return nil
	}
	select {
	case <-s.ended:
	default:
		return s
	}
	if time.Since(s.endedAt) > searchGoodFor || slices.ContainsFunc(p.staying, func(at piece.Site) bool {
		missing, err := keep.Missing(ctx, d.Mesh, at)
		return missing > 0 || err != nil
	}) {
		return nil
	}
	return s
}

func (d *Desk) beginSearch(ctx context.Context, p departure, outputs []ledger.Job) *search {
	s := &search{departure: p, ended: make(chan struct{}), enough: map[version]bool{}}
	ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(s.ended)
		defer s.cancel()
		var looking errgroup.Group
		looking.SetLimit(outputsAtOnce)
		for _, j := range outputs {
			looking.Go(func() error {
				enough := d.hasEnoughCopies(ctx, p, j)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.enough[version{j.Attempt, j.Output.Manifest}] = enough
				return nil
			})
		}
		_ = looking.Wait() // none fails
		s.mu.Lock()
		defer s.mu.Unlock()
		s.endedAt = time.Now()
	}()
	return s
}

// hasEnoughCopies reports whether the sites that stay are named for an output's files at the one that leaves, and have them.
func (d *Desk) hasEnoughCopies(ctx context.Context, p departure, j ledger.Job) bool {
	ctx, cancel := context.WithTimeout(ctx, outputLimit)
	defer cancel()
	all, err := d.Ledger.Copies().Contents(ctx, j)
	if err != nil {
		return false
	}
	held := make([]map[piece.Hash]bool, len(p.staying))
	var asking sync.WaitGroup
	for i, at := range p.staying {
		asking.Go(func() { held[i] = d.heldAt(ctx, at, j.Attempt, all, p.leaving) })
	}
	asking.Wait()
	for file, h := range all.Holders {
		copies := 0
		for i, at := range p.staying {
			if slices.Contains(h.Sites, at) && held[i][all.Files[file].Hash] {
				copies++
			}
		}
		if copies < p.copies() && slices.Contains(h.Sites, p.leaving) {
			return false
		}
	}
	return true
}

// heldAt finds which of the files that a site shares with the leaving one it has for good. A silent site has none.
func (d *Desk) heldAt(ctx context.Context, at piece.Site, attempt piece.Owner, all ledger.Contents, leaving piece.Site) map[piece.Hash]bool {
	var neverDropped []piece.Hash
	var madeAgain []piece.File
	for file, h := range all.Holders {
		switch {
		case !slices.Contains(h.Sites, leaving):
		case h.MaySurvive(at):
			neverDropped = append(neverDropped, all.Files[file].Hash)
		case slices.Contains(h.Sites, at):
			madeAgain = append(madeAgain, all.Files[file])
		}
	}
	held := map[piece.Hash]bool{}
	holders, _ := site.LocateOwned(ctx, d.Mesh, at, map[piece.Owner][]piece.Hash{attempt: neverDropped})
	for hash := range holders {
		held[hash] = true
	}
	for _, file := range madeAgain { // an equal part may be in both lists
		held[file.Hash] = false
	}
	sound, _ := keep.Confirm(ctx, d.Mesh, at, attempt, madeAgain)
	for _, hash := range sound {
		held[hash] = true
	}
	return held
}
