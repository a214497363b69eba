package schedule_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

func layoutOf(bytes int64) *order.Layout {
	return &order.Layout{
		ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Bounds: piece.Bounds{{1}, {2}, {3}, {4}, {5}},
		Runs: make([]piece.Fingerprint, 2), Open: piece.Whole(2), Bands: make([][]int, 2),
		Overlaps: []sample.Overlap{{Cover: piece.Share(0), Bytes: bytes}},
	}
}

func TestLinksAreNotProbedWhileTheOnlyJobWaitsForADarkSite(t *testing.T) {
	layout := layoutOf(64 << 20)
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

func TestFillerCountsForTheJobWithTheMostToSend(t *testing.T) {
	r := newRace(1)
	r.Members([]piece.Node{"a/0"}, []piece.Node{"a/0"}, []piece.Site{"a", "b", "c"})
	orders := func(attempt piece.Owner, bytes int64) order.Orders {
		return order.Orders{Attempt: attempt, Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layoutOf(bytes)}}}
	}
	r.Ordered("b", orders("small", 8<<20))
	r.Ordered("b", orders("large", 64<<20))
	r.Decide(r.now + lead.Tick)
	r.Heard("a/0", lead.News{Filler: 700})
	r.Heard("a/0", lead.News{Filler: 50})
	r.Ordered("b", orders("small", 8<<20)) // fresh orders ask for a report
	r.Ordered("b", orders("large", 64<<20))
	told := map[piece.Owner]int64{}
	for _, report := range r.Decide(r.now + 2*lead.Tick).Reports {
		told[report.Attempt] = report.Filler
	}
	if len(told) != 2 || told["large"] != 750 || told["small"] != 0 {
		t.Errorf("the drivers are told of %v", told)
	}
}

func TestASliceJobProbesOnlyWhileALinkIsUnmeasured(t *testing.T) {
	sliced := *feed
	sliced.MakesSlice = true
	layout := layoutOf(0)
	for _, rate := range []int64{0, 1000} {
		r := newRace(1)
		r.Members([]piece.Node{"a/0"}, []piece.Node{"a/0"}, []piece.Site{"a", "b", "c"})
		r.Decide(r.now)
		r.Heard("a/0", lead.News{Links: map[piece.Site]order.Link{"b": {Rate: 100}, "c": {Rate: rate}}})
		r.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{&sliced}, Layouts: []*order.Layout{layout}}})
		probed := slices.ContainsFunc(r.Decide(r.now+lead.Tick).Directives, func(d lead.Directive) bool { return d.Probe > 0 })
		if probed != (rate == 0) {
			t.Errorf("with a link measured at %d, probed=%t", rate, probed)
		}
	}
}

func TestTheFasterHalfOfTheLinksCountAsFast(t *testing.T) {
	layout := layoutOf(64 << 20)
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
			carried[r.View().Carriers(to)[0].Name()]++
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

func TestProbesSendNoMoreThanTheExchangeWill(t *testing.T) {
	for _, c := range []struct {
		sites       int
		each, known int64 // bytes that a site has to send, and the rate of every link
		probed      int
	}{
		{sites: 20, each: 256 << 10, probed: 0},
		{sites: 20, each: 5 << 20, probed: 5},
		{sites: 20, each: 1 << 20, known: 60_000, probed: 4},
		{sites: 20, each: 5 << 20, known: 60_000, probed: 19},
		{sites: 7, each: 8 << 20, probed: 6},
		{sites: 64, each: 1 << 30, probed: 63},
	} {
		sites, known := []piece.Site{"a"}, map[piece.Site]order.Link{}
		for i := range c.sites - 1 {
			to := piece.Site(strings.Repeat("b", i+1))
			sites, known[to] = append(sites, to), order.Link{Rate: c.known}
		}
		layout := layoutOf(c.each * int64(c.sites))
		r := newRace(1)
		r.Members([]piece.Node{"a/0"}, []piece.Node{"a/0"}, sites)
		r.Decide(r.now)
		r.Heard("a/0", lead.News{Links: known})
		r.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})
		var probed int
		var filler int64
		for _, d := range r.Decide(r.now + lead.Tick).Directives {
			probed, filler = probed+len(d.Probed), filler+int64(len(d.Probed))*cmp.Or(c.known, d.Probe)/2
		}
		if probed != c.probed || filler > c.each {
			t.Errorf("%+v: %d links are probed, with about %d bytes", c, probed, filler)
		}
	}
}
