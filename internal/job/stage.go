package job

import (
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

// A stage goes through three states: unfed, fed, and laid out in groups.
type stage struct {
	spec *piece.Stage
	last bool
	// needed says that the output is wanted: by the job, or by a stage that is
	// itself needed and not final.
	needed bool

	feed   *order.Feed
	shares []*share

	exchange
}

// An exchange is all that a stage has under one layout, and loses with it.
type exchange struct {
	layout    *order.Layout
	groups    []*group
	dirty     []*group // whose facts have changed since they were reconciled
	unsettled []*group // whose facts are to be worked out again
	news      []*group // whose facts have changed since the last routing
	changed   []*group // since orders were last given
	final     int      // groups whose part a live site holds
	done      int      // groups whose part is everywhere that it is wanted
	rested    bool     // all groups were final once

	sizes    sizes
	early    early
	matching matching
	commitAt time.Duration
}

// A share is one site's input to a stage.
type share struct {
	site int
	order.Progress
	sample   sample.Share       // of its whole map
	glimpse  sample.Share       // until it has been looked at
	firstRun *piece.Fingerprint // of a program, whose reruns may not differ
	fed      time.Duration      // when it was
	missing  time.Duration      // since when Missing has been as it is
}

func (sh *share) mapped() bool { return sh.Feed != piece.ID{} && sh.Mapped == sh.Batches }

// left supposes that mapping goes on as it began. The first few batches say little.
func (sh *share) left(now time.Duration) time.Duration {
	if sh.Mapped < max(2, sh.Batches/50) {
		return 0
	}
	return (now - sh.fed) / time.Duration(sh.Mapped) * time.Duration(sh.Batches-sh.Mapped)
}

func (st *stage) isFinal() bool { return st.layout != nil && st.final == len(st.groups) }

// underWay reports whether the stage has groups to finish that someone is waiting for.
func (st *stage) underWay() bool { return st.needed && !st.isFinal() }

// reads says whether and how a stage takes an earlier one as input.
func reads(spec *piece.Stage, earlier piece.ID) (asSide, whole bool) {
	whole = slices.Contains(spec.Wholes, earlier)
	for _, side := range spec.Sides {
		asSide = asSide || side.Scan == nil && side.From == earlier
		whole = whole || slices.Contains(side.Wholes, earlier)
	}
	return asSide, whole
}

func (st *stage) follows(earlier *stage) bool {
	asSide, whole := reads(st.spec, earlier.spec.ID)
	return asSide || whole
}

// before lists the stages that a stage reads.
func (d *Driver) before(st *stage) (sources []*stage) {
	for _, earlier := range d.stages {
		if st.follows(earlier) {
			sources = append(sources, earlier)
		}
	}
	return sources
}

func (d *Driver) readWhole(st *stage) bool {
	return slices.ContainsFunc(d.stages, func(later *stage) bool { _, whole := reads(later.spec, st.spec.ID); return whole })
}

func isRollup(spec *piece.Stage) bool { return len(spec.Sides) == 1 && spec.Sides[0].Combine != "" }

func (st *stage) shareAt(site int) int {
	return slices.IndexFunc(st.shares, func(sh *share) bool { return sh.site == site })
}

// own is the cover of a site's own share, which is empty if it has none.
func (st *stage) own(site int) piece.Cover {
	if i := st.shareAt(site); i >= 0 {
		return piece.Share(i)
	}
	return 0
}

func (st *stage) hear(site int, r order.Report, now time.Duration) {
	if i := st.shareAt(site); i >= 0 {
		st.shares[i].hear(st.feed, r, now)
	}
	if st.layout == nil {
		return
	}
	if r.Fresh {
		for _, g := range st.groups {
			st.hold(g, site, order.Holding{})
		}
	}
	for _, h := range r.Holdings {
		if h.Layout == st.layout.ID && h.Group >= 0 && h.Group < len(st.groups) && st.layout.Accepts(h.Cover(st.layout.Whole()), h.Run) {
			st.hold(st.groups[h.Group], site, h)
		}
	}
}

func (sh *share) hear(feed *order.Feed, r order.Report, now time.Duration) {
	if r.Fresh {
		sh.Missing = nil
	}
	for _, p := range r.Progress {
		if p.Feed != feed.ID {
			continue
		}
		if p.Missing != nil && (sh.Missing == nil || len(sh.Missing.Absent) != len(p.Missing.Absent)) {
			sh.missing = now
		}
		sh.Progress = p
		if len(p.Glimpse) == len(feed.Stage.Sides) {
			sh.glimpse = p.Glimpse
		}
		if len(p.Sample) == len(feed.Stage.Sides) {
			sh.sample = p.Sample
		}
	}
}

// reset takes a stage back to unfed, with all that descends from it (rule 4).
func (d *Driver) reset(st *stage) {
	if st.feed != nil {
		d.unlay(st)
		st.feed, st.shares = nil, nil
	}
}

// unlay takes a stage back to fed, and all that descends from it to unfed.
func (d *Driver) unlay(st *stage) {
	for _, g := range st.groups {
		d.owe(g, nil)
	}
	st.exchange = exchange{}
	d.resetAfter(st)
	d.startOver()
	d.retractions++
}

func (d *Driver) resetAfter(st *stage) {
	for _, later := range d.stages {
		if later.follows(st) {
			d.reset(later)
		}
	}
}

// conclude notes, once, that a stage is final.
func (d *Driver) conclude(st *stage) {
	if !st.isFinal() || st.rested {
		return
	}
	st.rested = true
	if st.last {
		return // the job's end rests it, and saves a message
	}
	d.tellAll(func(o *order.Orders) { o.Rest = append(o.Rest, st.spec.ID) })
	for _, earlier := range d.before(st) {
		earlier.touchAll()
	}
}

func (d *Driver) observeParts(st *stage) {
	if seen := d.observed[st.spec.ID]; st.isFinal() && !st.last && !seen.Reduced {
		seen.Reduced = true
		for _, g := range st.groups {
			seen.Rows += g.part.Rows
			seen.Bytes += g.part.File.Size
		}
		d.observe(st, seen)
	}
}

func (d *Driver) observe(st *stage, seen piece.Observed) {
	d.observed[st.spec.ID], d.replan = seen, true
	d.tellAll(func(o *order.Orders) {
		o.Observed = append(o.Observed, order.Observation{Stage: st.spec.ID, Observed: seen})
	})
}
