package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
)

var replayShort = flag.Int64("short-seed", -1, "play this one seed of TestChaosOnTheShortWay, and print all that happens")

// playShort plays an ordinary trial in which every job is taken for small. In one trial of five, most stages are not.
func playShort(seed uint64, trace io.Writer, bug func(any)) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.small, w.slight, w.forgetful = true, seed%5 != 0, seed%2 == 0 && !w.restarting
	w.tamper = func(decision any) {
		bug(decision)
		if d, ok := decision.(*lead.Decisions); ok && slices.ContainsFunc(d.Reports, isUnasked) {
			w.reach("short: a part was confirmed unasked")
		}
	}
	if seed >= firstTight && seed < firstRestarting {
		w.play(w.tight)
	} else {
		w.play(w.chaos)
	}
	return w
}

func isUnasked(r lead.Report) bool { return r.Confirmed != nil && r.Confirmed.Round == order.Unasked }

// expecting is naming for a file that was made before its runs were named. It gives nil unless a map has made each of them.
// The rows are then held against those runs, and the output against a single-site run, as always.
func (w *trial) expecting(label lead.Label, cover piece.Cover) *order.Layout {
	if !slices.ContainsFunc(w.audit.namings[label.Of], func(l *order.Layout) bool { return l.Ahead > 0 }) {
		return nil
	}
	layout := *w.audit.layouts[label.Of]
	layout.Runs = slices.Clone(layout.Runs)
	var search func(shares []int, left piece.Fingerprint) bool
	search = func(shares []int, left piece.Fingerprint) bool {
		if len(shares) == 0 {
			return left == 0
		}
		return slices.ContainsFunc(w.runsOf(shareOf{layout.Feed, shares[0]}), func(run piece.Fingerprint) bool {
			layout.Runs[shares[0]] = run
			return search(shares[1:], left-run)
		})
	}
	if !search(slices.Collect(cover.Shares()), label.Run) {
		return nil
	}
	w.reach("short: a file was made before its runs were named")
	return &layout
}

// runsOf lists every run that a share's maps add up to. The driver may not have heard yet how many batches it has.
func (w *trial) runsOf(of shareOf) []piece.Fingerprint {
	w.audit.batches[of] = max(w.audit.batches[of], len(w.audit.mapped[of]))
	runs := []piece.Fingerprint{0}
	for batch := range w.audit.batches[of] {
		var longer []piece.Fingerprint
		for _, rows := range w.audit.mapped[of][batch] {
			for _, run := range runs {
				longer = append(longer, run+fingerprint(rows))
			}
		}
		runs = longer
	}
	return runs
}

// noteShortWay compares a driver's layout with its last.
func (w *trial) noteShortWay(a *attempt, last, layout *order.Layout) {
	switch {
	case last == nil && layout.Ahead > 0 && a.entry.claimed == a.record.Epoch:
		w.reach("short: a new driver took up the layout")
	case last == nil || last.Ahead == 0 || last.Feed != layout.Feed:
	case layout.Ahead == 0:
		w.reach("short: a stage was cut by its samples after all")
	case layout.Again:
		w.reach("short: a rerun differed")
	}
}

func TestChaosOnTheShortWay(t *testing.T) {
	tier.Slow(t)
	if *replayShort >= 0 {
		if result := playShort(uint64(*replayShort), os.Stdout, func(any) {}); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	t.Parallel()
	kinds, reached := []uint64{0, 0, 0, 0, firstCramped, firstHasty, firstCrowded, firstTight, firstRestarting}, map[string]int{}
	for n := range *seeds / 2 {
		seed := *first + n + kinds[n%uint64(len(kinds))]
		result := playShort(seed, nil, func(any) {})
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run ChaosOnTheShortWay -short-seed %d\n%s", seed, result.violation)
		}
		for what, count := range result.reached {
			if strings.HasPrefix(what, "short") || result.reached["short: a part was confirmed unasked"] > 0 {
				reached[what] += count
			}
		}
	}
	for _, what := range []string{
		"short: a file was made before its runs were named", "short: a part was confirmed unasked", "short: a rerun differed",
		"short: a stage was cut by its samples after all", "short: a new driver took up the layout",
		"aimed at: confirm", "aimed at: publish", "a site had two leads", "a restarted node found its work",
	} {
		if t.Log(what, reached[what]); reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

func TestPlantedBugsOnTheShortWayAreCaught(t *testing.T) {
	tier.Slow(t)
	for _, bug := range plantedBugs[:5] {
		caught := false
		for seed := uint64(0); seed < 500 && !caught; seed++ {
			w := playShort(seed, nil, bug.tamper)
			caught = strings.Contains(w.violation, bug.caught) && w.reached["short: a file was made before its runs were named"] > 0
		}
		if !caught {
			t.Errorf("no seed showed %s", bug.name)
		}
	}
}
