package kernel

import (
	"encoding/json"
	"fmt"
	"os"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

func (e *engine) reduce(t *Task) (Result, error) {
	if t.Unshuffled {
		defer e.reads.end()
	}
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
	part := &partWriter{file: lane.NewWriter(t.output(0), label), coding: t.linkCoding()}
	if t.Publish {
		part.coding, part.room = lane.Quick, runBytes(e.memory)
	} else if t.Stage.Filter != nil { // the file is only read back
		part.coding = lane.Quick
	}
	block, counts := lane.NewBlock(duck.Kinds(types...)), counted(columns, types)
	out := Output{Path: part.file.Path}
	err = s.fill(shaped(columns, t.Stage.Reduce), types, block, func() error {
		out.Rows, out.Sum = out.Rows+int64(block.Rows), out.Sum+piece.Fingerprint(block.Sum(counts))
		return part.take(block)
	})
	if err == nil {
		err = part.file.Close()
		out.Checksum = part.file.Checksum()
	}
	if err == nil && t.Stage.Filter != nil {
		out.Checksum, err = replaceWithFilter(part.file, t.Stage.Filter)
	}
	if err == nil && t.Publish {
		out.Path = t.part()
		out.Checksum, err = e.publishRows(part, types, t)
	}
	result := Result{Outputs: []Output{out}}
	if err == nil && t.Stage.Summary != "" {
		result.Summary, err = (&scope{engine: e}).summarize(t.Stage, part.file)
	}
	return result, err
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

// A partWriter takes a reduce's rows. Those that will be published stay in memory, as far as it has room.
type partWriter struct {
	held   []*lane.Block
	room   int
	file   *lane.Writer // has the rest
	coding lane.Coding
}

// take leaves the block empty.
func (w *partWriter) take(b *lane.Block) error {
	if w.room -= b.Size(); w.room < 0 {
		defer b.Reset()
		return w.file.Write(0, b, w.coding)
	}
	w.held = append(w.held, new(*b))
	*b = *lane.NewBlock(b.Kinds())
	return nil
}

func (e *engine) publishRows(part *partWriter, types []*duck.Type, t *Task) (checksum uint64, err error) {
	defer os.Remove(part.file.Path)
	blocks, err := readBack(part.file)
	if err != nil {
		return 0, err
	}
	source := newSource(types, blocks)
	openFile := source.Open
	for _, b := range part.held {
		source.Rows += int64(b.Rows)
	}
	source.Open = func(wanted []bool) func() (*lane.Block, error) {
		held, rest := part.held, openFile(wanted)
		return func() (b *lane.Block, err error) {
			if len(held) == 0 {
				return rest()
			}
			b, held = held[0], held[1:]
			return b, nil
		}
	}
	return e.publish(source, t.Stage.Columns, t.part())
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
