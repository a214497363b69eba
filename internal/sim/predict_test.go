package sim

import (
	"testing"
	"time"

	"braid/internal/lab/scenario"
	"braid/internal/piece"
)

// triangle is three sites on 8 Mbps links, and a join with 60 MB at each of two.
func triangle() (*scenario.Scenario, map[string]Size) {
	sites := []scenario.Site{{Name: "a", Nodes: 4}, {Name: "b", Nodes: 4}, {Name: "c", Nodes: 4}}
	s := &scenario.Scenario{Sites: sites, Links: scenario.FullMesh(sites, 8, 100), Jobs: []scenario.Job{{Name: "join"}}}
	return s, map[string]Size{"join": {
		Rows: map[piece.Site]int64{"a": 4e6, "b": 4e6},
		Held: map[piece.Site]int64{"a": 60e6, "b": 60e6},
		Out:  1e3,
	}}
}

func mustPredict(t *testing.T, s *scenario.Scenario, sizes map[string]Size, placement string) Prediction {
	t.Helper()
	p, err := Predict(t.Context(), s, sizes, placement, nil)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestOneMergeSiteTakesAsLongAsItsLink(t *testing.T) {
	s, sizes := triangle()
	p := mustPredict(t, s, sizes, "single")
	if link := 60 / goodput; p.Makespan.Seconds() < 0.95*link || p.Makespan.Seconds() > link+8 {
		t.Errorf("predicted %v, where the link needs %.0f s", p.Makespan, link)
	}
	if priced := mustPredict(t, s, sizes, "priced"); priced.Makespan > p.Makespan/2 {
		t.Errorf("priced takes %v and single %v; with all links it needs a third", priced.Makespan, p.Makespan)
	}
}

func TestADarkSiteCostsAboutItsOutage(t *testing.T) {
	s, sizes := triangle()
	calm, outage := mustPredict(t, s, sizes, "priced"), 30*time.Second
	s.Events = []scenario.Event{{At: 8 * time.Second, Cut: "a", For: &outage}}
	if cost := mustPredict(t, s, sizes, "priced").Makespan - calm.Makespan; cost < outage/2 || cost > outage+15*time.Second {
		t.Errorf("a site dark for %v cost %v", outage, cost)
	}
}
