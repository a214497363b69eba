package lead

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file says who is offered free slots, in what order. Rank alone would map
// the largest job last, and leave the links idle until then and the processors
// idle after; and it could starve a job. So two quotas go before it.

const (
	// linksShare is for large jobs, to keep the links full.
	linksShare = 2.0 / 3
	// oldestShare is for the oldest job, whatever its rank.
	oldestShare = 1.0 / 16
)

// isSmall reports whether the job, with under 16 MiB, is over in a moment.
func (a *attempt) isSmall() bool { return a.rank.Work <= 24 }

// wantsLinks reports whether the job, with 32 MiB or more, can keep links busy.
func (a *attempt) wantsLinks() bool { return a.rank.Work >= 26 }

// isLarge reports whether the job, with 64 MiB or more, takes much room on the disks.
func (a *attempt) isLarge() bool { return a.rank.Work >= 27 }

// length counts a job as four times as large for each stage to come. Left to the
// end, its stages would run one after another with nothing else to fill the gaps.
func (a *attempt) length() int { return a.rank.Work + 2*a.rank.Later }

// A quota is a share of the site's slots. It counts time, not tasks: a large
// job's tasks are far longer than a small one's, and a small site has no whole
// slot to give.
type quota struct {
	share   float64
	slots   float64 // that share of the present ones
	running int
	ended   int     // since the last decision, but still counted as running
	credit  float64 // slot-seconds
}

func (q *quota) accrue(slots int, elapsed time.Duration) {
	const most = 0.5 // what goes unused is not saved up
	q.slots = q.share * float64(slots)
	q.credit = min(most, q.credit+(q.slots-float64(q.running))*elapsed.Seconds())
	q.running, q.ended = q.running-q.ended, 0
}

// spent reports whether it may start no more tasks for now. No quota is no limit.
func (q *quota) spent() bool {
	return q != nil && (q.credit <= 0 || float64(q.running) >= math.Ceil(q.slots))
}

// A turn is one attempt's chance at the free slots.
type turn struct {
	*attempt
	quota     *quota
	stepsOnly bool
}

func (l *Lead) turns() (turns []turn) {
	waiting := slices.DeleteFunc(slices.Clone(l.attempts), func(a *attempt) bool { return len(a.wanted) == len(a.sends) })
	if len(waiting) > 1 {
		oldest := slices.MinFunc(waiting, func(a, b *attempt) int { return cmp.Compare(a.rank.Seq, b.rank.Seq) })
		turns = append(turns, turn{attempt: oldest, quota: &l.forOldest})
	}
	for len(waiting) > 0 {
		n := 1
		for n < len(waiting) && waiting[n].rank.Priority == waiting[0].rank.Priority && waiting[n].rank.Deadline == waiting[0].rank.Deadline {
			n++
		}
		turns, waiting = append(turns, l.turnsAmong(waiting[:n])...), waiting[n:]
	}
	return turns
}

// turnsAmong orders jobs of one priority and deadline. The links' quota goes to
// probes and the groups that are under way, and then to the longest job. Every lead sees
// the same ranks, so all work on the same one.
func (l *Lead) turnsAmong(peers []*attempt) (turns []turn) {
	large := slices.DeleteFunc(slices.Clone(peers), func(a *attempt) bool { return !a.wantsLinks() })
	for _, a := range large {
		turns = append(turns, turn{a, &l.forLinks, true})
	}
	slices.SortStableFunc(large, func(a, b *attempt) int { return b.length() - a.length() })
	for _, a := range large {
		turns = append(turns, turn{attempt: a, quota: &l.forLinks})
	}
	for _, a := range peers {
		turns = append(turns, turn{attempt: a})
	}
	return turns
}
