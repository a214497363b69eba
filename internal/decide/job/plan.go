package job

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

// planning has the plan made again when a stage shows something that may change the planner's
// mind. Every plan of a query gives a right answer, so this too costs only time if it is wrong.
type planning struct {
	pin      string
	observed map[piece.ID]piece.Observed // by stage
	unsent   []order.Observation         // to the sites, which keep them for the next driver
	due      bool                        // the plan has not seen all that is observed
	asked    bool                        // a new one is being made
	// glimpsed has the stages whose glimpses have been looked at, and foreseen those of which that is all the planner knows.
	glimpsed, foreseen map[piece.ID]bool
}

func newPlanning(pin string) planning {
	return planning{pin: pin, observed: map[piece.ID]piece.Observed{}, due: true, glimpsed: map[piece.ID]bool{}, foreseen: map[piece.ID]bool{}}
}

// isStale reports whether the plan may be about to change.
func (p *planning) isStale() bool { return p.due || p.asked }

// ask returns what a new plan should be made with, if one is due.
func (p *planning) ask() map[piece.ID]piece.Observed {
	if !p.due || p.asked {
		return nil
	}
	p.due, p.asked = false, true
	return maps.Clone(p.observed)
}

// look observes what there is to see of one of the plan's stages.
func (p *planning) look(st *rules.Stage, all []*rules.Stage) {
	seen, known := p.observed[st.Spec().ID]
	switch {
	case st.IsFinal() && !st.IsOutput() && !seen.Reduced:
		p.observeParts(st, seen)
	case st.IsFinal() && seen.Reduced && len(seen.Summaries) == 0:
		p.observeLateSummaries(st, seen, all)
	case !st.IsFed() || !st.UnderWay() || st.IsCut() && st.Open() == 0:
	case route.Unsampled(st) == 0 && (!known || p.foreseen[st.Spec().ID]):
		p.observeSides(st, len(all) > 1)
	case !known && !st.IsCut() && !st.Spec().Single && !p.glimpsed[st.Spec().ID]:
		p.foreseeSkew(st)
	}
}

// mostSummaries of one stage are sent to every site. A stage of more parts is not the small one that the planner took it for.
const mostSummaries = 16

func (p *planning) observeParts(st *rules.Stage, seen piece.Observed) {
	seen.Reduced, seen.Summaries = true, summariesOf(st)
	for g := range st.Groups() {
		part, _ := g.Part()
		seen.Rows, seen.Bytes = seen.Rows+part.Rows, seen.Bytes+part.File.Size
	}
	p.observe(st, seen)
}

// summariesOf gives one for each part, or none.
func summariesOf(st *rules.Stage) (summaries []string) {
	for g := range st.Groups() {
		part, _ := g.Part()
		if summaries = append(summaries, part.Summary); part.Summary == "" || len(summaries) > mostSummaries {
			return nil
		}
	}
	return summaries
}

// observeLateSummaries is for a part that a receiver reported before its reducer, which alone knows its summary.
// The summaries can spare a reader only its map, so they come too late once one has finished that.
func (p *planning) observeLateSummaries(st *rules.Stage, seen piece.Observed, all []*rules.Stage) {
	hasRead := func(later *rules.Stage) bool {
		asSide, whole := rules.Reads(later.Spec(), st.Spec().ID)
		return (asSide || whole) && later.IsCut() && later.Open() == 0
	}
	if seen.Summaries = summariesOf(st); len(seen.Summaries) > 0 && !slices.ContainsFunc(all, hasRead) {
		p.observe(st, seen)
	}
}

// observeSides goes by the stage's whole sample.
func (p *planning) observeSides(st *rules.Stage, others bool) {
	spec := st.Spec()
	sides := sample.Observe(len(spec.Sides), route.Samples(st))
	// A lone rollup leaves the planner no choice to think over, unless it took it for small.
	if p.foreseen[spec.ID] || others || spec.Single || len(sides) > 1 || len(sides) == 1 && len(sides[0].Hot) > 0 {
		delete(p.foreseen, spec.ID)
		p.observe(st, piece.Observed{Sides: sides})
	}
}

// foreseeSkew tells the planner of a hot key as soon as every open share has given a
// glimpse, for the rest of the map would be wasted if the stage is then dropped. If
// it is kept, the planner is told again when all is mapped.
func (p *planning) foreseeSkew(st *rules.Stage) {
	var samples []sample.Share
	unsampled := route.Unsampled(st)
	for i, sh := range st.Shares() {
		if unsampled.Contains(piece.Share(i)) {
			sh.Sample = sh.Glimpse
		}
		if samples = append(samples, sh.Sample); sh.Sample == nil {
			return
		}
	}
	p.glimpsed[st.Spec().ID] = true
	if sides := sample.Observe(len(st.Spec().Sides), samples); slices.ContainsFunc(sides, piece.ObservedSide.Skewed) {
		p.foreseen[st.Spec().ID] = true
		p.observe(st, piece.Observed{Sides: sides})
	}
}

func (p *planning) observe(st *rules.Stage, seen piece.Observed) {
	p.observed[st.Spec().ID], p.due = seen, true
	p.unsent = append(p.unsent, p.observation(st.Spec().ID))
}

func (p *planning) observation(stage piece.ID) order.Observation {
	o := order.Observation{Stage: stage, Observed: p.observed[stage]}
	if len(o.Summaries) > 0 {
		o.Pin = p.pin
	}
	return o
}

// recall takes an earlier driver's observation. A site's disk may have outlived the ledger, so it may be of another pin, with other values.
func (p *planning) recall(o order.Observation) {
	known := p.observed[o.Stage]
	if (!known.Reduced || len(known.Summaries) < len(o.Summaries)) && (len(o.Summaries) == 0 || o.Pin == p.pin) {
		p.observed[o.Stage] = o.Observed
	}
}

// all lists every observation, for a site that may have none.
func (p *planning) all() (all []order.Observation) {
	for _, id := range slices.SortedFunc(maps.Keys(p.observed), func(a, b piece.ID) int { return slices.Compare(a[:], b[:]) }) {
		all = append(all, p.observation(id))
	}
	return all
}
