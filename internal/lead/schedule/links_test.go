package schedule_test

import (
	"slices"
	"testing"

	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
)

func TestLinksAreNotProbedWhileTheOnlyJobWaitsForADarkSite(t *testing.T) {
	layout := &order.Layout{
		ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Bounds: piece.Bounds{{1}, {2}, {3}, {4}, {5}},
		Runs: make([]piece.Fingerprint, 2), Open: piece.Whole(2), Bands: make([][]int, 2),
	}
	r := newRace(1)
	r.Members([]piece.Node{"a/0"}, []piece.Node{"a/0"}, []piece.Site{"a", "b", "c"})
	for _, stalled := range []bool{false, true, false} {
		r.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Rank: piece.Rank{Stalled: stalled}, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})
		probed := false
		for range 100 {
			r.now += lead.Tick
			probed = slices.ContainsFunc(r.Decide(r.now).Directives, func(d lead.Directive) bool { return d.Probe > 0 }) || probed
		}
		if probed == stalled {
			t.Errorf("with the job stalled=%t, probed=%t", stalled, probed)
		}
	}
}

func TestTheFasterHalfOfTheLinksCountAsFast(t *testing.T) {
	layout := &order.Layout{
		ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Bounds: piece.Bounds{{1}, {2}, {3}, {4}, {5}},
		Runs: make([]piece.Fingerprint, 2), Open: piece.Whole(2), Bands: make([][]int, 2),
	}
	r := newRace(1)
	r.Members([]piece.Node{"a/0"}, []piece.Node{"a/0"}, []piece.Site{"a", "b", "c", "d", "e", "f"})
	r.Decide(r.now)
	r.Heard("a/0", lead.News{Links: map[piece.Site]order.Link{"b": {Rate: 100}, "c": {Rate: 1000}, "d": {Rate: 9000}, "e": {Rate: 9000, Down: true}, "f": {Rate: 9000, Down: true}}})
	r.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})
	if got := r.Decide(r.now + lead.Tick).Directives; len(got) != 1 || got[0].Fast <= 100 || got[0].Fast > 1000 {
		t.Errorf("the directives are %+v", got)
	}
}

func TestLinksSpreadOverGatewaysThatStartLater(t *testing.T) {
	nodes, sites := []piece.Node{"a/0", "a/1", "a/2"}, []piece.Site{"a", "b", "c", "d", "e", "f", "g"}
	r := newRace(1, 1, 1)
	for started := 1; started <= len(nodes); started++ {
		r.Members(nodes, nodes[:started], sites)
		r.Decide(r.now)
		carried := map[piece.Node]int{}
		for _, to := range sites[1:] {
			carried[r.View().Carrier(to).Name()]++
		}
		for _, n := range nodes[:started] {
			if carried[n] != 6/started {
				t.Fatalf("%d gateways carry %v", started, carried)
			}
		}
	}
	if got := r.Decide(r.now).Directives; len(got) > 0 {
		t.Errorf("links go on moving: %+v", got)
	}
}
