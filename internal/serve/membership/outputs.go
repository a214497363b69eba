package membership

// This file makes sure that every output can do without a site that is leaving.
//
// A manifest goes on naming a site that has lost its copy, or whose copy has rotted, so each site that stays reads its own back.
// Nothing that is under way can then take one of those copies. The ledger gives up no copy for the sake of one at a site
// that is draining. And a site that once gave up its copy may have a late deletion coming, but reading the
// file fences that out (ledger/copies.go).

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/storage/keep"
)

// timeToRead allows for so many bytes at 10 MB/s, which is a slow disk that has other work too.
func timeToRead(bytes int64) time.Duration { return time.Duration(bytes/10e6) * time.Second }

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

// outputClaim has a key that changes with the output's manifest, and with the terms on which it is checked.
func outputClaim(j ledger.Job, terms any, check func(context.Context) ([]string, bool)) claim {
	return claim{fmt.Sprint(j.Attempt, j.Output.Manifest, terms), "job " + string(j.ID), check}
}

// copiedWithin is how long the keepers may take to notice that a new output needs another copy.
const copiedWithin = 2 * time.Minute

// outputsAt lists the outputs that name the leaving site. A job that began before the drain may publish there at any moment,
// even between `braid drain` and `braid remove`. Such a fresh output is only counted while its copies are being made, so that a removal waits for it and is not refused.
func outputsAt(ctx context.Context, book *ledger.Ledger, p departure, drainBegan time.Time) (outputs []ledger.Job, fresh int, err error) {
	kept, err := book.Copies().AllKept(ctx)
	for _, j := range kept {
		switch {
		case j.Life(j.Attempt) != ledger.Kept || !slices.Contains(j.Output.Sites, p.leaving):
		case p.isShort(j.Output) && j.Ended.After(drainBegan) && time.Since(j.Ended).Abs() < copiedWithin+timeToRead(j.Output.Bytes):
			fresh++
		default:
			outputs = append(outputs, j)
		}
	}
	return outputs, fresh, err
}

// judgeOutputs finds the outputs that keep a site from leaving. A drain asks again and again, perhaps
// for days, so it reads nothing for as long as the records alone show that some do.
// The site's other claims are judged with them.
func (d *Manager) judgeOutputs(
	ctx context.Context, q inquiry, p departure, outputs []ledger.Job, claims ...claim,
) (v verdict) {
	for _, j := range outputs {
		c := outputClaim(j, p.copies(), func(ctx context.Context) ([]string, bool) { return d.hasEnoughCopies(ctx, p, j) })
		if claims = append(claims, c); p.isShort(j.Output) {
			v.Failed = append(v.Failed, c.of)
		}
	}
	if len(v.Failed) > 0 || len(claims) == 0 {
		return v
	}
	return d.proofFor(q.Name).judge(ctx, q, d.witnessesAmong(ctx, p.staying), claims)
}

// witnessesAmong leaves out the sites that do not answer. The others stand for as long as they miss no more files.
func (d *Manager) witnessesAmong(ctx context.Context, sites []piece.Site) witnesses {
	ctx, cancel := context.WithTimeout(ctx, askLimit/2)
	defer cancel()
	found := witnesses{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, site := range sites {
		asking.Go(func() {
			missing, err := keep.Missing(ctx, d.Mesh, site)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && missing.Counting {
				found[string(site)] = math.MaxUint64
			} else if err == nil {
				found[string(site)] = uint64(missing.Files)
			}
		})
	}
	asking.Wait()
	return found
}

// hasEnoughCopies reports whether the sites that stay are named for an output's files at the one that leaves, and can read them.
func (d *Manager) hasEnoughCopies(ctx context.Context, p departure, j ledger.Job) (readers []string, enough bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute+timeToRead(j.Output.Bytes))
	defer cancel()
	all, err := d.Ledger.Copies().Contents(ctx, j)
	if err != nil {
		return nil, false
	}
	held := make([]map[piece.Hash]bool, len(p.staying))
	var asking sync.WaitGroup
	for i, at := range p.staying {
		asking.Go(func() { held[i] = d.heldAt(ctx, at, j.Attempt, all, p.leaving) })
	}
	asking.Wait()
	for i, at := range p.staying {
		if len(held[i]) > 0 {
			readers = append(readers, string(at))
		}
	}
	for file, h := range all.Holders {
		copies := 0
		for i, at := range p.staying {
			if slices.Contains(h.Sites, at) && held[i][all.Files[file].Hash] {
				copies++
			}
		}
		if copies < p.copies() && slices.Contains(h.Sites, p.leaving) {
			return nil, false
		}
	}
	return readers, true
}

// heldAt has a site read the files that it shares with the leaving one, and gives those that are sound. A silent site has none.
func (d *Manager) heldAt(ctx context.Context, at piece.Site, attempt piece.Owner, all ledger.Contents, leaving piece.Site) map[piece.Hash]bool {
	var shared []piece.File
	for file, h := range all.Holders {
		if slices.Contains(h.Sites, leaving) && slices.Contains(h.Sites, at) {
			shared = append(shared, all.Files[file])
		}
	}
	held := map[piece.Hash]bool{}
	if at != d.Mesh.Self().Site() && !d.Mesh.Reachable(at) {
		return held
	}
	sound, _ := keep.Confirm(ctx, d.Mesh, at, attempt, shared)
	for _, hash := range sound {
		held[hash] = true
	}
	return held
}
