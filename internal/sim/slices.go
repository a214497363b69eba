package sim

import (
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/ledger"
)

// A slice has no attempt or parts until it is published. Every site learns at once that it has been dropped.
type slice struct {
	job.Published
	table   string
	dropped bool
	series  *series
	job     *query // that makes it, unless it was put in place
}

func (s *slice) isRunning() bool { return s.job != nil && !s.job.State.Ended() }

// hold puts each part on two nodes of its sites, as the slice's job would have. One of them follows from its range.
func (s *slice) hold(w *world) {
	for _, part := range s.Parts {
		for _, name := range part.Sites {
			nodes := w.byName[name].nodes
			ranged := int(xxh3.Hash(part.Range.From) % uint64(len(nodes)))
			nodes[ranged].hold(s.Attempt, part.File, true)
			if len(nodes) > 1 {
				nodes[(ranged+1+w.rng.IntN(len(nodes)-1))%len(nodes)].hold(s.Attempt, part.File, true)
			}
		}
	}
}

func (w *world) sliceOf(owner piece.Owner) *slice {
	if at := slices.IndexFunc(w.slices, func(s *slice) bool { return s.Attempt == owner }); at >= 0 {
		return w.slices[at]
	}
	return nil
}

func (s *slice) fate() ledger.Fate {
	if s.dropped {
		return ledger.Fate{Life: ledger.Dead}
	}
	files := map[piece.Hash]bool{}
	for _, part := range s.Parts {
		files[part.Hash] = true
	}
	return ledger.Fate{Life: ledger.Kept, Files: files}
}

// unscanned has, by side, the units that a feed's slices stand for.
type unscanned map[int][]piece.Unit

// lookUpSlices is as in package site.
func (t *leadership) lookUpSlices(r *lead.Resolve) unscanned {
	units := unscanned{}
	for _, read := range r.Feed.Slices {
		s := t.sliceOf(read.Attempt)
		if r.Parts, units[read.Side] = append(r.Parts, s.Parts), append(units[read.Side], s.Units...); s.dropped {
			r.Unread = append(r.Unread, s.Attempt)
		}
	}
	t.witness.overhear(units)
	return units
}
