package rules_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// The simulator tests this package with a random router, and package job with transcripts. These
// are the checks that neither would miss if they were gone, because a later one stands behind them.

const both rules.SiteSet = 0b11

// mappedAtA returns a job on sites a and b, of which only a has mapped its share, in run 7.
func mappedAtA(t *testing.T) (j *rules.Job, st *rules.Stage, mapAtB func()) {
	return programMappedAtA(t, nil)
}

func programMappedAtA(t *testing.T, program *piece.Program) (j *rules.Job, st *rules.Stage, mapAtB func()) {
	sites := []piece.Site{"a", "b"}
	j = rules.New(rules.Config{Sites: sites, Holders: map[string][]piece.Site{"t": sites}}, 0)
	j.Plan([]piece.Stage{{Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}, Program: program}})
	j.Tick(0, both, 0)
	must(t, j.Feed(j.Output(), nil))
	mapped := order.Report{Progress: []order.Progress{{Feed: j.AllOrders(0).Feeds[0].ID, Mapped: 1, Batches: 1, Run: 7}}}
	hear(j, 0, mapped)
	return j, j.Output(), func() { hear(j, 1, mapped) }
}

func hear(j *rules.Job, site int, r order.Report) {
	j.Hear(site, r)
	j.Tick(0, both, 0)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARunIsNamedOnlyOnceItIsMapped(t *testing.T) {
	j, st, mapAtB := mappedAtA(t)
	if j.Cut(st, rules.Cut{Bands: make([][]int, 2)}) == nil || st.IsCut() {
		t.Error("a first layout named a run that no site has reported")
	}
	must(t, j.Cut(st, rules.Cut{Open: piece.Share(1), Bands: make([][]int, 2)}))
	if j.Cut(st, rules.Cut{}) == nil {
		t.Error("an open share was closed before it was mapped")
	}
	mapAtB()
	must(t, j.Cut(st, rules.Cut{}))
	if runs := j.AllOrders(0).Layouts[0].Runs; !slices.Equal(runs, []piece.Fingerprint{7, 7}) {
		t.Errorf("the layout names runs %v", runs)
	}
}

func TestAManifestWaitsForTwoSyncedCopiesOfOneFileOfTheNamedRuns(t *testing.T) {
	j, st, mapAtB := mappedAtA(t)
	mapAtB()
	must(t, j.Cut(st, rules.Cut{Bands: make([][]int, 2)}))
	holds := func(site int, file byte, run piece.Fingerprint, kept bool) (ready bool) {
		part := order.HeldPart{File: piece.File{Hash: piece.Hash{file}}, Kept: kept}
		hear(j, site, order.Report{Holdings: []order.Holding{{Layout: st.LayoutID(), Run: run, Parts: []order.HeldPart{part}}}})
		return j.ReadyToConfirm()
	}
	switch {
	case holds(0, 1, 14, true):
		t.Error("one copy was enough")
	case holds(1, 1, 14, false):
		t.Error("a copy that is not synced counted")
	case holds(1, 2, 14, true):
		t.Error("another file with the same rows counted")
	case holds(1, 1, 13, true):
		t.Error("a part of other runs counted")
	case !holds(1, 1, 14, true):
		t.Error("two synced copies were not enough")
	}
}

func TestAReducerMayAnswerDifferentlyOnlyAfterACombiner(t *testing.T) {
	for _, combiner := range []string{"", "add"} {
		j, st, mapAtB := programMappedAtA(t, &piece.Program{Combiner: combiner, Reducer: "add"})
		mapAtB()
		must(t, j.Cut(st, rules.Cut{Bands: make([][]int, 2)}))
		for site := range 2 {
			part := order.HeldPart{File: piece.File{Hash: piece.Hash{byte(site)}}, Sum: piece.Fingerprint(site), Kept: true}
			hear(j, site, order.Report{Holdings: []order.Holding{{Layout: st.LayoutID(), Run: 14, Parts: []order.HeldPart{part}}}})
		}
		j.Tick(0, 1<<1, 0) // a, whose part came first, is dark
		if _, failure := j.Outcome(); (failure != "") != (combiner == "") {
			t.Errorf("with the combiner %q, the failure is %q", combiner, failure)
		}
	}
}

func TestNoRouteSendsDataToABarredSite(t *testing.T) {
	j, st, _ := mappedAtA(t)
	must(t, j.Cut(st, rules.Cut{Open: piece.Share(1), Bands: make([][]int, 2)}))
	j.Tick(0, both, 1<<1)
	g := slices.Collect(st.Groups())[0]
	if j.Route(rules.Route{Group: g, Reducer: 1, Hops: []rules.Hop{{From: 0, To: 1, Cover: piece.Share(0)}}}) == nil {
		t.Error("a piece may go to the barred site")
	}
	must(t, j.Route(rules.Route{Group: g, Reducer: 0, Hops: []rules.Hop{{From: 1, To: 0, Cover: piece.Share(1)}}}))
}

// A restored ledger may pin an attempt again, to other rows under the same versions.
func TestNothingOfAnotherPinIsTakenUp(t *testing.T) {
	pinned := func(pin string) *rules.Job {
		j := rules.New(rules.Config{Sites: []piece.Site{"a"}, Pin: pin, Holders: map[string][]piece.Site{"t": {"a"}}}, 0)
		j.Plan([]piece.Stage{{Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}})
		return j
	}
	feeds := func(j *rules.Job) []*order.Feed {
		j.Tick(0, 1, 0)
		must(t, j.Feed(j.Output(), nil))
		return j.AllOrders(0).Feeds
	}
	first := feeds(pinned("first"))
	for pin, same := range map[string]bool{"first": true, "second": false} {
		j := pinned(pin)
		if j.Adopt(order.Memo{Feeds: first}); j.Output().IsFed() != same {
			t.Errorf("under the %s pin, it is %v that the first's feed is adopted", pin, !same)
		}
		if (feeds(j)[0].ID == first[0].ID) != same {
			t.Errorf("under the %s pin, it is %v that the first's labels count", pin, !same)
		}
	}
}
