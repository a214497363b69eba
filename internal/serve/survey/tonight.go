package survey

import (
	"context"
	"slices"
	"time"

	"braid/internal/ledger"
)

// lull is for how long no job must be open for the next one to begin another night.
const lull = 30 * time.Minute

// Tonight says how much of the work is done. It covers the jobs since the last lull, and is zero if none is open.
type Tonight struct {
	Since time.Time `json:"since,omitzero"`
	Jobs  int       `json:"jobs"`
	Ended int       `json:"ended"`
	// Done is a share, in which each job counts with the time that it runs, or is expected to.
	Done  float64 `json:"done"`
	Ahead Ahead   `json:"ahead"`
}

// Ahead is what has been shuffled before the jobs that will need it.
type Ahead struct {
	Slices int   `json:"slices"`
	Bytes  int64 `json:"bytes"`
}

func (s *Surveyor) readAhead(ctx context.Context, _ Ahead) (ahead Ahead, _ error) {
	all, err := ledger.SlicesOf(s.Ledger.Local()).All(ctx)
	for _, slice := range all {
		if slice.Published() {
			ahead.Slices, ahead.Bytes = ahead.Slices+1, ahead.Bytes+slice.Bytes
		}
	}
	return ahead, err
}

func (p *Picture) addTonight(past history) {
	jobs := slices.DeleteFunc(slices.Clone(p.Jobs), func(j Job) bool { return past.jobs[j.ID].Does(ledger.Compact) })
	oldestOpen := slices.IndexFunc(jobs, func(j Job) bool { return !j.State.Ended() })
	if oldestOpen < 0 {
		return
	}
	first := oldestOpen
	for i, j := range slices.Backward(jobs[:oldestOpen]) {
		if jobs[first].Submitted.Sub(j.Ended) < lull {
			first = i
		}
	}
	runs, done, all := earlierRunsOf(past), 0.0, 0.0
	for _, j := range jobs[first:] {
		takes, share := runningTime(past.jobs[j.ID]), 1.0
		if j.State.Ended() {
			p.Tonight.Ended++
		} else {
			usual, _ := runs.workLeft(past.jobs[j.ID], brief{})
			takes, share = usual.Left, j.Done
		}
		weight := max(takes, time.Second).Seconds()
		done, all = done+share*weight, all+weight
	}
	p.Tonight.Since, p.Tonight.Jobs, p.Tonight.Done = jobs[first].Submitted, len(jobs)-first, done/all
}

// runningTime leaves out what an ended job waited before its first stage.
func runningTime(j ledger.Job) time.Duration {
	stages := j.Histories.Joined().Stages
	if len(stages) == 0 {
		return 0
	}
	return max(0, j.Ended.Sub(j.Now)-stages[0].Began.Duration())
}
