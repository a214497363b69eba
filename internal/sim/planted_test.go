package sim

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
)

// A planted bug changes what the real deciders say, as a wrong decider would.
type planted struct {
	name   string
	tamper func(decision any)
	caught string // by a violation with these words
}

func inTasks(op lead.Op, change func(*lead.Task)) func(any) {
	return func(decision any) {
		if d, ok := decision.(*lead.Decisions); ok {
			for _, directive := range d.Directives {
				for i := range directive.Start {
					if task := &directive.Start[i]; task.Op == op && len(task.Inputs) > 0 {
						change(task)
					}
				}
			}
		}
	}
}

var plantedBugs = []planted{
	{"a piece merged twice", inTasks(lead.Reduce, func(t *lead.Task) { t.Inputs = append(t.Inputs, t.Inputs[0]) }), "each once"},
	{"a share left out", inTasks(lead.Reduce, func(t *lead.Task) { t.Inputs = t.Inputs[1:] }), "each once"},
	{"a split left out", inTasks(lead.Map, func(t *lead.Task) { t.Inputs = t.Inputs[1:] }), "single-site run"},
	{"a whole left out", inTasks(lead.Reduce, func(t *lead.Task) { t.Wholes = nil }), "single-site run"},
	{"success after one copy", claimASecondCopy, "is synced at 1 of them"},
	{"a stale attempt publishing", func(decision any) {
		if p, ok := decision.(*publication); ok {
			p.attempt, p.epoch = p.record.Attempt, p.record.Epoch
		}
	}, "while the job was"},
	{"two runs mixed", hideFingerprints, "two runs"},
	{"a kept part deleted", func(decision any) {
		if d, ok := decision.(*lead.Decisions); ok {
			for i, directive := range d.Directives {
				for _, task := range directive.Start {
					if task.Op == lead.Confirm {
						hold := lead.Hold{Owner: task.Owner, File: task.Inputs[0].File, Durable: true}
						d.Directives[i].Release = []lead.Release{{Owner: task.Owner, Holds: []lead.Hold{hold}}}
					}
				}
			}
		}
	}, "rule 6"},
	{"leftovers never deleted", func(decision any) {
		if d, ok := decision.(*lead.Decisions); ok {
			for i := range d.Directives {
				d.Directives[i].Release = nil
			}
		}
	}, "not tidied"},
	{"a lost order never repeated", func(decision any) {
		if d, ok := decision.(*job.Decisions); ok {
			for i := range d.Orders {
				if d.Orders[i].Fresh {
					d.Orders[i].Steps = nil
				}
			}
		}
	}, "do not end"},
}

// claimASecondCopy leaves each second copy unsynced, and says that all is well.
func claimASecondCopy(decision any) {
	inTasks(lead.Send, func(t *lead.Task) { t.Durable = false })(decision)
	inTasks(lead.Copy, func(t *lead.Task) { t.Inputs[0] = lead.Input{} })(decision)
	d, ok := decision.(*lead.Decisions)
	for i := 0; ok && i < len(d.Reports); i++ {
		report := &d.Reports[i]
		if report.Confirmed != nil {
			report.Confirmed = &order.Confirmed{Round: report.Confirmed.Round, All: true}
		}
		for _, h := range report.Holdings {
			for p := range h.Parts {
				h.Parts[p].Kept = true
			}
		}
	}
}

// hideFingerprints makes every run of a reduce look like every other.
func hideFingerprints(decision any) {
	if p, ok := decision.(*lead.Product); ok && p.Label.Kind == lead.Part {
		p.Sum = piece.Fingerprint(1)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	tier.Slow(t)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			const patience = 5000
			for seed := range uint64(patience) {
				w := newTrial(seed, nil)
				w.tamper = bug.tamper
				if violation := w.play(w.chaos); strings.Contains(violation, bug.caught) {
					t.Logf("seed %d: %s", seed, violation)
					return
				}
			}
			t.Errorf("%d seeds showed nothing", patience)
		})
	}
}
