package job

import (
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

func (d *Driver) markNeeded() {
	for i, st := range slices.Backward(d.stages) {
		needed := st.last || slices.ContainsFunc(d.stages[i+1:], func(later *stage) bool {
			return later.underWay() && later.follows(st)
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
	if !st.needed || d.planIsStale() || st.feed != nil && d.darkSite(st) == "" {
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
		if asSide, _ := reads(st.spec, earlier.spec.ID); asSide {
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
	asSide, _ := reads(st.spec, earlier.spec.ID)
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
