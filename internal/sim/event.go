package sim

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
)

// happen plays one of a scenario's events, and its end if it has one.
func (w *world) happen(s *scenario.Scenario, e scenario.Event) {
	kind, target := e.What()
	var cures []func()
	switch named := slices.IndexFunc(w.queries, func(q *query) bool { return q.Name == target }); {
	case kind == scenario.Reshape:
		cures = w.reshape(e)
	case kind == scenario.Cut:
		cures = append(cures, raise(&w.byName[piece.Site(target)].dark))
	case kind == scenario.Cancel && named >= 0:
		w.cancel(w.queries[named])
	case kind == scenario.Retry && named >= 0:
		w.retry(w.queries[named], w.sites[0])
	}
	// A disk as it was at time 0 has only splits, so a rewind costs what a kill does.
	strikes := map[scenario.Kind]func(*node) func(){
		scenario.Kill: (*node).kill, scenario.Rewind: (*node).kill, scenario.Pause: (*node).pause,
		scenario.Wipe: (*node).wipe, scenario.Corrupt: (*node).corrupt,
	}
	if strike := strikes[kind]; strike != nil {
		for _, name := range s.Nodes(target) {
			if cure := strike(w.nodes[name]); cure != nil {
				cures = append(cures, cure)
			}
		}
	}
	w.rewire()
	if e.For != nil {
		w.after(*e.For, func() {
			for _, cure := range cures {
				cure()
			}
			w.rewire()
		})
	}
}

// reshape gives a link another rate, until the cure gives it the old one back.
func (w *world) reshape(e scenario.Event) (cures []func()) {
	a, b := w.byName[e.Link[0]], w.byName[e.Link[1]]
	links := []*link{a.links[b.number], b.links[a.number]}
	if e.OneWay {
		links = links[:1]
	}
	for _, l := range links {
		rate, cut := l.rate, l.cut
		cures = append(cures, func() { l.rate, l.cut = rate, cut })
		l.setRate(payload(*e.Mbps))
	}
	return cures
}
