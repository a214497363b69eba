package job_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

// On the short way a part may be reduced, and be at a second site, before the driver has named its runs.
func TestAStageThatWaitsForValuesIsNotFedBeforeThePlannerHasThem(t *testing.T) {
	plan := []piece.Stage{stage, lookup}
	d := job.New(job.Config{
		Self: "a", Atlas: newConversation().atlas, Small: true, Options: job.Options{Rule: place.Priced}, Holders: map[string][]piece.Site{"t": {"a"}},
	}, 0)
	d.Decide(0)
	d.Planned(plan)
	memo := d.Decide(0).Orders[0].Memo
	holding := func(summary string) []order.Holding {
		return []order.Holding{{Layout: memo.Layouts[0].ID, Run: 7, Parts: []order.HeldPart{{File: piece.File{Size: 9}, Rows: 1, Summary: summary}}}}
	}
	mapped := order.Progress{Feed: memo.Feeds[0].ID, Mapped: 1, Batches: 1, Run: 7, Sample: shareOf(1, 1000)}
	d.Reported("a", order.Report{Progress: []order.Progress{mapped}, Holdings: holding("2027-01-04")})
	d.Reported("b", order.Report{Holdings: holding("")})
	for range 3 {
		out := d.Decide(0)
		if slices.ContainsFunc(out.Orders, func(o job.Orders) bool { return len(o.Feeds) > 0 }) {
			t.Fatal("the next stage is fed")
		}
		if seen := out.Plan[stage.ID]; seen.Reduced && !slices.Equal(seen.Summaries, []string{"2027-01-04"}) {
			t.Fatalf("the planner is told the values %q", seen.Summaries)
		} else if seen.Reduced {
			return
		} else if out.Plan != nil {
			d.Planned(plan)
		}
	}
	t.Error("the planner is not told that the stage is reduced")
}

func TestValuesReachThePlannerThoughAReceiverReportedTheirPartFirst(t *testing.T) {
	for _, fedMeanwhile := range []bool{false, true} {
		plan := []piece.Stage{stage, lookup}
		d := job.New(job.Config{
			Self: "a", Atlas: newConversation().atlas, Small: true, Options: job.Options{Rule: place.Priced},
			Holders: map[string][]piece.Site{"t": {"a"}},
		}, 0)
		d.Decide(0)
		d.Planned(plan)
		memo := d.Decide(0).Orders[0].Memo
		holding := func(summary string) order.Report {
			part := order.HeldPart{File: piece.File{Size: 9}, Rows: 1, Summary: summary}
			return order.Report{Holdings: []order.Holding{{Layout: memo.Layouts[0].ID, Run: 7, Parts: []order.HeldPart{part}}}}
		}
		var told piece.Observed
		settle := func() {
			for out := d.Decide(0); out.Plan != nil; out = d.Decide(0) {
				told = out.Plan[stage.ID]
				d.Planned(plan)
			}
		}
		mapped := order.Progress{Feed: memo.Feeds[0].ID, Mapped: 1, Batches: 1, Run: 7, Sample: shareOf(1, 1000)}
		d.Reported("a", order.Report{Progress: []order.Progress{mapped}})
		settle()
		d.Reported("b", holding(""))
		if told = d.Decide(0).Plan[stage.ID]; !told.Reduced {
			t.Fatal("the planner is not told that the stage is reduced")
		}
		if d.Planned(plan); fedMeanwhile {
			settle()
		}
		d.Reported("a", holding("2027-01-04"))
		if settle(); !slices.Equal(told.Summaries, []string{"2027-01-04"}) || told.Rows != 1 {
			t.Errorf("the planner is told %+v; the reader was fed meanwhile: %v", told, fedMeanwhile)
		}
	}
}

func TestTheCallerHearsOnceOfAnOutputThatIsReducedAndNotYetCopied(t *testing.T) {
	c := newConversation()
	for _, step := range [][]string{{"drive"}, {"mapped", "a", "1"}, {"mapped", "b", "2"}} {
		c.tell(t, step[0], step[1:])
		c.decide()
	}
	c.tell(t, "holds", []string{"a", "part1"})
	out := c.driver.Decide(0)
	if m := out.Reduced; m == nil || len(m.Parts) != 1 || !slices.Equal(m.Parts[0].Sites, sites[:1]) || out.Publish != nil {
		t.Fatalf("it is told of %v, and to publish %v", m, out.Publish)
	}
	if c.tell(t, "holds", []string{"c", "part1"}); c.driver.Decide(0).Reduced != nil {
		t.Error("it is told again")
	}
}
