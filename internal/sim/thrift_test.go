package sim

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

// thrifty plays one large rollup without faults.
func thrifty(seed uint64, placement string, tamper func(*trial, any)) (violation string) {
	w := newTrial(seed, nil)
	w.limits = order.Limits{Batches: 100, Effort: 4, Window: 8}
	w.tamper = func(decision any) { tamper(w, decision) }
	return w.play(func() {
		w.drawCluster()
		q := &program{rethink: -1, scale: 50_000, steps: []*step{{sides: []side{{table: "scans"}}, keys: 1000, rowBytes: 300e3, partBytes: 300e3}}}
		w.after(3*time.Second, func() { w.submitProgram(q, ledger.Spec{Name: "rollup", Placement: placement}, w.sites[0]) })
		if !w.runUntil(endWithin, func() bool { return len(w.queries) > 0 && w.allEnded() }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
}

func TestAJobHasGivenUpItsScratchBeforeItEnds(t *testing.T) {
	tier.Slow(t)
	for _, placement := range []string{"priced", "priced,no-early-start"} {
		t.Run(placement, func(t *testing.T) { checkThrift(t, placement) })
	}
}

func checkThrift(t *testing.T, placement string) {
	var written, left int64
	for seed := range uint64(30) {
		violation := thrifty(seed, placement, func(w *trial, decision any) {
			// Where nothing fails, only new bounds are a reason to map again: afterwards, and once.
			batches := 0
			for _, share := range w.audit.mapped {
				batches += len(share)
			}
			if again := w.reached["a batch was mapped again"]; again > batches*w.reached["an early layout missed a hot range"] {
				w.violate("%d of %d batches were mapped again", again, batches)
			}
			switch d := decision.(type) {
			case *lead.Product:
				written += d.File.Size
			case *publication:
				for _, n := range w.nodes {
					for _, file := range n.disk.sorted() {
						for _, h := range file.holds {
							if !h.Durable {
								left += h.File.Size
							}
						}
					}
				}
			}
		})
		if violation != "" {
			t.Errorf("seed %d: %s", seed, violation)
		}
	}
	if t.Logf("%d of %d MB are left", left>>20, written>>20); left > written/8 {
		t.Error("that is over an eighth")
	}
}

func TestAMistakeInWhatACombineReadsIsCaught(t *testing.T) {
	for name, mistake := range map[string]func(*lead.Task){
		"a batch left out": func(t *lead.Task) { t.Inputs = t.Inputs[1:] },
		"a group left out": func(t *lead.Task) {
			if len(t.Bounds) > 0 {
				t.Excerpt = &lead.Excerpt{Keys: piece.Range{From: t.Bounds[0], Before: t.Excerpt.Keys.Before}}
			}
		},
	} {
		tamper := inTasks(lead.Combine, func(t *lead.Task) {
			if t.Excerpt != nil {
				mistake(t)
			}
		})
		caught := false
		for seed := uint64(0); seed < 30 && !caught; seed++ {
			caught = strings.Contains(thrifty(seed, "priced", func(_ *trial, decision any) { tamper(decision) }), "each once")
		}
		if !caught {
			t.Errorf("no seed showed %s", name)
		}
	}
}
