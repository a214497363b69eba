package sim

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

var replayRunaways = flag.Int64("runaways-seed", -1, "play this one seed of TestRunaways, and print all that happens")

// A runaways trial is an ordinary one, storm and all, with bad jobs of another user added.
// Nobody cancels them for good, so only their limits can end them, as the trial demands.
// The other jobs set no limits, and so may not fail for one.
type runaways struct {
	*trial
	draw *rand.Rand // of the bad jobs alone
	// endless has, by a job's name, the sort of task that never ends.
	endless map[string]lead.Op
}

func newRunaways(seed uint64, trace io.Writer) runaways {
	r := runaways{newTrial(seed, trace), rand.New(rand.NewPCG(seed, 1)), map[string]lead.Op{}}
	r.kernel, r.witness = r, r
	return r
}

func playRunaways(seed uint64, trace io.Writer) *trial {
	r := newRunaways(seed, trace)
	for i := range 1 + r.draw.IntN(3) {
		r.after(time.Duration(r.draw.IntN(2000))*time.Millisecond, func() { r.drawRunaway(fmt.Sprint("bad", i)) })
	}
	r.play(r.chaos)
	return r.trial
}

func (r runaways) drawRunaway(name string) {
	var limits piece.Limits
	switch kind := r.draw.IntN(4); kind {
	case 0, 1:
		r.endless[name] = []lead.Op{lead.Map, lead.Reduce}[kind]
		limits[piece.Time] = int64(time.Second) * (1 + r.draw.Int64N(20))
	case 2:
		limits[piece.Output] = 1 + r.draw.Int64N(600e3)
	case 3:
		limits[piece.Scratch] = 1 + r.draw.Int64N(600e3)
	}
	r.submitRunaway(name, limits)
}

func (r runaways) submitRunaway(name string, limits piece.Limits) {
	scan := &step{sides: []side{{table: pick(r.draw, tableNames)}}, keys: 40, rowBytes: 30e3, partBytes: 30e3, shakyMap: true}
	spec := ledger.Spec{Name: name, User: "intern", Priority: -r.draw.IntN(2), Placement: "priced", Limits: limits}
	r.submitProgram(&program{steps: []*step{scan}, rethink: -1, scale: 1000}, spec, pick(r.draw, r.sites))
}

func (r runaways) duration(task *run) time.Duration {
	if r.endless[r.queryOf(task.Owner).Name] == task.Op {
		return 1000 * time.Hour
	}
	return r.trial.duration(task)
}

func (r runaways) checkOutput(q *query, pins []tabledb.Pin, m piece.Manifest) {
	r.trial.checkOutput(q, pins, m)
	var bytes int64
	for _, part := range m.Parts {
		bytes += part.Size
	}
	if limit := q.Limits[piece.Output]; limit > 0 && bytes > limit {
		r.violate("%s published %d bytes, over its limit of %d", q.Name, bytes, limit)
	}
}

func TestRunaways(t *testing.T) {
	if *replayRunaways >= 0 {
		if result := playRunaways(uint64(*replayRunaways), os.Stdout); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	t.Parallel()
	reached := map[string]int{}
	all := []uint64{726, 1634} // after a takeover, these once waited for ever for a lost part
	for n := range *seeds / 5 {
		all = append(all, *first+n)
	}
	for _, seed := range all {
		result := playRunaways(seed, nil)
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run Runaways -runaways-seed %d\n%s", seed, result.violation)
		}
		for _, q := range result.queries {
			if limit, _, over := strings.Cut(strings.TrimPrefix(q.Reason, "it went over its "), " limit of "); over {
				reached[limit]++
				reached[fmt.Sprint(limit, " after a takeover")] += min(1, int(q.Epoch)-q.Try())
			}
		}
	}
	for _, what := range []string{"time", "output", "scratch", "time after a takeover"} {
		if t.Logf("%s: %d", what, reached[what]); reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no job failed for %q, so that was not tested", what)
		}
	}
}

// No driver or lead lasts as long as the limit, so a count that any takeover reset would never reach it.
func TestRunningTimeAddsUpOverManyTakeovers(t *testing.T) {
	const limit, reign = 2 * time.Minute, 30 * time.Second
	r := newRunaways(1, nil)
	violation := r.play(func() {
		for _, name := range []string{"a", "b", "c"} {
			r.addSite(name, 2, 1)
		}
		for _, name := range tableNames {
			r.tables[name] = &table{name: name, version: 1}
			r.drawSplit(r.tables[name], r.sites[0])
		}
		r.start(func(a, b *site) (float64, time.Duration) { return 1e6, 100 * time.Millisecond })
		r.endless["bad"] = lead.Map
		r.submitRunaway("bad", piece.Limits{piece.Time: int64(limit)})
		for q := r.queries[0]; !r.runUntil(r.now+reign, r.allEnded) && r.now < 2*limit; {
			for _, s := range []*site{r.byName[q.Driver], r.sites[0]} {
				cure := s.lead.kill()
				r.rewire()
				r.after(5*time.Second, func() { cure(); r.rewire() })
			}
		}
	})
	if q := r.queries[0]; violation != "" || !strings.Contains(q.Reason, "time limit") || q.Epoch < 4 {
		t.Errorf("after %v it is %s in epoch %d: %s %s", r.now, q.State, q.Epoch, q.Reason, violation)
	}
}
