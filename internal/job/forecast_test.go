package job

import (
	"testing"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// threeSites has links of 1 MB/s, but for a hundredth of that from a to b.
func threeSites() *Atlas {
	atlas, names := NewAtlas(), []piece.Site{"a", "b", "c"}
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
	foresee := func() (f Forecast, all int64) {
		f = Foresee(threeSites(), "a", []piece.Stage{{}}, []piece.Demand{demand})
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

func TestTheOutlookNamesWhatIsSlowest(t *testing.T) {
	d := New(Config{Self: "a", Atlas: threeSites()}, 0)
	d.watchSites()
	d.now = 10 * time.Second
	d.stages = []*stage{{spec: &piece.Stage{}, needed: true, shares: []*share{{site: 2, Progress: order.Progress{Mapped: 10, Batches: 40}}}}}
	if o := d.Outlook(); o.Left != 30*time.Second || o.Pace != "it waits for c to map its input: 10 of 40 batches are done" {
		t.Errorf("while mapping: %+v", o)
	}
	d.owed[0][1], d.owed[1][2] = 1e6, 50e6
	if o := d.Outlook(); o.Left != 100*time.Second || o.Pace != "it waits most for the link from a to b, which has 1.0 MB of it to carry at 80 kbit/s" {
		t.Errorf("while sending: %+v", o)
	}
}

func TestTheOutlookCountsExchangesThatHaveNotBegun(t *testing.T) {
	d := New(Config{Self: "a", Atlas: threeSites()}, 0)
	d.watchSites()
	d.now = 10 * time.Second
	mapping := &stage{spec: &piece.Stage{Bytes: 1}, needed: true, shares: []*share{{Progress: order.Progress{Mapped: 10, Batches: 40, Bytes: 75e6}}}}
	d.stages = []*stage{mapping, {spec: &piece.Stage{Bytes: 150e6, Yield: 1}, needed: true, last: true}}
	// 30 s of mapping; then two thirds of 300 MB and of 150 MB, and a copy of 150 MB, at 5 MB/s in all.
	if left := d.Outlook().Left.Round(time.Second); left != 120*time.Second {
		t.Errorf("it expects %v", left)
	}
}
