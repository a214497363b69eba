package job

import (
	"cmp"
	"fmt"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file is the driver's part in a job's limits. It enforces the one on output,
// since only it sees all parts. Leads enforce those on scratch and running time,
// and nodes that on spill; the driver passes the limits and the running time
// between them (see lead/limits.go).

// A meter is what sites have reported of a job's use of their slots.
type meter struct {
	ran    time.Duration // the highest running time
	shared time.Duration // the one that sites are told, which moves in steps
	stalls []order.Stall // by site
}

func (m *meter) hear(site int, r order.Report) {
	if m.ran = max(m.ran, r.Ran); m.ran >= m.shared+order.RanStep {
		m.shared = m.ran
	}
	if r.Stall != nil {
		m.stalls[site] = *r.Stall
	} else if r.Fresh {
		m.stalls[site] = order.Stall{}
	}
}

// worstStall finds the live site where the job has held slots for longest without
// progress or, failing that, has waited longest behind one that does.
func (m *meter) worstStall(sites []*site) (worst order.Stall, sentence string) {
	var at piece.Site
	for i, stall := range m.stalls {
		if sites[i].live && cmp.Or(count(stall.Holds())-count(worst.Holds()), cmp.Compare(stall.For, worst.For)) > 0 {
			worst, at = stall, sites[i].name
		}
	}
	if worst.Holds() {
		sentence = fmt.Sprintf("it holds slots at %s without progress: its tasks there have run for %v and none has ended; it has %d under way, the oldest %s",
			at, worst.For.Round(time.Second), worst.Tasks, worst.Task)
	} else if worst.Waits() {
		sentence = fmt.Sprintf("it waits for slots at %s, where another job holds them without progress; `braid doctor` names that job", at)
	}
	return worst, sentence
}

// outputFailure says why the job must fail, if the parts that it has made so far
// are more than it may publish.
func outputFailure(output *stage, allowance piece.Allowance, byDefault int64) (why string) {
	var bytes, parts int64
	for _, g := range output.groups {
		if g.part != nil {
			bytes, parts = bytes+g.part.File.Size, parts+1
		}
	}
	limit := cmp.Or(allowance.Limit(piece.Output), byDefault)
	if limit == 0 || bytes <= limit {
		return ""
	}
	usage := fmt.Sprintf("%d of the %d parts of %q come to %s", parts, len(output.groups), output.spec.Title, piece.Output.Format(bytes))
	return allowance.Exceeded(piece.Output, limit, usage, "whose copies would take half of the cluster's disks")
}

// defaultOutput is the size of an output whose copies, on two nodes at each of two
// sites, would take half of all disks. It is 0, for no limit, until every site has said what it has.
func (a *Atlas) defaultOutput() (bytes int64) {
	// Below this, it is the disks that are at fault and not the job, which waits for them.
	const least = 64 << 20
	for _, s := range a.sites {
		if s.DiskSize == 0 {
			return 0
		}
		bytes += s.DiskSize / int64(min(2, max(s.Nodes, 1)))
	}
	return max(least, bytes/int64(min(2, max(len(a.sites), 1)))/2)
}
