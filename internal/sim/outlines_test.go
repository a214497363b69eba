package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// This file stands for the kernel's Outline, Judge, Deliver and Rebuild. Toy rows have no minimums to drop. So it notes
// instead which runs each file was judged by, and holds that against every task that reads the file.

// firstOutlined begins, among the seeds of each kind and router, those in which pieces go by outlines.
const firstOutlined = firstWildRouter / 2

func TestChaosWithOutlines(t *testing.T) {
	t.Parallel()
	kinds := []uint64{0, firstCramped, firstHasty, firstRestarting, firstWildRouter, firstWildRouter + firstCramped}
	wanted := []string{
		"a piece went by an outline", "outlines were merged on the way", "an outline failed", "an outline was judged again", "a run was replaced after an outline",
		"beside outlines, a committed group moved", "beside outlines, a restarted node found its work", "beside outlines, a job was taken over",
	}
	reached := map[string]int{}
	// A group that asks is seldom moved, and the worlds shift with the deciders. So more seeds are played until each branch has been tested.
	isUntested := func(what string) bool { return reached[what] == 0 && *seeds >= 1000 }
	for n := uint64(0); n < *seeds/5 || n < 2**seeds && slices.ContainsFunc(wanted, isUntested); n++ {
		seed, play, replay := firstOutlined+*first+n+kinds[n%uint64(len(kinds))], chaos, "'Chaos$' -seed"
		if seed%firstCramped >= firstWildRouter {
			play, replay = playWild, "Wild -wild-seed"
		}
		result := play(seed, nil)
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run %s %d\n%s", replay, seed, result.violation)
		}
		for what, count := range result.reached {
			if reached[what] += count; result.reached["a piece went by an outline"] > 0 {
				reached["beside outlines, "+what] += count
			}
		}
	}
	for _, what := range wanted {
		if t.Log(what, reached[what]); isUntested(what) {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

func TestPlantedBugsInAskingAreCaught(t *testing.T) {
	var layouts map[piece.ID]*order.Layout
	for _, bug := range []planted{
		{"two sites' verdicts swapped", inTasks(lead.Judge, func(t *lead.Task) { slices.Reverse(t.Outputs) }), "each once"},
		{"a relay delivering for fewer shares than it asked about", inTasks(lead.Deliver, func(t *lead.Task) { t.Inputs = t.Inputs[:3] }), "do not answer each other"},
		{"a pruned piece that bears only its own shares' runs", inTasks(lead.Combine, func(t *lead.Task) {
			if out := &t.Outputs[0]; out.Kind == lead.Pruned {
				out.Kind, out.Run = lead.Piece, layouts[out.Of].Run(out.Cover)
			}
		}), "judged by other runs"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			const patience = 2000
			for seed := uint64(firstOutlined + firstCramped); seed < firstOutlined+firstCramped+patience; seed++ {
				w := newTrial(seed, nil)
				w.drawLimits(seed)
				w.tamper, layouts = bug.tamper, w.audit.layouts
				w.wildRouter, w.luck = w.newWildRouter, time.Hour // it relays, and changes routes half way, far more often
				if violation := w.play(w.chaos); strings.Contains(violation, bug.caught) {
					t.Logf("seed %d: %s", seed, violation)
					return
				}
			}
			t.Errorf("%d seeds showed nothing", patience)
		})
	}
}

// A judged file is an outline, a verdict, a delivery, or a piece that descends from a delivery.
type judged struct {
	run     piece.Fingerprint // of all shares
	answers piece.Hash        // the outline of a verdict, or the verdict of a delivery
}

// outlineShares are each file's bytes over those of the piece that it stands for.
var outlineShares = map[lead.Op]float64{lead.MakeOutline: 0.45, lead.Judge: 0.02, lead.Deliver: 0.25, lead.Rebuild: 0.7}

func (w *trial) outline(r *run, s *step) lead.Fault {
	if r.chance(1) {
		r.reach("an outline failed")
		return lead.Refused
	}
	w.checkJudged(r)
	var products []lead.Product
	for i, label := range r.Outputs {
		rows, answers := w.outlineRows(r, i)
		// A judge may know more or less when it runs again, and so give another verdict.
		salt := mix(uint64(r.Op), uint64(label.Run), uint64(label.Cover), binary.BigEndian.Uint64(answers[:]))
		if r.Op == lead.Judge || r.Op == lead.MakeOutline && s.loose {
			salt += r.rng.Uint64N(2)
		}
		file := w.write(rows, outlineShares[r.Op]*s.rowBytes, salt)
		if _, again := w.audit.judged[file.Hash]; again && r.Op == lead.Judge {
			w.reach("an outline was judged again")
		}
		w.audit.outlineRuns[label.Of] = label.Run
		if w.audit.judged[file.Hash] = (judged{label.Run, answers}); !r.hasRoom(file.File) {
			return lead.Full
		}
		products = append(products, lead.Product{Label: label, File: file.File, Rows: int64(len(rows)) * s.scale, Recipe: r.RecipeOf(i)})
	}
	for _, p := range products {
		r.hold(r.Owner, p.File, false)
		r.announce(p)
	}
	return lead.None
}

// outlineRows gives the rows that the i'th output stands for, and the file that it answers.
func (w *trial) outlineRows(r *run, i int) (rows []row, answers piece.Hash) {
	input := func(i int) piece.Hash { return r.Inputs[i].File.Hash }
	merged := func(inputs []lead.Input) (rows []row) {
		for _, in := range inputs {
			rows = append(rows, w.files[in.File.Hash].rows...)
		}
		return combine(rows)
	}
	sound := true
	switch r.Op {
	case lead.MakeOutline:
		rows = merged(r.Inputs)
	case lead.Judge:
		rows, answers = merged(r.Inputs[i:i+1]), input(i)
	case lead.Deliver:
		rows, answers = merged(r.Inputs[2:]), input(1)
		sound = w.audit.judged[answers].answers == input(0) && slices.Equal(rows, merged(r.Inputs[:1]))
	case lead.Rebuild:
		rows, answers = merged(r.Inputs[1:2]), input(0)
		sound = w.audit.judged[answers].answers == input(2) && w.audit.judged[input(2)].answers == input(1)
		if w.reach("a piece went by an outline"); r.Outputs[0].Cover.Len() > 1 {
			w.reach("outlines were merged on the way")
		}
	}
	if !sound {
		w.violate("rule 2: at %s, the inputs of %s do not answer each other", r.name, describeTask(r.Task))
	}
	w.checkCover(r, w.asPiece(r.Outputs[i]), r.Outputs[i].Cover, rows)
	return rows, answers
}

// asPiece gives the label of the piece that a judged file stands for.
func (w *trial) asPiece(label lead.Label) lead.Label {
	label.Kind, label.Run = lead.Piece, w.naming(label, w.audit.layouts[label.Of].Whole()).Run(label.Cover)
	return label
}

// checkJudged is rule 4 for judged files: what is made of one must bear the runs that it was judged by.
func (w *trial) checkJudged(r *run) {
	if run, ok := w.audit.outlineRuns[r.Outputs[0].Of]; ok && r.Outputs[0].Kind != lead.Piece && r.Outputs[0].Run != run {
		w.reach("a run was replaced after an outline")
	}
	for _, in := range r.Inputs {
		if j, ok := w.audit.judged[in.File.Hash]; ok && (r.Outputs[0].Kind == lead.Piece || r.Outputs[0].Run != j.run) {
			w.violate("rule 4: at %s, %s reads a file that was judged by other runs than its output bears", r.name, describeTask(r.Task))
		}
	}
}
