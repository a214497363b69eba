package job

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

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

// finishRecall ends the wait once every site in reach has answered. Otherwise it goes on for as long as
// a memo may be on its way: the layouts of a large stage are megabytes, and to miss them throws its exchange
// away. A site that will never answer costs little, since its connection breaks within seconds.
func (d *Driver) finishRecall() {
	r := d.recall
	if r == nil || r.over {
		return
	}
	awaited := slices.ContainsFunc(d.sites, func(s *site) bool {
		return !r.answered[s.name] && (d.Atlas.Connection(s.name) != 0 || len(r.Feeds) == 0 && d.Atlas.Live(s.name, d.rules.Now()))
	})
	if waited := d.rules.Now() - d.began; awaited && (waited < recallFor || len(r.Layouts) == 0 && waited < longestRecall) {
		return
	}
	r.over = true
	for _, o := range r.Observed {
		d.planning.recall(o)
	}
}

// expectHoldings follows the adoption of layouts. Sites say what they have under them one after another, and
// a restarted one only when its nodes are back. Routes that were made sooner would send it all that again.
func (d *Driver) expectHoldings() {
	if len(d.recall.Layouts) > 0 {
		for _, s := range d.sites {
			s.expectedBy = d.rules.Now() + holdingsWithin
		}
	}
}

func (d *Driver) awaitsHoldings() bool {
	now := d.rules.Now()
	return slices.ContainsFunc(d.sites, func(s *site) bool { return now < s.expectedBy && d.Atlas.Live(s.name, now) })
}
