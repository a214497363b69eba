package job

import (
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// recallFor bounds the wait for sites' memos. Any one site's is usually whole.
const recallFor = 3 * time.Second

// A recall gathers what the driver before had chosen. Going by the same feeds
// and layouts makes every piece that exists good for the new driver too.
type recall struct {
	order.Memo
	answered map[piece.Site]bool
	over     bool
}

func (r *recall) hear(from piece.Site, memo *order.Memo) {
	r.answered[from] = true
	r.Feeds = append(r.Feeds, memo.Feeds...)
	r.Layouts = append(r.Layouts, memo.Layouts...)
	r.Observed = append(r.Observed, memo.Observed...)
}

// finishRecall ends the wait once every site in reach has answered, or after recallFor.
func (d *Driver) finishRecall() {
	r := d.recall
	if r == nil || r.over {
		return
	}
	awaited := slices.ContainsFunc(d.sites, func(s *site) bool {
		return !r.answered[s.name] && (d.Atlas.connection(s.name) != 0 || len(r.Feeds) == 0 && s.live)
	})
	if awaited && d.now < d.began+recallFor {
		return
	}
	r.over = true
	for _, o := range r.Observed {
		if !d.observed[o.Stage].Reduced {
			d.observed[o.Stage] = o.Observed
		}
	}
}

// adopt takes up every recalled feed and layout that fits the first plan.
func (d *Driver) adopt() {
	r := d.recall
	if r == nil {
		return
	}
	d.recall = nil
	d.startOver()
	// A site that fell out of touch may not have heard of the last runs to be named.
	slices.SortStableFunc(r.Layouts, func(a, b *order.Layout) int { return a.Open.Len() - b.Open.Len() })
	for _, st := range d.stages {
		at := slices.IndexFunc(r.Feeds, func(f *order.Feed) bool { return d.fits(st, f) })
		if at < 0 {
			continue
		}
		feed := r.Feeds[at]
		d.setFeed(st, feed)
		for _, source := range feed.Sources {
			for i, g := range d.stage(source.Stage).groups {
				g.part = &order.HeldPart{Sum: source.Sums[i]}
			}
		}
		if at = slices.IndexFunc(r.Layouts, func(l *order.Layout) bool { return l.Cuts(feed) }); at >= 0 {
			d.setLayout(st, new(*r.Layouts[at]), evenly(r.Layouts[at]))
			st.matching.due = d.now + matchEvery // sites are about to say what they hold
		}
	}
}

// fits reports whether a feed reads the same run of every earlier stage as the
// feeds adopted so far.
func (d *Driver) fits(st *stage, feed *order.Feed) bool {
	if feed.Stage.ID != st.spec.ID || feed.Publish != st.last || slices.ContainsFunc(feed.Sites, func(s piece.Site) bool { return d.number(s) < 0 }) {
		return false
	}
	for _, earlier := range d.stages {
		source := feed.Source(earlier.spec.ID)
		if asSide, whole := reads(st.spec, earlier.spec.ID); (asSide || whole) && source == nil || asSide && len(source.Homes) == 0 {
			return false
		}
	}
	for _, source := range feed.Sources {
		earlier := d.stage(source.Stage)
		if earlier == nil || earlier.layout == nil || earlier.layout.ID != source.Layout || len(earlier.groups) != len(source.Sums) {
			return false
		}
		for i, g := range earlier.groups {
			if g.part != nil && g.part.Sum != source.Sums[i] {
				return false
			}
		}
	}
	return true
}

// evenly guesses what each share holds of each group, without the sample.
func evenly(layout *order.Layout) [][]int64 {
	guess := make([]int64, len(layout.Runs))
	for _, o := range layout.Overlaps {
		for share := range o.Cover.Shares() {
			guess[share] += o.Bytes / int64(layout.Groups())
		}
	}
	return slices.Repeat([][]int64{guess}, layout.Groups())
}
