package lead

import (
	"braid/internal/piece"
)

// A share's map output must all be on the site's disks at once, since every combine reads a
// slice of every batch. If the first batches suggest that it is larger than the disks, letting
// the job fill them would evict every other job for nothing, and failing it would be a guess.
// So the stage is only measured: each batch is mapped once, and its file is deleted at once.
// The labels stay, with the sizes. That ends in one of two ways. What has been measured passes
// the size of the disks, and the job fails. Or the estimate falls below it, and the stage
// goes on as usual, and maps the deleted batches again.

// watchMaps starts and stops the measuring of an attempt's stages.
func (s survey) watchMaps(a *attempt) {
	tooLarge := false
	for _, st := range a.stages {
		measuring, over := st.projected() > s.ceiling && !st.resting, false
		if measuring && st.all.bytes > s.ceiling {
			over = st.measured() > s.ceiling
			measuring = over || st.all.unmapped > 0
		}
		if measuring != st.measuring || over != st.tooLarge {
			st.measuring, st.tooLarge, a.dirty = measuring, over, true
		}
		tooLarge = tooLarge || over
	}
	if !tooLarge {
		a.disk.tooLargeSince = 0
	} else if a.disk.tooLargeSince == 0 {
		a.disk.tooLargeSince = s.now
	}
}

// projected supposes that the batches which are not mapped are like those that are. It goes by
// their rows' size as pieces, which is less than their files take at any step before that.
func (st *stage) projected() int64 {
	mapped := len(st.batches) - st.all.unmapped
	if mapped == 0 {
		return 0
	}
	return int64(float64(st.all.bytes) * float64(len(st.batches)) / float64(mapped))
}

// measured is the least space that the batches mapped so far can take. Equal files are stored once.
func (st *stage) measured() (size int64) {
	seen := map[piece.Hash]bool{}
	for _, b := range st.batches {
		if b.output != nil && !seen[b.output.File.Hash] {
			seen[b.output.File.Hash] = true
			size += min(b.output.Tight, b.output.File.Size)
		}
	}
	return size
}

// largestMaps returns what has been measured of the attempt's largest stage that is too large, and what that suggests for all of it.
func (a *attempt) largestMaps() (measured, projected int64) {
	for _, st := range a.stages {
		if st.tooLarge && st.projected() > projected {
			measured, projected = st.measured(), st.projected()
		}
	}
	return measured, projected
}

// measure wants the maps whose size is not known, and deletes the files of the others.
func (p planner) measure() {
	for i, b := range p.stage.batches {
		if p.mapped(i) != nil {
			p.discard(p.mappedLabel(i), nil)
		} else if b.output == nil && !p.stage.tooLarge {
			p.stage.effort++
			p.planMap(i)
		}
	}
}
