package sim

import (
	"math"
	"testing"
	"time"

	"braid/internal/decide/job"
	"braid/internal/ledger"
)

// trips counts the round trips from a job's first orders until its manifest may be written.
// It plays the job with two delays, so that the time of its tasks cancels out.
func trips(t *testing.T, placement string, steps ...*step) float64 {
	const near, far = 200 * time.Millisecond, 1200 * time.Millisecond
	return float64(untilConfirmed(t, far, placement, steps)-untilConfirmed(t, near, placement, steps)) / float64(far-near)
}

func untilConfirmed(t *testing.T, trip time.Duration, placement string, steps []*step) time.Duration {
	w := newTrial(1, nil)
	var began, confirmed time.Duration
	w.small, w.tamper = true, func(decision any) {
		if d, ok := decision.(*job.Decisions); ok && began == 0 {
			began = w.now
		} else if ok && d.Publish != nil {
			confirmed = w.now
		}
	}
	violation := w.play(func() {
		w.tables["scans"], w.tables["parcels"] = &table{name: "scans", version: 1}, &table{name: "parcels", version: 1}
		for _, name := range "abcdefg" {
			w.addSite(string(name), 2, 2)
			w.drawSplit(w.tables["scans"], w.sites[len(w.sites)-1])
		}
		w.drawSplit(w.tables["parcels"], w.sites[0])
		w.start(func(_, _ *site) (float64, time.Duration) { return 100e6, trip })
		w.after(15*time.Second, func() {
			w.submitProgram(&program{rethink: -1, scale: 1, steps: steps}, ledger.Spec{Name: "small", Placement: placement}, w.sites[3])
		})
		w.runUntil(endWithin, func() bool { return confirmed != 0 })
	})
	if violation != "" || confirmed == 0 {
		t.Fatal("the job was not confirmed", violation)
	}
	return confirmed - began
}

func TestASmallJobsRoundTrips(t *testing.T) {
	scan := func(table string, wholes ...int) *step {
		return &step{number: uint64(len(wholes)), sides: []side{{table: table, wholes: wholes}}, keys: 40, rowBytes: 20, partBytes: 20}
	}
	for what, c := range map[string]struct{ got, want float64 }{
		"a rollup":                  {trips(t, "", scan("scans")), 1.5},
		"a rollup at another site":  {trips(t, "", scan("parcels")), 1},
		"a join with a small table": {trips(t, "", scan("parcels"), scan("scans", 0)), 2.5},
		"a rollup the long way":     {trips(t, "priced,no-short-way", scan("scans")), 4},
	} {
		if math.Abs(c.got-c.want) >= 0.45 { // one more crossing of a link would add 0.5
			t.Errorf("%s takes %.2f round trips, and should take %v", what, c.got, c.want)
		}
	}
}
