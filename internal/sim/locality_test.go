package sim

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
	"braid/internal/sim/profile"
)

// scans is a site of nodes with eight slots, and jobs that each sum up a stretch of one table of so many
// bytes. Rows have the benchmark's 16 bytes, and take its 0.2 µs to map. Another site holds the second copies.
func scans(nodes int, bytes float64, splitRows float64, loads int, windows ...float64) Night {
	sites := []scenario.Site{{Name: "a", Nodes: nodes, Cores: 8}, {Name: "b", Nodes: 1}}
	n := Night{
		Scenario: &scenario.Scenario{Sites: sites, Links: scenario.FullMesh(sites, 1000, 20)},
		Profile: &profile.Profile{
			Sites: []piece.Site{"a", "b"}, Tables: map[string][]profile.Amount{"scans": {{Rows: bytes / 16, Bytes: bytes}, {}}},
			Jobs: map[string][]profile.Plan{}, SplitRows: splitRows, Loads: loads,
		},
		Hardware: Hardware{Disk: 500e6, Port: 125e6}, Step: 50 * time.Millisecond,
	}
	for i, window := range windows {
		name, sums := fmt.Sprint("job-", i), profile.Amount{Rows: 1e3, Bytes: 1e4}
		flow := profile.Flow{Mapped: profile.Amount{Rows: 1e6, Bytes: 1e7}, Tight: 1e7, Pieces: sums}
		stage := &profile.Stage{
			Spec:  piece.Stage{ID: piece.Name(name), Sides: []piece.Side{{Scan: &piece.Scan{Table: "scans"}}}},
			Sides: []profile.Side{{Window: window, Flows: []profile.Flow{flow, {}}, Cost: profile.Cost{Task: 0.005, Byte: 0.2e-6 / 16}}},
			Slabs: make([][]float64, 2), Parts: sums, Packs: 1,
		}
		n.Profile.Stages, n.Profile.Jobs[name] = append(n.Profile.Stages, stage), []profile.Plan{{Stages: []piece.ID{stage.Spec.ID}}}
		n.Jobs = append(n.Jobs, scenario.Job{Name: name, At: time.Duration(i) * time.Second})
	}
	return n
}

func predicted(t testing.TB, n Night) Prediction {
	t.Helper()
	if err := n.Profile.Prepare(); err != nil {
		t.Fatal(err)
	}
	p, err := Predict(t.Context(), n)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func (p Prediction) fetchedShare() float64 {
	return float64(p.Inside.ScanFetched) / float64(p.Inside.Scanned)
}

func TestMapsRunWhereTheirSplitsLie(t *testing.T) {
	for _, loads := range []int{1, 40} {
		n := scans(50, 20e9, 50_000, loads, 1, 0.3)
		n.Events = []scenario.Event{{Kill: "a/7"}} // its splits' other copies must do
		if share := predicted(t, n).fetchedShare(); share > 0.1 {
			t.Errorf("maps fetched %.0f%% of the splits of %d loads", 100*share, loads)
		}
	}
}

func TestAScanWaitsForItsDisks(t *testing.T) {
	n := scans(4, 4e9, 500_000, 1, 1)
	n.Hardware.Disk = 20e6
	if took, least := predicted(t, n).Makespan.Seconds(), 4e9/4/20e6; took < least || took > 1.5*least {
		t.Errorf("took %.0f s, where four disks need %.0f s", took, least)
	}
}

// BenchmarkLocality scans one night of the largest table at the largest site, at its true size.
func BenchmarkLocality(b *testing.B) {
	for _, c := range []struct {
		splitRows float64
		loads     int
	}{{16e6, 1}, {500e3, 1}, {500e3, 100}} {
		for _, windows := range [][]float64{{1}, {1, 0.5, 0.3, 0.2, 0.1, 0.1, 0.05, 0.05, 0.01, 0.01}} {
			b.Run(fmt.Sprintf("%.0fMB/%d-loads/%d-jobs", c.splitRows*16/1e6, c.loads, len(windows)), func(b *testing.B) {
				for b.Loop() {
					p := predicted(b, scans(400, 2.15e12, c.splitRows, c.loads, windows...))
					b.ReportMetric(100*p.fetchedShare(), "%fetched")
					b.ReportMetric(p.Makespan.Seconds(), "makespan-s")
				}
			})
		}
	}
}
