package job

import (
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// settle works out all that follows from the reports. It goes from the output back, since a stage
// is needed only while a later one is not final, and begins again if it has undone any work.
func (d *Driver) settle() {
	for undone := -1; undone != d.retractions; {
		undone = d.retractions
		for i, st := range slices.Backward(d.stages) {
			needed := st.last || slices.ContainsFunc(d.stages[i+1:], func(later *stage) bool { return later.underWay() && later.follows(st) })
			if needed != st.needed {
				st.needed = needed
				st.touchAll()
			}
			d.settleGroups(st)
			d.conclude(st)
			if st.underWay() {
				d.checkReruns(st)
			}
			if st.underWay() && st.layout != nil {
				d.layAgain(st)
			}
		}
	}
}

// feed gives a stage its input, once all of that is final. A stage that is held
// up by a dark site is fed again if its input has been remade elsewhere.
func (d *Driver) feed(st *stage) {
	if !st.needed || d.planIsStale() || st.feed != nil && d.darkSite(st) == "" {
		return
	}
	sources := d.before(st)
	if slices.ContainsFunc(sources, func(earlier *stage) bool { return !earlier.isFinal() }) {
		return
	}
	sites := d.inputSites(st, sources)
	if st.feed != nil && slices.ContainsFunc(sites, func(name piece.Site) bool { return !d.sites[d.number(name)].live }) {
		return
	}
	feed := &order.Feed{Stage: st.spec, Versions: d.Versions, Sites: sites, Publish: st.last, Limits: d.Limits}
	for _, earlier := range sources {
		feed.Sources = append(feed.Sources, d.source(st, earlier, sites))
	}
	feed.ID = piece.Name(st.spec.ID, feed.Versions, feed.Sites, feed.Sources, feed.Publish, feed.Limits)
	d.reset(st)
	d.setFeed(st, feed)
	d.settle()
}

// inputSites lists the sites that hold the splits or the parts that a stage maps.
func (d *Driver) inputSites(st *stage, sources []*stage) (sites []piece.Site) {
	for _, side := range st.spec.Sides {
		if side.Scan != nil {
			sites = append(sites, d.Holders[side.Scan.Table]...)
		}
	}
	for _, earlier := range sources {
		if asSide, _ := reads(st.spec, earlier.spec.ID); asSide {
			for _, g := range earlier.groups {
				sites = append(sites, d.mapsAt(g))
			}
		}
	}
	slices.Sort(sites)
	return slices.Clip(slices.Compact(sites))
}

// source names the run of each group of an earlier stage (rule 4).
func (d *Driver) source(st, earlier *stage, sites []piece.Site) order.Source {
	source := order.Source{Stage: earlier.spec.ID, Layout: earlier.layout.ID}
	asSide, _ := reads(st.spec, earlier.spec.ID)
	for _, g := range earlier.groups {
		source.Rows += g.part.Rows
		source.Sums = append(source.Sums, g.part.Sum)
		if asSide {
			source.Homes = append(source.Homes, slices.Index(sites, d.mapsAt(g)))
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
