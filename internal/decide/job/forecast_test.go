package job_test

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// threeSites has links of 1 MB/s, but for a hundredth of that from a to b.
func threeSites() *job.Atlas {
	atlas, names := job.NewAtlas(), []piece.Site{"a", "b", "c"}
	for _, from := range names {
		links := map[piece.Site]order.Link{"a": {Rate: 1e6}, "b": {Rate: 1e6}, "c": {Rate: 1e6}}
		if from == "a" {
			links["b"] = order.Link{Rate: 1e4}
		}
		atlas.Add(from, 0)
		atlas.Connected(from)
		atlas.Heard(from, order.Bulletin{Slots: 8, Links: links}, 0)
	}
	return atlas
}

func TestAForecastGoesByTheLinksAndByWhereKeysLie(t *testing.T) {
	demand := piece.Demand{Held: map[piece.Site]int64{"a": 100e6, "b": 100e6, "c": 100e6}, Out: 3e6}
	foresee := func() (f job.Forecast, all int64) {
		f = job.Foresee(threeSites(), "a", []piece.Stage{{}}, []piece.Demand{demand})
		for _, row := range f.Bytes {
			all += row[0] + row[1] + row[2]
		}
		return f, all
	}
	if f, all := foresee(); all < 200e6 || f.Bytes[0][1] > 2e6 || f.Time < 40*time.Second || f.Time > 100*time.Second {
		t.Errorf("two thirds should move, and little over the slow link: %+v", f)
	}
	demand.Home = true
	if f, all := foresee(); all < 2.9e6 || all > 3.1e6 {
		t.Errorf("only the second copy should move: %+v", f)
	}
}

// mapping returns a driver that has heard, ten seconds after it fed the first stage, how far site c is with its map.
func mapping(p order.Progress, plan ...piece.Stage) (*job.Driver, piece.ID) {
	d := job.New(job.Config{Self: "a", Atlas: threeSites(), Options: job.Options{Rule: place.Single, Unpacked: true}, Holders: map[string][]piece.Site{"t": {"c"}}}, 0)
	d.Decide(0)
	d.Planned(plan)
	p.Feed = d.Decide(0).Orders[0].Feeds[0].ID
	d.Reported("c", order.Report{Progress: []order.Progress{p}})
	d.Decide(10 * time.Second)
	return d, p.Feed
}

func TestTheOutlookNamesWhatIsSlowest(t *testing.T) {
	d, _ := mapping(order.Progress{Mapped: 10, Batches: 40}, stage)
	if o := d.Outlook(); o.Left != 30*time.Second || o.Pace != "it waits for c to map its input: 10 of 40 batches are done" {
		t.Errorf("while mapping: %+v", o)
	}
	d, feed := mapping(order.Progress{Mapped: 10, Batches: 40}, piece.Stage{ID: stage.ID, Sides: stage.Sides, Yield: 1})
	whole := sample.Share{{Rows: 1e6, Bytes: 50e6, Marks: []sample.Mark{{Key: piece.Key("k"), Rows: 1, Bytes: 50e6}}}}
	d.Reported("c", order.Report{Progress: []order.Progress{{Feed: feed, Mapped: 40, Batches: 40, Sample: whole}}})
	d.Decide(10 * time.Second)
	if o := d.Outlook(); o.Left.Round(time.Second) != 51*time.Second || o.Pace != "it waits most for the link from c to a, which has 50 MB of it to carry at 8 Mbit/s" {
		t.Errorf("while sending: %+v", o)
	}
}

func TestTheOutlookCountsExchangesThatHaveNotBegun(t *testing.T) {
	second := piece.Stage{ID: piece.Name("second"), Sides: []piece.Side{{From: stage.ID}}, Bytes: 150e6, Yield: 1}
	d, _ := mapping(order.Progress{Mapped: 10, Batches: 40, Bytes: 75e6}, stage, second)
	// 30 s of mapping; then two thirds of 300 MB and of 150 MB, and a copy of 150 MB, at 5 MB/s in all.
	if left := d.Outlook().Left.Round(time.Second); left != 120*time.Second {
		t.Errorf("it expects %v", left)
	}
}
