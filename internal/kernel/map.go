package kernel

import (
	"fmt"

	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

func (e *engine) mapSide(t *Task) (Result, error) {
	side := &t.Stage.Sides[t.Side]
	k, err := e.newKeyed(side)
	if err != nil {
		return Result{}, err
	}
	file, counts, sample := lane.NewWriter(t.output(0), nil), counted(side.Columns, k.types), newSampler(t.Side)
	var sum uint64
	flush := func() error {
		defer k.block.Reset()
		sum += k.block.Sum(counts)
		sample.add(k.block)
		return file.Write(t.Side, k.block, lane.Quick)
	}
	if side.Scan != nil || len(t.Inputs) > 0 {
		if err := e.mapRows(t, side, k, flush); err != nil {
			return Result{}, err
		}
	}
	result := Result{Outputs: []Output{{file.Path, file.Rows, piece.Fingerprint(sum)}}}
	result.Sample, result.Tight = sample.finish()
	return result, file.Close()
}

func (e *engine) mapRows(t *Task, side *piece.Side, k keyed, flush func() error) error {
	s, err := e.mapScope(t, side)
	rows := shaped(side.Columns, side.Map)
	if program := t.Stage.Program; program != nil && err == nil {
		s, err = s.through(t, step{"mapper", program.Mapper, side.Map, "mapped"})
		rows = "FROM mapped"
	}
	if err != nil {
		return err
	}
	return s.fill("SELECT *, "+k.key+" FROM ("+rows+")", k.types, k.block, flush)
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
