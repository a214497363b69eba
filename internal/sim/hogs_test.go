package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/decide/lead"
	"braid/internal/ledger"
)

var replayHogs = flag.Int64("hogs-seed", -1, "play this one seed of TestHogs, and print all that happens")

// A hogged trial is an ordinary one, storm and all, whose jobs belong to several users and have
// tasks long enough to be paused. Beside them run hogs, whose maps never end. Those are
// cancelled only after all other jobs have ended, so a job that a hog blocks fails the trial.
type hogged struct {
	*trial
	longest time.Duration // of an honest task
}

func playHogs(seed uint64, trace io.Writer) *trial {
	w := newTrial(seed, trace)
	h := hogged{w, pick(w.rng, []time.Duration{0, 3 * time.Second, 6 * time.Second})}
	w.kernel, w.witness = h, h
	w.users, w.evictions = []string{"ann", "bob", "cat"}[:1+w.rng.IntN(3)], pick(w.rng, []int{0, 0, 30, 100})
	for i := range 1 + w.rng.IntN(2) {
		w.after(w.between(0, 2*time.Second), func() { h.submitHog(fmt.Sprint("hog", i)) })
	}
	w.after(time.Second, h.cancelHogsLast)
	w.play(w.chaos)
	return w
}

func isHog(q *query) bool { return strings.HasPrefix(q.Name, "hog") }

func (h hogged) submitHog(name string) {
	scan := &step{sides: []side{{table: pick(h.rng, tableNames)}}, keys: 40, rowBytes: 500, partBytes: 500, shakyMap: true}
	spec := ledger.Spec{Name: name, User: pick(h.rng, h.users), Priority: -h.rng.IntN(2), Placement: "priced"}
	h.submitProgram(&program{steps: []*step{scan}, rethink: -1, scale: 1000}, spec, pick(h.rng, h.sites))
}

func (h hogged) cancelHogsLast() {
	h.after(time.Second, h.cancelHogsLast)
	if h.raging() || slices.ContainsFunc(h.queries, func(q *query) bool { return !isHog(q) && !q.State.Ended() }) {
		return
	}
	for _, q := range h.queries {
		if !q.State.Ended() {
			h.reach("jobs ended beside a hog")
			h.cancel(q)
		}
	}
}

func (h hogged) duration(r *run) time.Duration {
	switch {
	case r.Op == lead.Map && isHog(h.queryOf(r.Owner)):
		return time.Hour
	case h.chance(15):
		// A slowed node takes forty times as long over all of a task, even once it is cured. With no other
		// node to race it, a long task would by itself use up the time that the trial allows; forty times 3 s is half of it.
		usual, more := h.trial.duration(r), h.between(0, h.longest)
		if r.slow > 0 && len(r.site.nodes) == 1 {
			return usual + min(more, 3*time.Second)
		}
		return usual + more
	}
	return h.trial.duration(r)
}

func (h hogged) began(r *run) {
	h.trial.began(r)
	running := 0
	for _, other := range r.shift.runs {
		if other.Op.Computes() && !other.Aside && !other.suspended && !other.queued {
			running++
		}
	}
	if running > r.slots {
		h.violate("%s runs %d tasks in %d slots", r.name, running, r.slots)
	}
}

func TestHogs(t *testing.T) {
	if *replayHogs >= 0 {
		if result := playHogs(uint64(*replayHogs), os.Stdout); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	t.Parallel()
	reached := map[string]int{}
	for seed := *first; seed < *first+*seeds/5; seed++ {
		result := playHogs(seed, nil)
		for what, count := range result.reached {
			reached[what] += count
		}
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run Hogs -hogs-seed %d\n%s", seed, result.violation)
		}
	}
	for _, what := range []string{"jobs ended beside a hog", "a task was paused", "a task was resumed", "a paused task was evicted", "a node lost its lead with a task paused"} {
		if t.Logf("%s: %d", what, reached[what]); reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

func TestASeedWithHogsReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		var once, again strings.Builder
		playHogs(seed, &once)
		if playHogs(seed, &again); once.String() != again.String() {
			t.Errorf("seed %d gave two stories: a decider depends on map order, the clock or chance", seed)
		}
	}
}
