package sim

import (
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
)

// In these trials each job finds slices on the disks. Some overlap, are stale, or have another recipe, and all of them are offered.
// While the job runs, some are dropped or lost, and some of their units are replaced.

var replaySliced = flag.Int64("sliced-seed", -1, "play this one seed of TestSlices, and print all that happens")

// playSliced gives odd seeds a router that chooses slices at random.
func playSliced(seed uint64, trace io.Writer, tamper func(any)) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.tamper, w.offer = tamper, w.offerSlices
	if seed%2 == 1 {
		w.wildRouter, w.luck = w.newWildRouter, time.Hour
	}
	w.play(w.chaos)
	return w
}

// passes is the step's one term, which its recipe leaves out.
func (s *step) passes(r row) bool { return s.drops == 0 || r.value%32 != s.drops }

func (s *step) recipe(side int) (_ slicing.Recipe, has bool) {
	from := s.sides[side]
	return slicing.Recipe{ID: piece.Name(s.number, side, s.keys), Needs: 1}, from.table != "" && from.wholes == nil && !s.shakyMap
}

func (w *trial) drawSlices(p *program) {
	for _, s := range p.steps {
		s.drops = w.rng.Uint64N(3)
		for side := range s.sides {
			if _, has := s.recipe(side); !has {
				continue
			}
			t := w.tables[s.sides[side].table]
			for _, units := range w.drawUnits(t) {
				w.harass(w.publishSlice(*s, side, units), t, units)
			}
		}
	}
}

// drawUnits puts most of a table's units in one slice, and some in none or in two.
func (w *trial) drawUnits(t *table) [][]*split {
	chosen := make([][]*split, 1+w.rng.IntN(5))
	for _, unit := range t.splits {
		for range pick(w.rng, []int{0, 1, 1, 1, 1, 1, 1, 1, 1, 2}) {
			if i := w.rng.IntN(len(chosen)); !slices.Contains(chosen[i], unit) {
				chosen[i] = append(chosen[i], unit)
			}
		}
	}
	return slices.DeleteFunc(chosen, func(units []*split) bool { return len(units) == 0 })
}

// publishSlice puts a slice's parts at two sites each, as its job would have.
func (w *trial) publishSlice(s step, side int, units []*split) *slice {
	if s.drops = 0; w.chance(10) {
		s.keys++
	}
	recipe, _ := s.recipe(side)
	made := &slice{table: s.sides[side].table}
	made.Recipe, made.Attempt = recipe.ID, piece.Owner(fmt.Sprint("slice", len(w.slices)))
	var rows []row
	for _, unit := range units {
		made.Units, rows = append(made.Units, unit.unit()), append(rows, s.mapRows(side, w.files[unit.Hash].rows, row{}, nil)...)
	}
	return w.storeSlice(made, combine(rows), s)
}

// storeSlice takes rows in the order of their keys.
func (w *trial) storeSlice(made *slice, rows []row, s step) *slice {
	var bounds piece.Bounds
	for i, r := range rows[1:] {
		if r.key != rows[i].key && w.chance(10) {
			bounds = append(bounds, r.Key())
		}
	}
	for g := range len(bounds) + 1 {
		own := within(rows, bounds.Range(g))
		part := piece.Part{File: w.write(own, s.rowBytes, 7).File, Range: bounds.Range(g), Rows: int64(len(own)) * s.scale}
		for _, number := range w.rng.Perm(len(w.sites))[:min(2, len(w.sites))] {
			home := w.sites[number]
			part.Sites = append(part.Sites, home.name)
			for _, n := range w.rng.Perm(len(home.nodes))[:min(2, len(home.nodes))] {
				home.nodes[n].hold(made.Attempt, part.File, true)
			}
		}
		made.Parts = append(made.Parts, part)
	}
	w.slices = append(w.slices, made)
	w.say("%s has %v in %d parts", made.Attempt, made.Units, len(made.Parts))
	return made
}

func (w *trial) harass(s *slice, t *table, units []*split) {
	replace := func() {
		old := pick(w.rng, units)
		if old.until == 0 && old.site.dark == 0 && !slices.ContainsFunc(old.site.nodes, func(n *node) bool { return !n.inTouch() }) {
			w.reach("a slice's unit was replaced")
			t.version++
			old.until = t.version
			w.drawSplit(t, old.site)
		}
	}
	drop := func() {
		w.say("%s is dropped", s.Attempt)
		s.dropped = true
	}
	damage := func() {
		part := pick(w.rng, s.Parts)
		for _, n := range w.byName[pick(w.rng, part.Sites)].nodes {
			if file := n.disk[part.Hash]; file != nil {
				file.corrupt = true
			}
		}
	}
	if w.chance(10) {
		replace()
	}
	for _, fault := range []func(){replace, drop, damage, damage} {
		if w.chance(10) {
			w.after(min(time.Duration(float64(time.Millisecond)*math.Pow(5000, w.rng.Float64())), max(w.storm.until-w.now, 0)), fault)
		}
	}
}

func (w *trial) offerSlices(stage *piece.Stage, pins []tabledb.Pin) []job.Offer {
	s, offers := w.audit.steps[stage.ID], make([]job.Offer, len(stage.Sides))
	for side, from := range s.sides {
		recipe, has := s.recipe(side)
		if !has {
			continue
		}
		offers[side] = w.offerFor(s, from.table, recipe, pins)
	}
	return offers
}

func (w *trial) offerFor(s *step, table string, recipe slicing.Recipe, pins []tabledb.Pin) job.Offer {
	offer, pin := job.NewOffer(recipe), pins[slices.IndexFunc(pins, func(p tabledb.Pin) bool { return p.Table == table })]
	for _, unit := range w.tables[table].pinned(pin.Version, nil) {
		var verdict piece.FilterMatch
		if !slices.ContainsFunc(w.files[unit.Hash].rows, func(r row) bool { return !s.passes(r) }) {
			verdict.Meets = 1
		}
		offer.Pin(unit.unit(), unit.Size, verdict)
	}
	for _, made := range w.slices {
		if made.table == table && !made.dropped {
			offer.Slices = append(offer.Slices, made.Published)
		}
	}
	w.tamper(&offer)
	return offer
}

// Choose adds a slice that may not fit, or moves a part to any site, for as long as the storm lasts.
func (r *wildRouter) Choose(_ *rules.Stage, offers []job.Offer, usual []rules.Choice) []rules.Choice {
	side := r.rng.IntN(len(offers))
	if !r.storm.raging() || len(offers[side].Slices) == 0 || r.chance(20) {
		return usual
	}
	s := pick(r.rng, offers[side].Slices)
	choice := rules.Choice{Side: side, Slice: s.Attempt}
	for _, part := range s.Parts {
		choice.Readers = append(choice.Readers, r.view.Number(pick(r.rng, part.Sites)))
	}
	if r.chance(10) {
		choice.Readers[0] = r.anyNumber()
	} else if r.chance(5) {
		choice.Side = r.anyNumber()
	} else if r.chance(10) && len(usual) > 0 { // a slice that fits, so that only its readers are wrong
		return []rules.Choice{{Side: usual[0].Side, Slice: usual[0].Slice}}
	}
	return append(slices.DeleteFunc(slices.Clone(usual), func(rules.Choice) bool { return r.chance(30) }), choice)
}

// noteSlices counts how a stage's feeds follow one another.
func (w *trial) noteSlices(a *attempt, feed *order.Feed) {
	for _, read := range feed.Slices {
		if w.reach("a slice was read"); read.Stored != nil {
			w.noteCopy(feed, read)
		}
		if read.Side > 0 {
			w.reach("a second side read a slice")
		}
		for _, share := range read.Readers {
			if share != order.NoReader && len(feed.Stage.Sides) == 1 && !w.hasInput(w.byName[feed.Sites[share]]) {
				w.reach("a site had only slices")
			}
		}
	}
	at := stageOf{a.record.Attempt, feed.Stage.ID}
	last, known := w.audit.fed[at]
	switch w.audit.fed[at] = (fedBy{a, feed}); {
	case !known || len(last.Slices) == 0:
	case last.ID == feed.ID && last.driver != a:
		w.reach("a new driver took up a feed with slices")
	case last.ID != feed.ID && len(feed.Slices) == len(last.Slices):
		w.reach("a stage went on from other copies of its slices")
	case len(feed.Slices) < len(last.Slices):
		w.reach("a stage went on without a slice")
	}
}

type stageOf struct {
	attempt piece.Owner
	stage   piece.ID
}

type fedBy struct {
	driver *attempt
	*order.Feed
}

func TestSlices(t *testing.T) {
	tier.Slow(t)
	if *replaySliced >= 0 {
		if violation := playSliced(uint64(*replaySliced), os.Stdout, func(any) {}).violation; violation != "" {
			t.Error(violation)
		}
		return
	}
	t.Parallel()
	unreached := []string{
		"a slice was read", "a second side read a slice", "a site had only slices", "a slice's unit was replaced", "a plan changed under way",
		"a new driver took up a feed with slices", "a stage went on from other copies of its slices", "a stage went on without a slice",
		"a site could not look up a slice", "a site lacked a slice's part", "a piece was coded again for a link", "a piece stood for its slices",
		"has no slice", "has another recipe", "which is not pinned", "the filter may drop", "twice", "no site reads part",
	}
	for n := range *seeds / 4 {
		seed := *first + n + n%3*firstCramped
		w := playSliced(seed, nil, func(any) {})
		if w.violation != "" {
			t.Errorf("go test ./internal/sim -run 'TestSlices$' -sliced-seed %d\n%s", seed, w.violation)
		}
		for what := range w.reached {
			unreached = slices.DeleteFunc(unreached, func(words string) bool { return strings.Contains(what, words) })
		}
	}
	if len(unreached) > 0 && *seeds >= 1000 {
		t.Errorf("no seed reached %q, so that was not tested", unreached)
	}
}

// inOffers makes one of the rule's checks pass whatever is proposed, as it would if it were missing.
func inOffers(change func(*job.Offer, *job.Published)) func(any) {
	return func(decision any) {
		offer, ok := decision.(*job.Offer)
		for i := 0; ok && i < len(offer.Slices); i++ {
			change(offer, &offer.Slices[i])
		}
	}
}

func TestPlantedBugsInTheRuleForSlicesAreCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const wrong = "single-site run"
	for _, bug := range []planted{
		{"another recipe", inOffers(func(o *job.Offer, s *job.Published) { s.Recipe = o.Recipe }), wrong},
		{"a term that is not met", inOffers(func(o *job.Offer, _ *job.Published) { o.Needs = 0 }), wrong},
		{"a unit that is not pinned", inOffers(func(o *job.Offer, s *job.Published) {
			for _, unit := range s.Units {
				if _, pinned := o.Pinned[unit]; !pinned {
					o.Pinned[unit] = o.Needs
				}
			}
		}), wrong},
		{"a unit in two slices", inOffers(func(o *job.Offer, s *job.Published) {
			s.Units = slices.Clone(s.Units)
			for i, unit := range s.Units {
				if bytes, eligible := o.Eligible[unit]; eligible {
					s.Units[i].Partition = string(s.Attempt)
					o.Pin(s.Units[i], bytes, piece.FilterMatch{Meets: o.Needs})
				}
			}
		}), wrong},
		{"a slice's unit scanned too", func(decision any) {
			if units, ok := decision.(unscanned); ok && len(units[0]) > 0 {
				units[0] = units[0][1:]
			}
		}, wrong},
		{"another side's units not scanned", func(decision any) {
			if units, ok := decision.(unscanned); ok {
				units[0] = append(units[0], units[1]...)
			}
		}, wrong},
		{"a lost slice waited for", func(decision any) {
			d, ok := decision.(*lead.Decisions)
			for i := 0; ok && i < len(d.Reports); i++ {
				for p := range d.Reports[i].Progress {
					d.Reports[i].Progress[p].Lacks = nil
				}
			}
		}, "do not end"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			const patience = 1000
			for seed := range uint64(patience) {
				violation := playSliced(seed, nil, bug.tamper).violation
				if strings.Contains(violation, bug.caught) && playSliced(seed, nil, func(any) {}).violation == "" {
					t.Logf("seed %d: %s", seed, violation)
					return
				}
			}
			t.Errorf("%d seeds showed nothing", patience)
		})
	}
}
