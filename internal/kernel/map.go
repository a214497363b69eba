package kernel

import (
	"fmt"

	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

func (e *engine) mapSide(t *Task) (Result, error) {
	side := &t.Stage.Sides[t.Side]
	f, err := e.formOf(side)
	if err != nil {
		return Result{}, err
	}
	f.folds = nil // the SQL has grouped its rows, and the file must hold just those that the fingerprint sums up
	sorted, counts, sample := e.newSorter(t, f), counted(side.Columns, f.types), newSampler(t.Side, f)
	defer sorted.removeSpills()
	var sum uint64
	if side.Scan != nil || len(t.Inputs) > 0 {
		err = e.mapRows(t, side, f, func(b *lane.Block) error {
			sum += b.Sum(counts)
			sample.try(b)
			return sorted.add(b)
		})
	}
	if err != nil {
		return Result{}, err
	}
	out := f.newSortedWriter(t.output(0))
	out.tag, out.see = t.Side, sample.add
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

func (e *engine) mapRows(t *Task, side *piece.Side, f form, each func(*lane.Block) error) error {
	s, err := e.mapScope(t, side)
	rows := shaped(side.Columns, side.Map)
	if program := t.Stage.Program; program != nil && err == nil {
		s, err = s.through(t, step{"mapper", program.Mapper, side.Map, "mapped"})
		rows = "FROM mapped"
	}
	if err != nil {
		return err
	}
	return s.streamKeyed(side, f, rows, each)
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
	rows, err := e.scan(t, side.Scan.Columns)
	s.define("input", rows)
	return s, err
}
