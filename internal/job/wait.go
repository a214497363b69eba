package job

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/piece"
)

const (
	// goneAfter is how long a split must be missing while all of its site's nodes
	// are up. One that has just returned may not have listed its files yet.
	goneAfter = 10 * time.Second
	// absentFor is how long a job without a deadline waits for dead nodes that
	// may hold a split's last copies.
	absentFor = 5 * time.Minute
)

// giveUp fails a job that waits for something that will not come, or not in time.
// A job that is merely late goes on: a late answer is better than none.
func (d *Driver) giveUp() {
	why, hopeless := d.holdUp(d.stages[len(d.stages)-1])
	switch {
	case why == "" || d.out.Fail != "" || d.publishing.manifest != nil:
	case hopeless:
		d.out.Fail = why + "; load it again, then retry the job"
	case d.Deadline != 0 && d.now >= max(d.Deadline, d.began+darkAfter): // a new driver has yet to hear of the pieces
		d.out.Fail = "the deadline passed while " + why
	}
}

// Waiting says in one sentence what holds the job up, if anything does.
func (d *Driver) Waiting() (why string) {
	if len(d.stages) > 0 {
		why, _ = d.holdUp(d.stages[len(d.stages)-1])
	}
	return why
}

// holdUp says what a stage cannot go on without, if anything.
func (d *Driver) holdUp(st *stage) (why string, hopeless bool) {
	for _, sh := range st.shares {
		if m, name := sh.Missing, d.sites[sh.site].name; m != nil && d.sites[sh.site].live && d.now-sh.missing > 2*time.Second && !st.isFinal() {
			if m.Unread != "" {
				return fmt.Sprintf("site %s cannot read table %s: %s", name, m.Table, m.Unread), false
			}
			why = fmt.Sprintf("every copy of split %v of table %s at %s is gone", m.Split, m.Table, name)
			if len(m.Absent) == 0 {
				return why, d.now-sh.missing > goneAfter
			}
			return fmt.Sprintf("%s, or on nodes that are down: %v", why, m.Absent), d.Deadline == 0 && d.now-sh.missing > absentFor
		}
	}
	for _, sh := range st.shares {
		if s := d.sites[sh.site]; s.live && d.Atlas.bulletin(s.name).Full && !st.isFinal() && (st.layout == nil && !sh.mapped() || d.lacksPieces(st)) {
			return fmt.Sprintf("every disk at site %s is full; drop outputs or partitions there, or add space", s.name), false
		}
	}
	if dark := d.darkShares(st); len(dark) > 0 {
		name := d.sites[dark[0].site].name
		return fmt.Sprintf("site %s has been dark for %v, and %s", name, d.Atlas.Silent(name, d.now).Round(time.Second), dark[0].what), false
	}
	if st.last && st.isFinal() && slices.ContainsFunc(st.groups, func(g *group) bool { return !g.done && g.holders.count() < 2 && len(g.spread) == 0 && len(d.sites) > 1 }) {
		return "no second site can be reached to keep a copy of the output", false
	}
	for _, earlier := range d.stages {
		if st.follows(earlier) && !st.isFinal() && (st.layout == nil || slices.Contains(st.spec.Wholes, earlier.spec.ID) || d.lacksPieces(st)) {
			if why, hopeless = d.holdUp(earlier); why != "" {
				return why, hopeless
			}
		}
	}
	return "", false
}

// lacksPieces reports whether some live share has no piece for a group that
// needs one, so that the stage may have to read its input again.
func (d *Driver) lacksPieces(st *stage) bool {
	return slices.ContainsFunc(st.groups, func(g *group) bool { return g.holders == 0 && d.reach(g) != st.layout.Whole() })
}

type darkShare struct {
	site int
	what string
}

// darkShares lists the dark sites whose input the stage still needs.
func (d *Driver) darkShares(st *stage) (dark []darkShare) {
	for i, sh := range st.shares {
		if d.sites[sh.site].live {
			continue
		}
		if st.layout == nil || st.layout.Open.Contains(piece.Share(i)) {
			if !sh.mapped() {
				dark = append(dark, darkShare{sh.site, fmt.Sprintf("its input to %q is not mapped", st.spec.Title)})
			}
			continue
		}
		lacking := 0
		for _, g := range st.groups {
			if g.holders == 0 && !d.reach(g).Contains(st.layout.Own(i)) {
				lacking++
			}
		}
		if lacking > 0 {
			dark = append(dark, darkShare{sh.site, fmt.Sprintf("only it has its pieces of %d of the %d groups of %q", lacking, len(st.groups), st.spec.Title)})
		}
	}
	return dark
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
