package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/permit"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

const watched piece.Site = "d"

// customs is a trial that counts, by purpose, what the watched site gets of the jobs that read parcels.
type customs struct {
	*trial
	got map[string]int
}

func (c customs) concerns(owner piece.Owner, at piece.Site) bool {
	return at == watched && slices.Contains(c.queryOf(owner).Tables, "parcels")
}

func (c customs) began(r *run) {
	if c.trial.began(r); r.Op == lead.Reduce && c.concerns(r.Owner, r.site.name) {
		c.got["a group to reduce"]++
	}
}

func (c customs) delivered(r *run, to *node) {
	c.trial.delivered(r, to)
	label := r.Product.Label
	switch {
	case c.concerns(r.Owner, r.site.name) && c.relays(r):
		c.got["a piece to relay"]++
	case !c.concerns(r.Owner, to.site.name):
	case label.Kind == lead.Piece:
		c.got["a piece"]++
	case c.audit.feeds[c.audit.layouts[label.Of].Feed].Publish:
		c.got["a second copy"]++
	default:
		c.got["a broadcast or an earlier stage's part"]++
	}
}

func (c customs) ordered(a *attempt, o job.Orders) {
	if c.trial.ordered(a, o); c.concerns(a.record.Attempt, a.site.name) {
		c.got["a job to drive"]++
	}
}

// playCustoms runs jobs on four sites through a storm. The watched one has scans, and no parcels.
func playCustoms(seed uint64, rules permit.Rules, got map[string]int) *trial {
	w := newTrial(seed, nil)
	w.rules, w.witness = rules, customs{w, got}
	w.play(func() {
		for _, name := range []string{"a", "b", "c", string(watched)} {
			w.addSite(name, 3, 2)
		}
		for _, name := range tableNames {
			w.tables[name] = &table{name: name, version: 1}
			for _, s := range slices.Repeat(w.sites, 2) {
				if name != "parcels" || s.name != watched {
					w.drawSplit(w.tables[name], s)
				}
			}
		}
		w.start(func(a, b *site) (float64, time.Duration) {
			if a.name == watched || b.name == watched { // so that every placement wants it
				return 8e6, 10 * time.Millisecond
			}
			return 500e3, 100 * time.Millisecond
		})
		w.storm = storm{w: w.world, until: 15 * time.Second, left: 3, kinds: w.faults(), aims: moments}
		for i := range 3 {
			w.after(w.between(0, w.storm.until), func() { w.storm.strike(pick(w.rng, pick(w.rng, w.sites).nodes)) })
			p := &program{rethink: -1, scale: 50_000}
			for step := range 1 + w.rng.IntN(3) {
				p.steps = append(p.steps, w.drawStep(step, false))
			}
			w.submitProgram(p, ledger.Spec{Name: fmt.Sprint("job", i)}, w.sites[i])
		}
		if !w.runUntil(mournWithin, w.allEnded) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
	return w
}

func TestARuleKeepsATablesDataFromASite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	rule := func(data permit.Data, site piece.Site, _ permit.Use) permit.Verdict {
		if site == watched && slices.Contains(data.Tables, "parcels") {
			return permit.No
		}
		return permit.Yes
	}
	free, ruled, reached := map[string]int{}, map[string]int{}, map[string]int{}
	for seed := range uint64(40) {
		playCustoms(seed, nil, free)
		w := playCustoms(seed, permit.Rules{rule}, ruled)
		if w.violation != "" {
			t.Errorf("seed %d: %s", seed, w.violation)
		}
		for _, q := range w.queries {
			if slices.Contains(q.Tables, "parcels") && q.State == ledger.Finished {
				reached[fmt.Sprint("finished with ", len(q.Tables), " tables")]++
			}
		}
		reached["failed"] += w.reached["a job failed for a rule on where data may go"]
	}
	if len(ruled) > 0 {
		t.Errorf("in spite of the rule, the site got %v", ruled)
	}
	if len(free) < 6 {
		t.Errorf("without the rule the site got only %v, so the rest was not tested", free)
	}
	if len(reached) < 3 || slices.Contains(slices.Collect(maps.Values(reached)), 0) {
		t.Errorf("under the rule, jobs must finish with and without input at the site, and fail if they must broadcast to it: %v", reached)
	}
	t.Log(free, reached)
}
