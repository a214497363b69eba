package kernel

import (
	"errors"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

// The sorter groups a map's rows faster than DuckDB only if they have at most mostRowsAKey on average, and DuckDB's
// hash table would leave the processor's caches, which takes about leastHashedValues (journal/kernel-cpu.md).
const mostRowsAKey, leastHashedValues = 3, 2_000_000

// errFewKeys ends an ungrouped map whose first rows belie the planner's guess.
var errFewKeys = errors.New("the rows have few keys")

func (e *engine) mapSide(t *Task) (Result, error) {
	side := &t.Stage.Sides[t.Side]
	f, err := e.formOf(side)
	if err != nil {
		return Result{}, err
	}
	if side.Scan == nil && len(t.Inputs) == 0 {
		return (&scope{engine: e}).writeSorted(t, f, "")
	}
	s, rows, err := e.mapRows(t, side)
	if err != nil {
		return Result{}, e.blameInt96(t.Plain, err)
	}
	var result Result
	u := t.Stage.UngroupedOf(t.Side)
	ungrouped := u != nil && t.Rows <= mostRowsAKey*u.Keys && t.Rows*int64(len(side.Columns)) >= leastHashedValues && f.foldsInAnyOrder(side)
	if ungrouped {
		result, err = s.writeSorted(t, f, shaped(side.Columns, u.Map))
	}
	if !ungrouped || errors.Is(err, errFewKeys) {
		f.folds = nil // the SQL groups its rows
		result, err = s.writeSorted(t, f, rows)
	}
	if err != nil {
		return Result{}, e.blameInt96(t.Plain, err)
	}
	return result, nil
}

// writeSorted writes the rows of a query, or none if that is empty. The fingerprint is taken after
// they are folded, so it is the same whether DuckDB has grouped them or the sorter.
func (s *scope) writeSorted(t *Task, f form, query string) (Result, error) {
	side := &t.Stage.Sides[t.Side]
	sorted, counts, sample := s.engine.newSorter(t, f), counted(side.Columns, f.types), newSampler(t.Side, f)
	defer sorted.close()
	sorted.slot = s.engine.memory
	if query != "" {
		size := 0
		err := s.streamKeyed(side, f, query, func(b *lane.Block) error {
			// To begin again is cheap, unless the hash table of a join must be built again too.
			if sample.try(b); sorted.beganWithFewKeys && len(side.Wholes) == 0 {
				return errFewKeys
			}
			size += b.Size()
			return sorted.add(b)
		})
		if err != nil {
			return Result{}, err
		}
		sample.expect(size)
	}
	var sum uint64
	out := f.newSortedWriter(t.output(0))
	out.tag, out.excerpted, out.see = t.Side, true, func(b *lane.Block) {
		sum += b.Sum(counts)
		sample.add(b)
	}
	if err := sorted.finish(out.add); err != nil {
		return Result{}, err
	}
	if err := out.close(); err != nil {
		return Result{}, err
	}
	result := Result{Outputs: []Output{{Path: out.file.Path, Rows: out.file.Rows, Sum: piece.Fingerprint(sum), Checksum: out.file.Checksum()}}}
	result.Sample, result.Tight = sample.finish()
	return result, nil
}

func (e *engine) mapRows(t *Task, side *piece.Side) (s *scope, query string, err error) {
	s, err = e.mapScope(t, side)
	if program := t.Stage.Program; program != nil && err == nil {
		s, err = s.through(t, step{"mapper", program.Mapper, side.Map, "mapped"})
		return s, "FROM mapped", err
	}
	return s, shaped(side.Columns, side.Map), err
}

func (e *engine) mapScope(t *Task, side *piece.Side) (*scope, error) {
	if side.IsTagged() {
		if err := e.db.Exec(fmt.Sprintf(`CREATE OR REPLACE TEMP MACRO braid_share() AS %d;
			CREATE OR REPLACE TEMP MACRO braid_batch() AS %d`, t.Share, t.Batch)); err != nil {
			return nil, err
		}
	}
	s := &scope{engine: e}
	if err := s.defineWholes(side.Wholes, t.Wholes); err != nil {
		return nil, err
	}
	if side.Scan == nil {
		return s, s.defineParts("input", t.Inputs)
	}
	scan := e.scan
	if t.Stored != nil {
		scan = e.scanCopy
	}
	rows, err := scan(t, side.Scan)
	s.define("input", rows)
	return s, err
}
