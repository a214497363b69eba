package kernel

import (
	"encoding/json"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A reducer runs a Reduce.
type reducer struct {
	*engine
	task *Task
}

func (r reducer) reduce() (Result, error) {
	t := r.task
	if t.Unshuffled {
		defer r.reads.end()
	}
	types, err := typesOf(r.db, t.Stage.Columns)
	if err != nil {
		return Result{}, err
	}
	rows, beginsWithSlices, err := r.reducedRows(types)
	if err != nil {
		return Result{}, err
	}
	out := Output{Path: t.part(), IsBase: beginsWithSlices}
	summed := out.counting(rows, counted(t.Stage.Columns, types))
	var summary string
	if t.Publish {
		out.Checksum, err = r.publish(t, types, summed)
	} else {
		out.Path = t.output(0)
		out.Checksum, summary, err = r.keepForLaterStages(types, summed)
	}
	return Result{Outputs: []Output{out}, Summary: summary}, err
}

// counting passes rows on, and sets the output's Rows. It also sets its Sum, if it is told which lanes count.
func (out *Output) counting(rows rowGiver, counts []bool) rowGiver {
	return func(add func(*lane.Block) error) error {
		out.Rows, out.Sum = 0, 0
		return rows(func(b *lane.Block) error {
			if out.Rows += int64(b.Rows); counts != nil {
				out.Sum += piece.Fingerprint(b.Sum(counts))
			}
			return add(b)
		})
	}
}

func (r reducer) reducedRows(types []*duck.Type) (_ rowGiver, beginsWithSlices bool, _ error) {
	t := r.task
	if p, err := passageOf(r.engine, t.Stage); err != nil {
		return nil, false, err
	} else if p != nil && !t.Unshuffled {
		return r.passedRows(p)
	}
	s, err := r.reduceScope(t)
	if err != nil {
		return nil, false, err
	}
	return s.rows(shaped(t.Stage.Columns, t.Stage.Reduce), types), false, nil
}

// keepForLaterStages writes a part in braid's own format.
func (r reducer) keepForLaterStages(types []*duck.Type, rows rowGiver) (checksum uint64, summary string, err error) {
	t := r.task
	label, _ := json.Marshal(t.Stage.Columns) // strings and booleans cannot fail
	file, coding := lane.NewWriter(t.output(0), label), t.linkCoding()
	if t.Stage.Filter != nil { // the file is only read back
		coding = lane.Quick
	}
	err = writeBlocks(file, duck.Kinds(types...), coding, rows)
	if checksum = file.Checksum(); err == nil && t.Stage.Filter != nil {
		checksum, err = replaceWithFilter(file, t.Stage.Filter)
	}
	if err == nil && t.Stage.Summary != "" {
		summary, err = (&scope{engine: r.engine}).summarize(t.Stage, file)
	}
	return checksum, summary, err
}

// summarize runs a stage's Summary on a part that it has just written.
func (s *scope) summarize(stage *piece.Stage, part *lane.Writer) (string, error) {
	blocks, err := readBack(part)
	if err != nil {
		return "", err
	}
	if err := s.defineRows("part", stage.Columns, blocks); err != nil {
		return "", err
	}
	rows, err := s.engine.db.Select("WITH "+s.views[0]+" "+stage.Summary, s.sources...)
	if err != nil {
		return "", err
	}
	return rows[0][0], nil
}

func (e *engine) reduceScope(t *Task) (*scope, error) {
	s, err := e.sidesScope(t)
	if program := t.Stage.Program; program != nil && err == nil {
		s, err = s.through(t, step{"reducer", program.Reducer, fmt.Sprintf(sortedLines, "side0"), "side0"})
	}
	if err != nil {
		return nil, err
	}
	return s, s.defineWholes(t.Stage.Wholes, t.Wholes)
}

func (e *engine) sidesScope(t *Task) (*scope, error) {
	if t.Unshuffled {
		s, rows, err := e.mapRows(t, &t.Stage.Sides[0])
		if err == nil {
			s.define("side0", rows)
		}
		return s, err
	}
	files, err := openAll(t.Inputs)
	if err != nil {
		return nil, err
	}
	s := &scope{engine: e}
	for i, side := range t.Stage.Sides {
		if err := s.defineRows(fmt.Sprint("side", i), side.Columns, blocksOf(files, i)); err != nil {
			return nil, err
		}
	}
	return s, nil
}
