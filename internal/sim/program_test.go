package sim

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A program is a toy plan, which a job has in place of SQL.
type program struct {
	steps []*step
	// Once the step numbered rethink has been observed, a new plan names it and
	// all later steps anew. It is -1 if the plan never changes.
	rethink int
	// scale is the real rows that a toy row stands for.
	scale int64
	// guess is the bytes that its plan expects of each stage.
	guess int64
	coins map[[3]uint64]int
	// only has the units that it reads, if it makes a slice.
	only []piece.Unit
}

func (w *trial) submitProgram(p *program, spec ledger.Spec, driver *site) {
	for _, s := range p.steps {
		s.program = p
		for _, side := range s.sides {
			if side.table != "" && !slices.Contains(spec.Tables, side.table) {
				spec.Tables = append(spec.Tables, side.table)
			}
		}
	}
	if w.confine != nil {
		w.confine(p)
	}
	if w.offer != nil && w.serials == nil {
		w.drawSlices(p)
	}
	if w.copies && w.serials == nil {
		w.drawCopies(p)
	}
	q := new(query)
	p.coins, w.programs[q] = map[[3]uint64]int{}, p
	w.submit(q, spec, driver)
}

func (w *trial) refuses(q *query) bool {
	return slices.ContainsFunc(w.programs[q].steps, func(s *step) bool { return s.poisoned })
}

// A step is a stage's meaning. It reads tables, and earlier steps by number.
type step struct {
	*program
	number uint64
	sides  []side
	wholes []int
	// keys is how many keys its map spreads rows over; 0 keeps them as they are.
	keys   uint64
	single bool
	// drops, unless it is 0, picks the rows of tables that its filter drops.
	drops uint64
	// rowBytes and partBytes are a toy row's size in a piece and in a part.
	rowBytes, partBytes float64

	// serials is set if it only copies its table.
	serials map[uint64]uint32

	// These are as in piece.Stage.
	region, partRegion piece.Region
	hashed             bool

	shakyMap, shakyReduce bool // a rerun may give other rows
	loose                 bool // a rerun may give other bytes for the same rows
	poisoned              bool // its reduce is the user's error
}

func (s *step) isReadWhole() bool {
	number := slices.Index(s.steps, s)
	return slices.ContainsFunc(s.steps, func(later *step) bool {
		return slices.Contains(later.wholes, number) || slices.ContainsFunc(later.sides, func(from side) bool { return slices.Contains(from.wholes, number) })
	})
}

type side struct {
	table  string // or else
	from   int
	wholes []int
}

func (w *trial) plan(q *query, observed map[piece.ID]piece.Observed) []piece.Stage {
	p := w.programs[q]
	stages := w.stages(q, len(p.steps))
	if p.rethink >= 0 {
		if _, seen := observed[stages[p.rethink].ID]; seen {
			w.reach("a plan changed under way")
			return w.stages(q, p.rethink)
		}
	}
	return stages
}

func (w *trial) stages(q *query, renamedFrom int) (stages []piece.Stage) {
	ids := func(numbers []int) (ids []piece.ID) {
		for _, n := range numbers {
			ids = append(ids, stages[n].ID)
		}
		return ids
	}
	for i, s := range w.programs[q].steps {
		stage := piece.Stage{
			ID: piece.Name(q.ID, i, i >= renamedFrom), Title: fmt.Sprintf("%s step %d", q.Name, i),
			Wholes: ids(s.wholes), Single: s.single, Yield: s.partBytes / s.rowBytes, Bytes: w.programs[q].guess,
		}
		if stage.Hashed = s.hashed; !w.blind {
			stage.Region, stage.PartRegion = s.region, s.partRegion
		}
		for _, from := range s.sides {
			side := piece.Side{Wholes: ids(from.wholes), Combine: "sum"}
			if !s.shakyMap { // all that mapRows goes by; the lead shares only maps that have SQL
				side.Map = fmt.Sprint(s.number, s.keys, s.drops)
				if s.hashed {
					side.Map += " hashed"
				} else if s.serials != nil {
					side.Map += " copied"
				}
			}
			if from.table != "" {
				if side.Scan = (&piece.Scan{Table: from.table}); w.copies {
					side.Scan.Columns = []piece.Column{{Name: "value"}}
				}
			} else {
				side.From = stages[from.from].ID
			}
			stage.Sides = append(stage.Sides, side)
		}
		if w.asking && len(s.sides) == 1 {
			stage.Extremes = []piece.Extreme{{Bytes: 100, Share: 0.9}}
		}
		w.audit.steps[stage.ID] = s
		stages = append(stages, stage)
	}
	return stages
}

// A toss says how the coin with a bit falls.
type toss func(bit uint64) (heads bool)

// flip tosses the coin for one unit of work. A program has 64 coins, and the units
// that come too late for one never differ.
func (s *step) flip(role, unit uint64, t toss) coins {
	name := [3]uint64{s.number, role, unit}
	i, known := s.coins[name]
	if !known && len(s.coins) == 64 {
		return coins{}
	} else if !known {
		i = len(s.coins)
		s.coins[name] = i
	}
	if t(1 << i) {
		return coins{heads: 1 << i}
	}
	return coins{tails: 1 << i}
}

// digest sums up all rows of the stages that are read whole.
func digest(rows []row) (d row) {
	for _, r := range rows {
		d.coins = d.coins.and(r.coins)
	}
	d.value = uint64(fingerprint(rows))
	return d
}

// mapRows maps one split or part. A coin moves rows to other keys, so mixing two
// runs loses some rows and doubles others.
func (s *step) mapRows(sideNumber int, input []row, whole row, t toss) (out []row) {
	if s.serials != nil {
		return s.copied(input)
	}
	var coin coins
	for i, r := range input {
		switch scan := s.sides[sideNumber].table != ""; {
		case !s.shakyMap:
		case scan && i == 0:
			coin = s.flip(uint64(sideNumber), r.value, t)
		case !scan:
			coin = s.flip(uint64(sideNumber), uint64(r.key), t)
		}
		if s.sides[sideNumber].table != "" && !s.passes(r) {
			continue
		}
		if s.keys > 0 {
			r.key = uint32(mix(s.number, uint64(r.key), coin.heads) % s.keys)
		}
		if s.hashed {
			r.key = 1<<24 | uint32(mix(uint64(r.key)))>>8
		}
		value := mix(s.number, uint64(sideNumber), r.value, whole.value, coin.heads)
		out = append(out, row{r.key, sideNumber, value, r.coins.and(coin).and(whole.coins)})
	}
	return out
}

// reduceRows makes one row of each key's combined rows.
func (s *step) reduceRows(combined []row, whole row, t toss) (out []row) {
	const role = 99
	if s.serials != nil {
		return combined
	} else if len(s.sides) == 0 {
		return []row{{value: mix(s.number, whole.value), coins: whole.coins}}
	}
	for _, r := range combined {
		if len(out) == 0 || out[len(out)-1].key != r.key {
			var coin coins
			if s.shakyReduce {
				coin = s.flip(role, uint64(r.key), t)
			}
			out = append(out, row{key: r.key, value: mix(uint64(r.key), whole.value, coin.heads), coins: whole.coins.and(coin)})
		}
		last := &out[len(out)-1]
		last.value, last.coins = mix(last.value, uint64(r.side), r.value), last.coins.and(r.coins)
	}
	return out
}

// answer is the single-site run over the pinned input, with coins falling as given.
func (w *trial) answer(p *program, pins []tabledb.Pin, t toss) []row {
	outputs := make([][]row, len(p.steps))
	whole := func(numbers []int) row {
		var rows []row
		for _, n := range numbers {
			rows = append(rows, outputs[n]...)
		}
		return digest(rows)
	}
	for i, s := range p.steps {
		var mapped []row
		for n, side := range s.sides {
			at := slices.IndexFunc(pins, func(pin tabledb.Pin) bool { return pin.Table == side.table })
			if at < 0 {
				mapped = append(mapped, s.mapRows(n, outputs[side.from], whole(side.wholes), t)...)
				continue
			}
			for _, split := range w.tables[side.table].pinned(pins[at].Version, nil) {
				if p.only == nil || slices.Contains(p.only, split.unit()) {
					mapped = append(mapped, s.mapRows(n, w.files[split.Hash].rows, whole(side.wholes), t)...)
				}
			}
		}
		outputs[i] = s.reduceRows(combine(mapped), whole(s.wholes), t)
	}
	return outputs[len(outputs)-1]
}
