package watch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// GiveUp says why the job should fail, if it waits for something that will not come, or not in time, or
// if it or its output is too large. A job that is merely late goes on: a late answer is better than none.
// It reports too whether what is lost was made from an attached file, so that a new attempt may do better.
func (w *Watch) GiveUp(allowance piece.Allowance, tooLarge string) (reason string, relist bool) {
	why, lost := w.stall()
	if w.missingPart = nil; lost != nil && w.config.IsOutput(lost.Table) {
		w.missingPart, lost = lost, nil // other sites may have it, and the driver's office asks them
	}
	if !w.stalled {
		w.stalledAt = w.view.Now()
	}
	if w.stalled = why != ""; w.view.IsPublishing() {
		return "", false
	}
	switch tooLarge = cmp.Or(w.OverLimit(allowance), tooLarge); {
	case tooLarge != "" || why == "":
		return tooLarge, false
	case lost != nil && lost.Attached:
		return why, true
	case lost != nil:
		return why + "; load its files again at that site, from any folder, then `braid retry` the job (`braid loads TABLE --lost` lists what is lost)", false
	case w.config.Deadline != 0 && w.view.Now() >= max(w.config.Deadline, w.began+atlas.DarkAfter): // a new driver has yet to hear of the pieces
		return Overdue(true, why), false
	case w.config.Deadline == 0 && w.view.Now()-w.stalledAt > LongestWait:
		return Overdue(false, why), false
	}
	return "", false
}

// Overdue is the reason of a job that has waited as long as it may.
func Overdue(hasDeadline bool, why string) string {
	if hasDeadline {
		return "the deadline passed while " + why
	}
	return fmt.Sprintf("it has waited %v, the most without a --deadline, and still %s", LongestWait, why)
}

// Waiting says in one sentence what holds the job up, if anything does.
func (w *Watch) Waiting() (why string) {
	if w.view.Output() == nil {
		return ""
	}
	why, _ = w.stall()
	return cmp.Or(why, w.WaitsForDisk())
}

// Stalled reports whether the job waits for something that no other job's end will bring.
func (w *Watch) Stalled() bool { return w.stalled }

// MissingPart names a part of another job's output that this one waits for, since the site which should read it has none.
func (w *Watch) MissingPart() *order.Missing { return w.missingPart }

// stall says what that is. Waiting for other jobs' scratch is not, and fails no job at its deadline.
func (w *Watch) stall() (why string, lost *order.Missing) {
	why, lost = w.holdUp(w.view.Output())
	return cmp.Or(why, w.blockedSite()), lost
}

// holdUp says what a stage cannot go on without, if anything.
func (w *Watch) holdUp(st *rules.Stage) (why string, lost *order.Missing) {
	if why, lost := w.missingSplit(st); why != "" {
		return why, lost
	}
	if why := cmp.Or(w.DarkSite(st), regionIsDown(w.view, st), w.noSecondSite(st)); why != "" || st.IsFinal() {
		return why, nil
	}
	for _, earlier := range st.Sources() {
		// A stage that lacks some pieces may have to read its input again.
		if !st.IsCut() || slices.Contains(st.Spec().Wholes, earlier.Spec().ID) || w.lacking(st, st.Whole()) > 0 {
			if why, lost := w.holdUp(earlier); why != "" {
				return why, lost
			}
		}
	}
	return "", nil
}

func (w *Watch) missingSplit(st *rules.Stage) (why string, lost *order.Missing) {
	for _, sh := range st.Shares() {
		m, s, since := sh.Missing, w.sites[sh.Site], w.view.Now()-sh.MissingSince
		if m == nil || !w.isLive(sh.Site) || since <= missedAfter || st.IsFinal() {
			continue
		}
		if m.Unread != "" {
			return fmt.Sprintf("site %s cannot read table %s: %s", s.name, m.Table, m.Unread), nil
		}
		why = fmt.Sprintf("every copy of split %v of table %s at %s is gone", m.Split, m.Table, s.name)
		if m.ListOf != "" {
			why = fmt.Sprintf("every copy of the list of the splits of %s of table %s at %s is gone", m.ListOf, m.Table, s.name)
		}
		if w.config.IsOutput(m.Table) {
			return fmt.Sprintf("site %s has no live copy of part %v of %s", s.name, m.Split, m.Table), m
		}
		hopeless := since > goneAfter
		if len(m.Absent) > 0 {
			why, hopeless = fmt.Sprintf("%s, or on nodes that are down or cannot read their disks: %v", why, m.Absent), since > absentFor && (w.config.Deadline == 0 || m.Attached)
		}
		if hopeless {
			return why, m
		}
		return why, nil
	}
	return "", nil
}

func (w *Watch) noSecondSite(st *rules.Stage) (why string) {
	if st.IsOutput() && w.router.Report().IsStranded() && !w.LacksRoom() {
		return "no second site can be reached to keep a copy of the output"
	}
	return ""
}

// DarkSite names a dark site whose input the stage still needs.
func (w *Watch) DarkSite(st *rules.Stage) (why string) {
	for i, sh := range st.Shares() {
		s := w.sites[sh.Site]
		if w.isLive(sh.Site) {
			continue
		}
		if what := w.onlyAt(st, i); what != "" && w.config.Atlas.Stranded(s.name, w.view.Now()) > 0 {
			return fmt.Sprintf("site %s cannot connect to any other site, and %s", s.name, what)
		} else if what != "" {
			return fmt.Sprintf("site %s has been dark for %v, and %s", s.name, w.config.Atlas.Silent(s.name, w.view.Now()).Round(time.Second), what)
		}
	}
	return ""
}

// onlyAt says what the live sites lack of a dark share, if anything.
func (w *Watch) onlyAt(st *rules.Stage, share int) (what string) {
	if st.Open().Contains(piece.Share(share)) {
		if !st.Unmapped().Contains(piece.Share(share)) {
			return ""
		}
		return fmt.Sprintf("its input to %q is not mapped", st.Spec().Title)
	}
	if lacking := w.lacking(st, piece.Share(share)); lacking > 0 {
		_, groups := st.Progress()
		return fmt.Sprintf("only it has its pieces of %d of the %d groups of %q", lacking, groups, st.Spec().Title)
	}
	return ""
}

// lacking counts the groups that have no part, and of which live sites' pieces miss some of these shares.
func (w *Watch) lacking(st *rules.Stage, shares piece.Cover) (groups int) {
	for g := range st.Groups() {
		missed := shares
		for site := range w.view.Live().All() {
			for p := range g.Pieces(site) {
				missed &^= p.Cover
			}
		}
		if g.Holders() == 0 && missed != 0 {
			groups++
		}
	}
	return groups
}
