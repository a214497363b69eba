package kernel

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

// maxBaseBytes bounds how much of a piece is held in memory to pack against.
const maxBaseBytes = 48 << 20

// A packLabel says how a packed part relates to a side of a piece. One that
// does not is a plain file of rows, without a label.
type packLabel struct {
	Side  int
	Pairs []int
}

func widthsOf(types []*duck.Type) (widths []int) {
	for _, t := range types {
		widths = append(widths, len(duck.Kinds(t)))
	}
	return widths
}

func (e *engine) pack(t *Task) (Result, error) {
	types, err := typesOf(e.db, t.Stage.Columns)
	if err != nil {
		return Result{}, err
	}
	part, err := e.admit(t.Inputs[:1])
	if err != nil {
		return Result{}, err
	}
	block, widths := lane.NewBlock(duck.Kinds(types...)), widthsOf(types)
	var file *lane.Writer
	var diff *lane.Diff
	var rows int64
	err = (&scope{engine: e}).fill(readParts(part, t.Stage.Columns), types, block, func() (err error) {
		defer block.Reset()
		if rows += int64(block.Rows); file == nil {
			var label []byte
			if diff, label, err = e.bestDiff(t, block.Columns(widths)); err != nil {
				return err
			}
			file = lane.NewWriter(t.output(0), label)
		}
		if diff == nil {
			return file.Write(0, block, lane.Tight)
		}
		return writePatch(file, diff.Split(block, widths))
	})
	if err != nil {
		return Result{}, err
	}
	return Result{Outputs: []Output{{Path: file.Path, Rows: rows}}}, file.Close()
}

func writePatch(file *lane.Writer, patch lane.Patch) error {
	for tag, b := range patch {
		if err := file.Write(tag, b, lane.Tight); err != nil {
			return err
		}
	}
	return nil
}

// bestDiff picks the side of the piece that has the most in common with the rows, if any has.
func (e *engine) bestDiff(t *Task, rows lane.Table) (best *lane.Diff, label []byte, err error) {
	if len(t.Inputs) < 2 || rows[0].Rows == 0 {
		return nil, nil, nil
	}
	worth := 1.0 // less would not pay for saying which rows match
	for i, side := range t.Stage.Sides {
		base, err := e.readBase(t, i)
		if err != nil {
			return nil, nil, err
		}
		if d := lane.NewDiff(rows, base, keyColumns(side)); d.Worth > worth {
			best, worth = d, d.Worth
			label, _ = json.Marshal(packLabel{i, d.Pairs}) // numbers cannot fail
		}
	}
	return best, label, nil
}

// keyColumns lists the key's terms that are plain columns.
func keyColumns(side piece.Side) (columns []int) {
	for _, term := range side.Key {
		if i := find(side.Columns, strings.Trim(term.Expr, `"() `)); i >= 0 {
			columns = append(columns, i)
		}
	}
	return columns
}

func (e *engine) readBase(t *Task, side int) (lane.Table, error) {
	types, err := typesOf(e.db, t.Stage.Sides[side].Columns)
	if err != nil {
		return nil, err
	}
	files, err := openAll(t.Inputs[1:])
	if err != nil {
		return nil, err
	}
	base, next := lane.NewBlock(duck.Kinds(types...)), newSource(types, blocksOf(files, side)).Open(nil)
	for base.Size() < maxBaseBytes {
		b, err := next()
		if err != nil {
			return nil, err
		} else if b == nil {
			break
		}
		base.Append(b, 0, b.Rows)
	}
	return base.Columns(widthsOf(types)), nil
}

func (e *engine) unpack(t *Task) (Result, error) {
	files, err := openAll(t.Inputs[:1])
	if err != nil {
		return Result{}, err
	}
	types, err := typesOf(e.db, t.Stage.Columns)
	if err != nil {
		return Result{}, err
	}
	source := newSource(types, blocksOf(files, 0))
	if len(files[0].Label) > 0 {
		var label packLabel
		if json.Unmarshal(files[0].Label, &label) != nil || label.Side < 0 || label.Side >= len(t.Stage.Sides) || len(label.Pairs) != len(types) {
			return Result{}, errorf(Input, "unpack %s: it is not a packed part of this stage", t.Inputs[0])
		}
		base, err := e.readBase(t, label.Side)
		if err != nil {
			return Result{}, err
		}
		source.Open = func([]bool) func() (*lane.Block, error) {
			return (&patcher{&lane.Diff{Base: base, Pairs: label.Pairs}, types, files[0].Blocks}).next
		}
	}
	return Result{Outputs: []Output{{Path: t.part(), Rows: source.Rows}}}, e.publish(source, t.Stage.Columns, t.part())
}

// A patcher reads a packed part's patches, and gives its rows.
type patcher struct {
	diff  *lane.Diff
	types []*duck.Type
	rest  []lane.Extent
}

func (p *patcher) next() (*lane.Block, error) {
	if len(p.rest) == 0 {
		return nil, nil
	}
	widths := widthsOf(p.types)
	patch := lane.NewPatch(duck.Kinds(p.types...), widths)
	// A patch's tags rise, and its empty blocks are not in the file.
	for last := -1; len(p.rest) > 0 && p.rest[0].Tag > last; p.rest = p.rest[1:] {
		b, err := new(lane.Reader).Read(p.rest[0])
		if err != nil {
			return nil, err
		}
		if last = p.rest[0].Tag; last >= len(patch) || !slices.Equal(b.Kinds(), patch[last].Kinds()) {
			return nil, fmt.Errorf("%w: a packed part has other columns than its stage", lane.ErrCorrupt)
		}
		patch[last] = b
	}
	return p.diff.Join(patch, widths)
}
