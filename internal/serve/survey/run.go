package survey

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/driver"
)

const runMethod = "survey.Run"

// A stage may have 100,000 groups. These bound what crosses a link and is drawn.
const (
	mostBars  = 240
	mostMoves = 12
)

// A Run is one job in detail. Sites are numbered by their place in Sites, and -1 is none.
type Run struct {
	SQL    string       `json:"sql"`
	Rows   int64        `json:"rows"`
	Bytes  int64        `json:"bytes"`
	Sites  []piece.Site `json:"sites"`
	Stages []Stage      `json:"stages"`
}

// A Stage sums up all of its groups, and shows some of them.
type Stage struct {
	Title  string `json:"title"`
	Groups int    `json:"groups"`
	Done   int    `json:"done"`
	// Largest and Median are groups' bytes.
	Largest int64   `json:"largest"`
	Median  int64   `json:"median"`
	Shares  []Share `json:"shares"` // by site
	// Bars has the largest of every Stride groups, in the order of their keys.
	Bars   []Bar `json:"bars"`
	Stride int   `json:"stride"`
	// Whys are the reasons for the groups' reducers.
	Whys []Why `json:"whys"`
	// Moved counts the groups that left the first matching. Moves has the latest of them.
	Moved int    `json:"moved"`
	Moves []Move `json:"moves"`
}

// A Share is one site's part in a stage.
type Share struct {
	Mapped  int   `json:"mapped"`
	Batches int   `json:"batches"`
	Holds   int64 `json:"holds"`   // bytes of its own pieces
	Reduces int64 `json:"reduces"` // bytes of all sites' pieces
	Groups  int   `json:"groups"`
}

// A Bar is one group.
type Bar struct {
	_       struct{} `cbor:",toarray"`
	From    string   `json:"from"`
	Before  string   `json:"before"`
	Bytes   int64    `json:"bytes"`
	First   int      `json:"first"` // its reducer in the first matching
	Reducer int      `json:"reducer"`
	Copy    int      `json:"copy"`
	Why     int      `json:"why"`
	// Bound says that it is committed to its reducer.
	Bound bool `json:"bound"`
	Done  bool `json:"done"`
}

// A Why is a reason, and the number of groups that it holds for.
type Why struct {
	Text   string `json:"text"`
	Groups int    `json:"groups"`
}

// A Move is of some groups from one reducer to another, or by a new route to the
// same one, in one second of the job.
type Move struct {
	After  int        `json:"after"`
	From   piece.Site `json:"from"`
	To     piece.Site `json:"to"`
	Why    string     `json:"why"`
	Groups int        `json:"groups"`
}

type runKey struct {
	job      tabledb.JobID
	epoch    int64
	finished bool
}

// Run describes a job. A running one is summed up where it is driven.
func (s *Surveyor) Run(ctx context.Context, id tabledb.JobID) (run Run, err error) {
	past, _ := s.history.get(ctx, liveFor, s.readHistory)
	j, found := past.jobs[id]
	if !found {
		return run, fmt.Errorf("job %s: %w", id, core.ErrNotFound)
	}
	if !s.mayDetail(ctx, j) {
		return Run{SQL: "-- " + withheld}, nil
	}
	m := s.runs.of(runKey{id, j.Epoch, j.State == ledger.Finished})
	last, _ := m.last()
	switch {
	case j.State == ledger.Finished && last.Sites == nil:
		run, err = m.get(ctx, 0, func(ctx context.Context, _ Run) (Run, error) {
			status, err := driver.FinalStatus(ctx, s.Ledger.Local(), j, true)
			return runOf(status), err
		})
	case j.State.Ended():
		run = last
	default:
		run, err = m.get(ctx, last.goodFor(), func(ctx context.Context, _ Run) (Run, error) {
			return mesh.CallLead[tabledb.JobID, Run](ctx, s.Mesh, j.Driver, runMethod, id)
		})
	}
	run.SQL, run.Rows, run.Bytes = j.SQL, j.Output.Rows, j.Output.Bytes
	return run, err
}

// goodFor is longer for a large job, whose driver stops deciding while it lists its groups.
func (r Run) goodFor() time.Duration {
	age := liveFor
	for _, stage := range r.Stages {
		age += time.Duration(stage.Groups) * time.Millisecond
	}
	return age
}

func (s *Surveyor) answerRun(ctx context.Context, id *tabledb.JobID) (*Run, error) {
	status, err := driver.Ask(ctx, s.Mesh, s.Mesh.Self().Site(), *id, true)
	return new(runOf(status)), err
}

func runOf(status job.Status) Run {
	run := Run{Sites: status.Sites}
	for _, stage := range status.Stages {
		run.Stages = append(run.Stages, stageOf(stage, status.Sites))
	}
	return run
}

func stageOf(status job.StageStatus, sites []piece.Site) Stage {
	st := Stage{Title: status.Title, Groups: status.Total, Done: status.Done, Stride: (len(status.Groups) + mostBars - 1) / mostBars}
	for _, p := range status.Sites {
		st.Shares = append(st.Shares, Share{Mapped: p.Mapped, Batches: p.Batches, Holds: p.Held})
	}
	var sizes []int64
	moves := map[Move]int{}
	for i, g := range status.Groups {
		bar := st.count(g, sites)
		if status.Market != nil {
			bar.First = status.Market.Reducers[i]
		}
		for _, m := range movesOf(g, bar, sites) {
			moves[m]++
		}
		if bar.First >= 0 && bar.Reducer >= 0 && bar.First != bar.Reducer {
			st.Moved++
		}
		if sizes = append(sizes, bar.Bytes); i%st.Stride == 0 {
			st.Bars = append(st.Bars, Bar{})
		}
		if shown := &st.Bars[len(st.Bars)-1]; bar.Bytes >= shown.Bytes {
			bar.From, bar.Before = keyText(g.Range.From, status.Key), keyText(g.Range.Before, status.Key)
			*shown = bar
		}
	}
	if slices.Sort(sizes); len(sizes) > 0 {
		st.Median, st.Largest = sizes[len(sizes)/2], sizes[len(sizes)-1]
	}
	st.Moves = latest(moves)
	return st
}

// count adds a group to the stage's sums.
func (st *Stage) count(g job.GroupStatus, sites []piece.Site) Bar {
	bar := Bar{First: -1, Why: -1, Reducer: slices.Index(sites, cmp.Or(g.Offered, g.Reducer)), Copy: slices.Index(sites, g.Copy), Done: g.Done}
	for _, size := range g.Held {
		bar.Bytes += size
	}
	if bar.Reducer >= 0 {
		st.Shares[bar.Reducer].Reduces += bar.Bytes
		st.Shares[bar.Reducer].Groups++
	}
	if bar.Bound = g.Reducer != "" && g.Offered == ""; bar.Bound && g.Why != "" {
		if bar.Why = slices.IndexFunc(st.Whys, func(w Why) bool { return w.Text == g.Why }); bar.Why < 0 {
			bar.Why, st.Whys = len(st.Whys), append(st.Whys, Why{Text: g.Why})
		}
		st.Whys[bar.Why].Groups++
	}
	return bar
}

func movesOf(g job.GroupStatus, bar Bar, sites []piece.Site) (moves []Move) {
	for _, m := range g.Moves {
		moves = append(moves, Move{After: int(m.After.Seconds()), From: m.From, To: m.To, Why: m.Why})
	}
	if len(moves) == 0 && g.Rematched > 0 && bar.First >= 0 {
		moves = append(moves, Move{After: int(g.Rematched.Seconds()), From: sites[bar.First], To: g.Reducer, Why: "matched again before sending, on newer rates and sizes"})
	}
	if g.Detour != nil {
		moves = append(moves, Move{After: int(g.Detour.After.Seconds()), From: g.Reducer, To: g.Reducer, Why: g.Detour.Why})
	}
	return moves
}

func latest(counts map[Move]int) (moves []Move) {
	for m, n := range counts {
		m.Groups = n
		moves = append(moves, m)
	}
	slices.SortFunc(moves, func(a, b Move) int {
		return cmp.Or(b.After-a.After, cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), strings.Compare(a.Why, b.Why))
	})
	return moves[:min(len(moves), mostMoves)]
}
