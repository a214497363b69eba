package explain

import (
	"braid/internal/base/piece"
)

// Causes lists what holds the job up or, if nothing does, the slowest part of its work.
func (j Job) Causes() []piece.Cause {
	if causes := j.watch.Causes(); causes != nil {
		return causes
	}
	if slowest := j.Outlook().Slowest; slowest.Kind != "" {
		return []piece.Cause{slowest}
	}
	return nil
}

// A Begun stage has been given its input.
type Begun struct {
	ID           piece.ID
	Title        string
	Mapped, Done bool
}

// Begun is cheap enough to call after every decision.
func (j Job) Begun() (stages []Begun) {
	for _, st := range j.view.Stages() {
		if done, all := st.Progress(); st.IsFed() {
			stages = append(stages, Begun{st.Spec().ID, st.Spec().Title, st.Unmapped() == 0, all > 0 && done == all})
		}
	}
	return stages
}

// CPU is the processor time of the attempt's tasks, as far as the sites have reported it.
func (j Job) CPU() piece.Millis { return j.watch.CPU() }
