package job

import (
	"math/bits"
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
	rested bool // it was final once

	feed   *order.Feed
	shares []*share

	layout  *order.Layout
	groups  []*group
	dirty   []*group
	changed []*group // since orders were last given
	final   int      // groups whose part a live site holds
	done    int      // groups whose part is everywhere that it is wanted
	sizes   sizes
	speeds  speeds
	crumbs  int
	// late has the shares that others do not wait for, and begun those that have made a piece.
	late, begun piece.Cover
	pressed     piece.Cover // by the rates that the last placement went by

	queue    []*group // uncommitted, in the order of the last placement
	planned  matrix   // their bytes
	windows  int      // taken so far
	placeAt  time.Duration
	commitAt time.Duration
	left     time.Duration // as the last placement expected
	market   *Market       // of the first placement
}

// A share is one site's input to a stage.
type share struct {
	firstRun *piece.Fingerprint // of a program
	site     int
	order.Progress
	// sample is of its whole map. Until then the layout goes by foresight.
	sample, foresight sample.Share
	fed               time.Duration
	missing           time.Duration // since when Missing has been as it is
}

func (sh *share) mapped() bool { return sh.Feed != piece.ID{} && sh.Mapped == sh.Batches }

func (st *stage) isFinal() bool { return st.layout != nil && st.final == len(st.groups) }

// reads lists the stages that it takes as input, and says how.
func (st *stage) reads(earlier piece.ID) (asSide, whole bool) {
	whole = slices.Contains(st.spec.Wholes, earlier)
	for _, side := range st.spec.Sides {
		asSide = asSide || side.Scan == nil && side.From == earlier
		whole = whole || slices.Contains(side.Wholes, earlier)
	}
	return asSide, whole
}

func (st *stage) follows(earlier *stage) bool {
	asSide, whole := st.reads(earlier.spec.ID)
	return asSide || whole
}

func (st *stage) hear(from piece.Site, s int, r order.Report, now time.Duration) {
	if st.feed == nil {
		return
	}
	if i := slices.Index(st.feed.Sites, from); i >= 0 {
		sh := st.shares[i]
		if r.Fresh {
			sh.Missing = nil
		}
		for _, p := range r.Progress {
			if p.Feed != st.feed.ID {
				continue
			}
			if p.Missing != nil && (sh.Missing == nil || len(sh.Missing.Absent) != len(p.Missing.Absent)) {
				sh.missing = now
			}
			if sh.Progress = p; p.Sample != nil {
				sh.sample = p.Sample
			} else if len(p.Foresight) == 1 && st.feed.Waves != nil {
				sh.foresight = p.Foresight
			}
		}
	}
	if r.Fresh {
		for _, g := range st.groups {
			st.hold(g, s, order.Holding{})
		}
	}
	for _, e := range r.Efforts {
		if st.layout != nil && e.Layout == st.layout.ID && e.Bytes > 0 && e.Took >= 0 {
			st.speeds.add(s, e)
		}
	}
	for _, h := range r.Holdings {
		if st.layout != nil && h.Layout == st.layout.ID && h.Group >= 0 && h.Group < len(st.groups) {
			st.hold(st.groups[h.Group], s, h)
		}
	}
}

// advance takes every stage as far as it can go.
func (d *Driver) advance(review bool) {
	var net *network // made only if something has to be routed
	view := func() *network {
		if net == nil {
			net = d.network()
		}
		return net
	}
	for _, st := range d.stages {
		d.markNeeded()
		d.feed(st)
		d.lay(st)
		if st.layout == nil {
			continue
		}
		if review {
			d.review(st, view)
		}
		d.reconcile(st, view)
		d.commit(st, view)
		d.reconcile(st, view)
		d.conclude(st)
	}
	d.markNeeded()
	for _, st := range d.stages {
		d.reconcile(st, view) // a stage just fed may want earlier parts somewhere new
		slices.SortFunc(st.changed, func(a, b *group) int { return a.number - b.number })
		for _, g := range slices.Compact(st.changed) {
			d.order(st, g)
		}
		st.changed = st.changed[:0]
	}
	d.rerank()
}

func (d *Driver) markNeeded() {
	for i, st := range slices.Backward(d.stages) {
		needed := st.last || slices.ContainsFunc(d.stages[i+1:], func(later *stage) bool {
			return later.needed && !later.isFinal() && later.follows(st)
		})
		if needed != st.needed {
			st.needed = needed
			st.touchAll()
		}
	}
}

// feed gives a stage its input, once all of that is final. A stage that is held
// up by a dark site is fed again if its input has been remade elsewhere.
func (d *Driver) feed(st *stage) {
	if !st.needed || d.planning || d.replan || st.feed != nil && len(d.darkShares(st)) == 0 {
		return
	}
	feed := &order.Feed{Stage: st.spec, Versions: d.Versions, Publish: st.last, Limits: d.Limits}
	for _, side := range st.spec.Sides {
		if side.Scan != nil {
			feed.Sites = append(feed.Sites, d.Holders[side.Scan.Table]...)
		}
	}
	var sources []*stage
	for _, earlier := range d.stages {
		if !st.follows(earlier) {
			continue
		}
		if !earlier.isFinal() {
			return
		}
		sources = append(sources, earlier)
		if asSide, _ := st.reads(earlier.spec.ID); asSide {
			for _, g := range earlier.groups {
				feed.Sites = append(feed.Sites, d.sites[g.home()].name)
			}
		}
	}
	slices.Sort(feed.Sites)
	feed.Sites = slices.Clip(slices.Compact(feed.Sites))
	if st.feed != nil && slices.ContainsFunc(feed.Sites, func(name piece.Site) bool { return !d.sites[d.number(name)].live }) {
		return
	}
	for _, earlier := range sources {
		feed.Sources = append(feed.Sources, d.source(st, earlier, feed.Sites))
	}
	feed.Waves = d.waves(st, feed.Sites)
	feed.ID = piece.Name(st.spec.ID, feed.Versions, feed.Sites, feed.Sources, feed.Publish, feed.Waves, feed.Limits)
	d.reset(st)
	d.setFeed(st, feed)
}

func (d *Driver) source(st, earlier *stage, sites []piece.Site) order.Source {
	source := order.Source{Stage: earlier.spec.ID, Layout: earlier.layout.ID}
	asSide, _ := st.reads(earlier.spec.ID)
	for _, g := range earlier.groups {
		source.Rows += g.part.Rows
		source.Sums = append(source.Sums, g.part.Sum)
		if asSide {
			source.Homes = append(source.Homes, slices.Index(sites, d.sites[g.home()].name))
		}
	}
	return source
}

func (d *Driver) setFeed(st *stage, feed *order.Feed) {
	st.feed = feed
	for _, name := range feed.Sites {
		st.shares = append(st.shares, &share{site: d.number(name), fed: d.now})
	}
	for _, source := range feed.Sources {
		d.stage(source.Stage).touchAll()
	}
	d.tellAll(func(o *order.Orders) { o.Feeds = append(o.Feeds, feed) })
}

// reset takes a stage back to unfed, with all that descends from it (rule 4).
func (d *Driver) reset(st *stage) {
	if st.feed != nil {
		d.unlay(st)
		st.feed, st.shares = nil, nil
	}
}

func (d *Driver) unlay(st *stage) {
	for _, g := range st.groups {
		d.owe(g, nil)
	}
	*st = stage{spec: st.spec, last: st.last, needed: st.needed, feed: st.feed, shares: st.shares}
	d.resetAfter(st)
	d.startOver()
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
	for _, earlier := range d.stages {
		if st.follows(earlier) {
			earlier.touchAll()
		}
	}
	if seen := d.observed[st.spec.ID]; !seen.Reduced {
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

// rerank sets the job's rank by the work that it has left, counted in bytes to
// exchange. It gains on smaller jobs as it waits.
func (d *Driver) rerank() {
	const (
		// Mapping a batch takes about as long as so many bytes take to exchange.
		batchWork = 128 << 10
		// A plan's guess may be far too large, so it never makes a job a large one.
		guessedWork = 32 << 20
	)
	left := int64(2 << 20) // all jobs below this are alike, and go in their order
	var guessed int64
	for _, st := range d.stages {
		if st.layout != nil {
			left += st.sizes.total / int64(len(st.groups)) * int64(len(st.groups)-st.done)
			continue
		}
		var seen int64
		for _, sh := range st.shares {
			seen += sh.Bytes/int64(max(sh.Mapped, 1))*int64(sh.Batches) + batchWork*int64(sh.Batches-sh.Mapped)
		}
		if left += seen; seen == 0 {
			guessed = min(guessed+st.spec.Bytes, guessedWork)
		}
	}
	left += guessed
	d.rank = d.Rank
	d.rank.Work = bits.Len64(uint64(left)) - bits.Len64(uint64((d.now-d.began)/(2*time.Minute)))
}
