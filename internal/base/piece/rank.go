package piece

import (
	"cmp"
	"math"
)

// A Rank orders work wherever it queues: for task slots and for links.
type Rank struct {
	Priority int   // higher goes first
	Deadline int64 // then earlier, in Unix seconds; 0 is none
	Work     int   // then less work left: see WorkOf
	Seq      int64 // then older
	// Chain counts the longest chain of its user's open jobs that wait for this one. Unless a job is over in a moment, the longer
	// chain goes before less work, since the jobs of a chain cannot make up for lost time by running side by side.
	Chain int `cbor:",omitempty"`
	// HeadStart is taken off Work when jobs are compared, for one whose end leaves the links idle for long.
	HeadStart int `cbor:",omitempty"`
	// User submitted the job. It is not compared: users of one priority
	// get equal shares of a queue, and Compare orders the jobs within a share.
	User string `cbor:",omitempty"`
	// Turn orders jobs for disk space: the lower goes first. It is a time in Unix
	// milliseconds, fixed when the job is admitted (driver/admit.go).
	Turn int64 `cbor:",omitempty"`
	// Stalled says that the job waits for something that no other job can give it, such as a dark site.
	Stalled bool `cbor:",omitempty"`
}

// IsBackground reports whether the job is to use only what other jobs leave idle.
func (r Rank) IsBackground() bool { return r.Priority < 0 }

// AheadPriority is that of work which is done ahead of time, and which nobody has asked for. It is below any that a user can give.
const AheadPriority = math.MinInt32 - 1

// IsAhead reports whether the work may starve. It has none of the turns that keep other work from that, since those are taken from users' jobs.
func (r Rank) IsAhead() bool { return r.Priority <= AheadPriority }

// Rivals reports whether the job will take enough of the links to matter to another. One in the background takes none from one that is not.
func (r Rank) Rivals(other Rank) bool {
	return r.Work >= LongWork && (!r.IsBackground() || other.IsBackground())
}

// OnLink is the rank of a job's file on a link. A job that has only a brief use for the link passes those that have less work left
// in all. It does not pass the head of a longer chain, since dozens of jobs can each stay brief for a whole night.
func (r Rank) OnLink(brief bool) Rank {
	const pastAnyWork = 64
	if brief {
		r.HeadStart += pastAnyWork
	}
	return r
}

// WorkOf measures a job's work, given the seconds that it would keep the whole cluster busy. So the
// same bytes are much work for slow links and few slots, and little for fast and many. The scale is
// logarithmic, so that a rank seldom changes: each step doubles the time, and one second is 27.
func WorkOf(seconds float64) int {
	_, exponent := math.Frexp(max(seconds, 1e-6))
	return exponent + 26
}

// LeastSeconds is the shortest time for which WorkOf gives the job's work.
func (r Rank) LeastSeconds() float64 { return math.Ldexp(1, r.Work-WorkOf(1)) }

const (
	// SmallWork is the most of a job that is over in a moment: under a quarter of a second.
	SmallWork = 24
	// LongWork is the least of a job that can keep the links busy: half a second.
	LongWork = 26
)

// CompareForDisk is negative if r has the better claim to disk space. Unlike Compare it does
// not change as jobs advance, or two of them could take each other's space for ever.
func (r Rank) CompareForDisk(s Rank) int {
	if r.Stalled != s.Stalled {
		if r.Stalled {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(s.Priority, r.Priority), cmp.Compare(r.Turn, s.Turn), cmp.Compare(r.Seq, s.Seq))
}

// Compare is negative if r goes before s.
func (r Rank) Compare(s Rank) int {
	return cmp.Or(
		cmp.Compare(s.Priority, r.Priority),
		r.CompareDeadlines(s),
		cmp.Compare(min(r.Work, SmallWork+1), min(s.Work, SmallWork+1)),
		cmp.Compare(s.Chain, r.Chain),
		cmp.Compare(r.Work-r.HeadStart, s.Work-s.HeadStart),
		cmp.Compare(r.Seq, s.Seq),
	)
}

// CompareDeadlines is negative if r is due before s.
func (r Rank) CompareDeadlines(s Rank) int {
	return cmp.Compare(uint64(r.Deadline-1), uint64(s.Deadline-1)) // none wraps round to last
}
