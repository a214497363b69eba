package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

var replayResidency = flag.Int64("residency-seed", -1, "play this one seed of TestRowsStayInTheirRegions, and print all that happens")

// border is a trial that checks every transfer, task and sample against the regions of the toy steps, and not against what their stages say.
type border struct{ *trial }

// drawRegions restricts some steps, as a planner could. Among four sites there are two regions, with one site in common.
func (b border) drawRegions(p *program) {
	if len(b.sites) < 3 {
		return
	}
	regions := []piece.Region{{}, {Tables: []string{"parcels"}, Sites: []piece.Site{"b", "c"}}}
	if len(b.sites) > 3 {
		regions = append(regions, piece.Region{Tables: []string{"scans"}, Sites: []piece.Site{"c", "d"}})
	}
	for i, s := range p.steps {
		s.partRegion = pick(b.rng, regions)
		if slices.ContainsFunc(p.steps, func(later *step) bool {
			return slices.ContainsFunc(later.sides, func(from side) bool { return from.table != "" && slices.Contains(from.wholes, i) })
		}) {
			s.partRegion = piece.Region{} // every site with input needs it
		}
		s.region = s.partRegion.And(pick(b.rng, regions))
		for _, whole := range s.wholes {
			s.region = s.region.And(p.steps[whole].partRegion)
		}
		s.hashed = s.region.Restricts() && !s.single && b.chance(50)
	}
}

func (b border) delivered(r *run, to *node) {
	b.trial.delivered(r, to)
	label := r.Product.Label
	s := b.audit.steps[b.audit.layouts[label.Of].Stage]
	region, what := s.region, "a piece"
	if label.Kind == lead.Part {
		region, what = s.partRegion, "a part"
	}
	switch {
	case !region.Allows(to.site.name):
		b.violate("residency: %s went to %s, though %v", what, to.site.name, region)
	case !s.region.Allows(to.site.name):
		b.reach("residency: a part without restricted columns left")
	case !region.Allows(r.site.name):
		b.reach("residency: " + what + " came in")
	case region.Restricts():
		b.reach("residency: " + what + " moved within its region")
	}
}

func (b border) began(r *run) {
	if b.trial.began(r); r.Op == lead.Reduce && !b.audit.steps[r.Stage.ID].region.Allows(r.site.name) && !b.blind {
		b.violate("%s reduces outside its region", r.site.name)
	}
}

func (b border) reported(a *attempt, from piece.Site, r *order.Report) {
	b.trial.reported(a, from, r)
	for _, p := range r.Progress {
		feed := b.audit.feeds[p.Feed]
		if feed == nil || !b.audit.steps[feed.Stage.ID].hashed {
			continue
		}
		for _, side := range slices.Concat(p.Sample, p.Glimpse) {
			for i, m := range side.Marks {
				if b.reach("residency: a hashed stage was sampled"); !slices.Equal(m.Key, piece.BucketStart(i*piece.Buckets/len(side.Marks))) || m.Lot != 0 {
					b.violate("residency: a key went from %s to the driver: %x", from, m.Key)
				}
			}
		}
	}
}

// playResidency plays an ordinary trial with regions. The seed also chooses the kind of world, and whether hints are random.
func playResidency(seed uint64, trace io.Writer, spoil func(*trial)) *trial {
	w := newTrial(seed, trace)
	w.witness, w.confine = border{w}, border{w}.drawRegions
	w.drawLimits([]uint64{0, firstCramped, firstHasty, firstCrowded, firstRestarting}[seed%5])
	w.asking, w.small, w.slight = seed%3 == 0, seed%4 == 0, seed%8 == 0
	if seed%7 == 0 {
		w.wildScheduler, w.wildRouter, w.luck = w.newWildScheduler, w.newWildRouter, time.Hour
	}
	spoil(w)
	w.play(w.chaos)
	return w
}

func TestRowsStayInTheirRegions(t *testing.T) {
	tier.Slow(t)
	if *replayResidency >= 0 {
		if w := playResidency(uint64(*replayResidency), os.Stdout, func(*trial) {}); w.violation != "" {
			t.Error(w.violation)
		}
		return
	}
	t.Parallel()
	reached := map[string]int{}
	for n := range max(*seeds/5, 100) {
		w := playResidency(*first+n, nil, func(*trial) {})
		if w.violation != "" {
			t.Errorf("go test ./internal/sim -run TheirRegions -residency-seed %d\n%s", *first+n, w.violation)
		}
		for what, count := range w.reached {
			reached[what] += count
		}
	}
	for _, what := range []string{"a part without restricted columns left", "a piece came in", "a piece moved within its region",
		"a part moved within its region", "a hashed stage was sampled"} {
		if t.Log(what, reached["residency: "+what]); reached["residency: "+what] == 0 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

// inFeeds changes the stages that leads are told of, and not the driver's own.
func inFeeds(change func(*piece.Stage, *step)) func(*trial) {
	return func(w *trial) {
		w.tamper = func(decision any) {
			d, ok := decision.(*job.Decisions)
			for i := 0; ok && i < len(d.Orders); i++ {
				feeds := d.Orders[i].Feeds
				for f := range feeds {
					feeds[f] = new(*feeds[f])
					feeds[f].Stage = new(*feeds[f].Stage)
					change(feeds[f].Stage, w.audit.steps[feeds[f].Stage.ID])
				}
			}
		}
	}
}

func TestEitherGuardKeepsRowsInAndTheLackOfBothIsCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, c := range []struct {
		name   string
		spoil  func(*trial)
		caught string
	}{
		{"only drivers know the regions", inFeeds(func(st *piece.Stage, _ *step) { st.Region, st.PartRegion = piece.Region{}, piece.Region{} }), ""},
		{"only leads know them", func(w *trial) {
			inFeeds(func(st *piece.Stage, s *step) { st.Region, st.PartRegion = s.region, s.partRegion })(w)
			w.blind, w.wildRouter, w.luck = true, nil, 0 // its jobs may never end
		}, ""},
		{"nobody knows them", func(w *trial) { w.blind = true }, "residency: a piece went to"},
		{"nobody knows them, and a part leaves", func(w *trial) { w.blind = true }, "residency: a part went to"},
		{"leads report their keys", inFeeds(func(st *piece.Stage, _ *step) { st.Hashed = false }), "residency: a key went"},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(30) {
				switch violation := playResidency(seed, nil, c.spoil).violation; {
				case c.caught != "" && strings.Contains(violation, c.caught):
					t.Logf("seed %d: %s", seed, violation)
					return
				case c.caught == "" && strings.Contains(violation, "residency:"):
					t.Errorf("seed %d: %s", seed, violation)
				}
			}
			if c.caught != "" {
				t.Error("no seed showed it")
			}
		})
	}
}

func TestAJobWaitsForItsRegionAndSaysSo(t *testing.T) {
	region := piece.Region{Tables: []string{"parcels"}, Sites: []piece.Site{"d", "e"}}
	for _, c := range []struct {
		dark   []piece.Site
		output piece.Region
		waits  string
	}{
		{[]piece.Site{"e"}, region, "must stay at d, e, and fewer than two of those sites are up"},
		{[]piece.Site{"d", "e"}, piece.Region{}, "must stay at d, e, and none of those sites is up"},
		{[]piece.Site{"e"}, piece.Region{}, ""}, // its second copy may leave
	} {
		w := newTrial(1, nil)
		w.witness = border{w}
		darken := func(by int) {
			for _, name := range c.dark {
				w.byName[name].dark += by
			}
			w.rewire()
		}
		violation := w.play(func() {
			for _, name := range []string{"a", "b", "c", "d", "e"} {
				w.addSite(name, 2, 2)
			}
			w.tables["parcels"] = &table{name: "parcels", version: 1}
			w.drawSplit(w.tables["parcels"], w.sites[0])
			w.start(func(_, _ *site) (float64, time.Duration) { return 1e6, 50 * time.Millisecond })
			w.storm = storm{w: w.world}
			darken(+1)
			only := &step{keys: 40, rowBytes: 30e3, partBytes: 30e3, sides: []side{{table: "parcels"}}, region: region, partRegion: c.output}
			w.submitProgram(&program{rethink: -1, scale: 1000, steps: []*step{only}}, ledger.Spec{Name: "job"}, w.sites[0])
			if ended := w.runUntil(time.Minute, w.allEnded); ended != (c.waits == "") || !strings.Contains(w.stuck(), c.waits) {
				w.violate("with %v dark, the job should wait for %q: %s", c.dark, c.waits, w.stuck())
			}
			darken(-1)
			if w.runUntil(endWithin, w.allEnded); w.queries[0].State != ledger.Finished {
				w.violate("the job does not finish once %v are back: %s", c.dark, w.stuck())
			}
		})
		if violation != "" {
			t.Error(violation)
		}
	}
}
