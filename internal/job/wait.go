package job

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/piece"
)

const (
	// goneAfter is how long a split must be missing while all of its site's nodes
	// are up. One that has just returned may not have listed its files yet.
	goneAfter = 10 * time.Second
	// missedAfter is how long a split must be missing before that is worth saying.
	missedAfter = 2 * time.Second
	// absentFor is how long a job without a deadline waits for dead nodes that
	// may hold a split's last copies.
	absentFor = 5 * time.Minute
)

// giveUp fails a job that waits for something that will not come, or not in time, or
// whose output is too large. A job that is merely late goes on: a late answer is better than none.
func (d *Driver) giveUp() {
	if d.publishing.manifest == nil {
		d.out.Fail = cmp.Or(d.out.Fail, outputFailure(d.output(), d.Allowance, d.Atlas.defaultOutput()))
	}
	tooLarge := d.cannotFit()
	d.settle()
	why, hopeless := d.stall()
	switch d.stalled = why != ""; {
	case d.out.Fail != "" || d.publishing.manifest != nil:
	case tooLarge != "":
		d.out.Fail = tooLarge
	case why == "":
	case hopeless:
		d.out.Fail = why + "; load its files again at that site, from any folder, then `braid retry` the job (`braid loads TABLE --lost` lists what is lost)"
	case d.Deadline != 0 && d.now >= max(d.Deadline, d.began+darkAfter): // a new driver has yet to hear of the pieces
		d.out.Fail = "the deadline passed while " + why
	}
}

// Waiting says in one sentence what holds the job up, if anything does.
func (d *Driver) Waiting() (why string) {
	if len(d.stages) == 0 {
		return ""
	}
	why, _ = d.stall()
	return cmp.Or(why, d.waitsForDisk())
}

// Stalled reports whether the job waits for something that no other job's end will bring.
func (d *Driver) Stalled() bool { return d.stalled }

// stall says what that is. Waiting for other jobs' scratch is not, and fails no job at its deadline.
func (d *Driver) stall() (why string, hopeless bool) {
	why, hopeless = d.holdUp(d.output())
	return cmp.Or(why, d.blockedSite()), hopeless
}

// holdUp says what a stage cannot go on without, if anything.
func (d *Driver) holdUp(st *stage) (why string, hopeless bool) {
	if why, hopeless := d.missingSplit(st); why != "" {
		return why, hopeless
	}
	if why := cmp.Or(d.darkSite(st), d.noSecondSite(st)); why != "" || st.isFinal() {
		return why, false
	}
	for _, earlier := range d.before(st) {
		if st.layout == nil || slices.Contains(st.spec.Wholes, earlier.spec.ID) || d.lacksPieces(st) {
			if why, hopeless := d.holdUp(earlier); why != "" {
				return why, hopeless
			}
		}
	}
	return "", false
}

func (d *Driver) missingSplit(st *stage) (why string, hopeless bool) {
	for _, sh := range st.shares {
		m, s, since := sh.Missing, d.sites[sh.site], d.now-sh.missing
		if m == nil || !s.live || since <= missedAfter || st.isFinal() {
			continue
		}
		if m.Unread != "" {
			return fmt.Sprintf("site %s cannot read table %s: %s", s.name, m.Table, m.Unread), false
		}
		why = fmt.Sprintf("every copy of split %v of table %s at %s is gone", m.Split, m.Table, s.name)
		if len(m.Absent) == 0 {
			return why, since > goneAfter
		}
		return fmt.Sprintf("%s, or on nodes that are down: %v", why, m.Absent), d.Deadline == 0 && since > absentFor
	}
	return "", false
}

func (d *Driver) noSecondSite(st *stage) (why string) {
	if st.last && d.isStranded() && !d.lacksRoom() {
		return "no second site can be reached to keep a copy of the output"
	}
	return ""
}

// lacksPieces reports whether some live share has no piece for a group that
// needs one, so that the stage may have to read its input again.
func (d *Driver) lacksPieces(st *stage) bool {
	return slices.ContainsFunc(st.groups, func(g *group) bool { return g.holders == 0 && d.reach(g) != st.layout.Whole() })
}

// darkSite names a dark site whose input the stage still needs.
func (d *Driver) darkSite(st *stage) (why string) {
	for i, sh := range st.shares {
		s := d.sites[sh.site]
		if s.live {
			continue
		}
		if what := d.onlyAt(st, i); what != "" {
			return fmt.Sprintf("site %s has been dark for %v, and %s", s.name, d.Atlas.Silent(s.name, d.now).Round(time.Second), what)
		}
	}
	return ""
}

// onlyAt says what the live sites lack of a dark share, if anything.
func (d *Driver) onlyAt(st *stage, share int) (what string) {
	if st.layout == nil || st.layout.Open.Contains(piece.Share(share)) {
		if st.shares[share].mapped() {
			return ""
		}
		return fmt.Sprintf("its input to %q is not mapped", st.spec.Title)
	}
	lacking := 0
	for _, g := range st.groups {
		lacking += count(g.holders == 0 && !d.reach(g).Contains(piece.Share(share)))
	}
	if lacking == 0 {
		return ""
	}
	return fmt.Sprintf("only it has its pieces of %d of the %d groups of %q", lacking, len(st.groups), st.spec.Title)
}

// reach is the shares that are in some piece at a live site.
func (d *Driver) reach(g *group) (cover piece.Cover) {
	for i, s := range d.sites {
		for _, p := range g.held[i].Pieces {
			if s.live {
				cover |= p.Cover
			}
		}
	}
	return cover
}
