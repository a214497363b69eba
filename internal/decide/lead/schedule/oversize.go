package schedule

import "braid/internal/decide/lead"

// A share's map output must all be on the site's disks at once, since every combine reads a
// range of every batch. If the first batches suggest that it is larger than the disks, letting
// the job fill them would evict every other job for nothing, and failing it would be a guess.
// So the stage is only measured: each batch is mapped once, and its file is deleted at once.
// The labels stay, with the sizes. That ends in one of two ways. What has been measured passes
// the size of the disks, and the job fails. Or the estimate falls below it, and the stage
// goes on as usual, and maps the deleted batches again.

// watchMaps starts and stops the measuring of a job's stages.
func (s survey) watchMaps(a *job) {
	for st := range a.Stages().All() {
		if mode := s.modeFor(st); mode != st.Mode() {
			s.propose.SetMode(a.Job, st, mode)
		}
	}
	if !a.Stages().Any(func(st *lead.Stage) bool { return st.Mode() == lead.Halt }) {
		a.disk.tooLargeSince = 0
	} else if a.disk.tooLargeSince == 0 {
		a.disk.tooLargeSince = s.now
	}
}

func (s survey) modeFor(st *lead.Stage) lead.Mode {
	switch share := st.Share(); {
	case projected(share) <= s.ceiling || st.IsResting():
		return lead.Keep
	case share.Output > s.ceiling && st.LeastOutput() > s.ceiling:
		return lead.Halt
	case share.Output > s.ceiling && share.Mapped == share.Batches:
		return lead.Keep // many of its files are equal
	}
	return lead.Measure
}

// projected supposes that the batches which are not mapped are like those that are. It goes by
// their rows' size as pieces, which is less than their files take at any step before that.
func projected(share lead.Share) int64 {
	return int64(float64(share.Output) * float64(share.Batches) / float64(max(share.Mapped, 1)))
}

// largestMaps returns what has been measured of the job's largest stage that is too large, and what that suggests for all of it.
func (a *job) largestMaps() (measured, all int64) {
	for st := range a.Stages().All() {
		if st.Mode() == lead.Halt && projected(st.Share()) > all {
			measured, all = st.LeastOutput(), projected(st.Share())
		}
	}
	return measured, all
}
