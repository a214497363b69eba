package sim

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
	"braid/internal/sim/profile"
)

// triangle is three sites on 8 Mbps links, and a join with 60 MB at each of two.
func triangle() Night {
	sites := []scenario.Site{{Name: "a", Nodes: 4}, {Name: "b", Nodes: 4}, {Name: "c", Nodes: 4}}
	rows := profile.Amount{Rows: 4e6, Bytes: 60e6}
	flow := profile.Flow{Mapped: rows, Tight: rows.Bytes, Pieces: rows}
	join := &profile.Stage{
		Spec:  piece.Stage{ID: piece.Name("join"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "scans"}}}},
		Sides: []profile.Side{{Window: 1, Flows: []profile.Flow{flow, flow, {}}, Cost: profile.Cost{Byte: 0.05e-6}}},
		Slabs: make([][]float64, 3), Parts: profile.Amount{Rows: 1e4, Bytes: 1e5}, Packs: 1,
	}
	return Night{
		Scenario: &scenario.Scenario{Sites: sites, Links: scenario.FullMesh(sites, 8, 100), Jobs: []scenario.Job{{Name: "join"}}},
		Profile: &profile.Profile{
			Sites: []piece.Site{"a", "b", "c"}, Tables: map[string][]profile.Amount{"scans": {rows, rows, {}}},
			Stages: []*profile.Stage{join}, Jobs: map[string][]profile.Plan{"join": {{Stages: []piece.ID{join.Spec.ID}}}},
		},
	}
}

func makespan(t *testing.T, n Night) time.Duration {
	t.Helper()
	if err := n.Profile.Prepare(); err != nil {
		t.Fatal(err)
	}
	p, err := Predict(t.Context(), n)
	if err != nil {
		t.Fatal(err)
	}
	return p.Makespan
}

func TestOneMergeSiteTakesAsLongAsItsLink(t *testing.T) {
	n := triangle()
	priced := makespan(t, n)
	n.Placement = "single"
	single := makespan(t, n)
	if link := 60 / goodput; single.Seconds() < 0.95*link || single.Seconds() > link+8 {
		t.Errorf("predicted %v, where the link needs %.0f s", single, link)
	}
	if priced > single/2 {
		t.Errorf("priced takes %v and single %v; with all links it needs a third", priced, single)
	}
}

func TestADarkSiteCostsAboutItsOutage(t *testing.T) {
	n := triangle()
	calm, outage := makespan(t, n), 30*time.Second
	n.Events = []scenario.Event{{At: 8 * time.Second, Cut: "a", For: &outage}}
	if cost := makespan(t, n) - calm; cost < outage/2 || cost > outage+15*time.Second {
		t.Errorf("a site dark for %v cost %v", outage, cost)
	}
}

func TestALinkGetsItsRateBack(t *testing.T) {
	n := triangle()
	calm, moment := makespan(t, n), time.Second
	n.Events = []scenario.Event{{Link: []piece.Site{"a", "b"}, Mbps: new(0.1), For: &moment}}
	if took := makespan(t, n); took > calm+5*time.Second {
		t.Errorf("a link that was slow for %v made the night take %v, not %v", moment, took, calm)
	}
}

func TestALinkMayBeCutFromTheStart(t *testing.T) {
	n := triangle()
	n.Links[0].Mbps = 0
	// All must go through c, and half of each site's bytes must leave it.
	if took, least := makespan(t, n).Seconds(), 30/goodput; took < least || took > least+15 {
		t.Errorf("took %.1f s, where the other links need %.1f s", took, least)
	}
}

func TestAnUplinkIsFilled(t *testing.T) {
	n := triangle()
	n.Sites[0].UplinkMbps = 6
	// Half of a's bytes must leave it, and half of b's enter.
	if took, least := makespan(t, n).Seconds(), 30/goodput/0.75; took < least || took > least+10 {
		t.Errorf("took %.1f s, where the uplink needs %.1f s", took, least)
	}
}

func TestNodesShareTheirMachinesCores(t *testing.T) {
	n := triangle()
	n.Links = scenario.FullMesh(n.Sites, 8000, 1)
	n.Profile.Stages[0].Sides[0].Cost.Byte = 1e-6 // 120 s of maps
	if own := makespan(t, n); own > 120*time.Second/8*3/2 {
		t.Errorf("eight nodes with a core each took %v", own)
	}
	n.Machine.Nodes, n.Machine.Cores = 12, 2
	if shared := makespan(t, n); shared < 120*time.Second/2*3/4 {
		t.Errorf("two cores took only %v", shared)
	}
}
