package kernel

import (
	"encoding/json"
	"fmt"
	"os"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

func (e *engine) reduce(t *Task) (Result, error) {
	s, err := e.reduceScope(t)
	if err != nil {
		return Result{}, err
	}
	columns := t.Stage.Columns
	types, err := typesOf(e.db, columns)
	if err != nil {
		return Result{}, err
	}
	label, _ := json.Marshal(columns) // strings and booleans cannot fail
	file, coding := lane.NewWriter(t.output(0), label), lane.Tight
	if t.Publish || t.Stage.Filter != nil { // the file is only read back
		coding = lane.Quick
	}
	block, counts := lane.NewBlock(duck.Kinds(types...)), counted(columns, types)
	var sum uint64
	err = s.fill(shaped(columns, t.Stage.Reduce), types, block, func() error {
		defer block.Reset()
		sum += block.Sum(counts)
		return file.Write(0, block, coding)
	})
	if err == nil {
		err = file.Close()
	}
	if err == nil && t.Stage.Filter != nil {
		err = replaceWithFilter(file.Path, t.Stage.Filter)
	}
	out := Output{file.Path, file.Rows, piece.Fingerprint(sum)}
	if err == nil && t.Publish {
		out.Path, err = t.part(), e.publishFile(file.Path, types, t)
	}
	return Result{Outputs: []Output{out}}, err
}

func (e *engine) publishFile(path string, types []*duck.Type, t *Task) error {
	defer os.Remove(path)
	file, err := lane.Open(path)
	if err != nil {
		return err
	}
	return e.publish(newSource(types, file.Blocks), t.Stage.Columns, t.part())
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
