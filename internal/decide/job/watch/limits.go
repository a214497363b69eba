package watch

import (
	"cmp"
	"fmt"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/order"
)

// This file is the driver's part in a job's limits. It enforces those on output and egress,
// since only it sees all sites. Leads enforce those on scratch and running time,
// and nodes that on spill; the driver passes the limits and the running time
// between them (see lead/limits.go).

// WorstStall finds the live site where the job has held slots for longest without
// progress or, failing that, has waited longest behind one that does.
func (w *Watch) WorstStall() (worst order.Stall, at piece.Site, sentence string) {
	for i := range w.view.Live().All() {
		if s := w.sites[i]; s.stall.Holds() && !worst.Holds() || s.stall.Holds() == worst.Holds() && s.stall.For > worst.For {
			worst, at = s.stall, s.name
		}
	}
	if worst.Holds() {
		sentence = fmt.Sprintf("it holds slots at %s without progress: its tasks there have run for %v and none has ended; it has %d under way, the oldest %s",
			at, worst.For.Round(time.Second), worst.Tasks, worst.Task)
	} else if worst.Waits() {
		sentence = fmt.Sprintf("it waits for slots at %s, where another job holds them without progress; `braid doctor` names that job", at)
	}
	return worst, at, sentence
}

// OverLimit says why the job must fail, if it has sent too much, or the parts that it has made so far are more than it may publish.
func (w *Watch) OverLimit(allowance piece.Allowance) (why string) {
	if limit := allowance.Limit(piece.Egress); limit > 0 {
		if sent := w.Traffic().Total(); sent > limit {
			return allowance.Exceeded(piece.Egress, limit, "its sites have sent, or were about to send, "+piece.Egress.Format(sent), "")
		}
	}
	return w.overOutput(allowance)
}

func (w *Watch) overOutput(allowance piece.Allowance) (why string) {
	output := w.view.Output()
	var bytes, parts int64
	for g := range output.Groups() {
		if part, known := g.Part(); known {
			bytes, parts = bytes+part.File.Size, parts+1
		}
	}
	limit := cmp.Or(allowance.Limit(piece.Output), defaultOutput(w.config.Atlas))
	if limit == 0 || bytes <= limit {
		return ""
	}
	_, groups := output.Progress()
	usage := fmt.Sprintf("%d of the %d parts of %q come to %s", parts, groups, output.Spec().Title, piece.Output.Format(bytes))
	return allowance.Exceeded(piece.Output, limit, usage, "whose copies would take half of the cluster's disks")
}

// defaultOutput is the size of an output whose copies, on two nodes at each of two
// sites, would take half of all disks. It is 0, for no limit, until every site has said what it has.
func defaultOutput(a *atlas.Atlas) (bytes int64) {
	sites := a.Sites()
	for _, name := range sites {
		s := a.Bulletin(name)
		if s.DiskSize == 0 {
			return 0
		}
		bytes += s.DiskSize / int64(min(2, max(s.Nodes, 1)))
	}
	return max(leastOutput, bytes/int64(min(2, max(len(sites), 1)))/2)
}
