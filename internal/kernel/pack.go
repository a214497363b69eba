package kernel

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

// maxBaseBytes bounds how much of a piece is held in memory to pack against.
const maxBaseBytes = 48 << 20

// reduced stands for what the stage's Reduce makes of the pieces, in place of a side.
const reduced = -1

// A packLabel says how a packed part relates to its base, which is one side of
// some pieces. One without a base is a plain file of rows, and has no label.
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
	query, block, widths := readParts(part, t.Stage.Columns), lane.NewBlock(duck.Kinds(types...)), widthsOf(types)
	var diff *lane.Diff
	var label []byte
	if len(t.Inputs) > 1 {
		if err := e.db.Stream(fmt.Sprint(query, " LIMIT ", duck.ChunkRows), nil, types, block, func() error { return nil }); err != nil {
			return Result{}, err
		}
		if diff, label, err = e.bestDiff(t, block.Columns(widths)); err != nil {
			return Result{}, err
		}
		block.Reset()
	}
	file := lane.NewWriter(t.output(0), label)
	var rows int64 // a patch has more
	err = (&scope{engine: e}).fill(query, types, block, func() error {
		defer block.Reset()
		if rows += int64(block.Rows); diff == nil {
			return file.Write(0, block, t.linkCoding())
		}
		return writePatch(file, diff.Split(block, widths), t.linkCoding())
	})
	if err != nil {
		return Result{}, err
	}
	err = file.Close()
	return Result{Outputs: []Output{{Path: file.Path, Rows: rows, Checksum: file.Checksum()}}}, err
}

func writePatch(file *lane.Writer, patch lane.Patch, coding lane.Coding) error {
	for tag, b := range patch {
		if err := file.Write(tag, b, coding); err != nil {
			return err
		}
	}
	return nil
}

// bestDiff picks the base that has the most in common with the rows, if any has.
func (e *engine) bestDiff(t *Task, rows lane.Table) (best *lane.Diff, label []byte, err error) {
	if rows[0].Rows == 0 {
		return nil, nil, nil
	}
	worth := 0.1 // less would not pay for saying which rows match
	try := func(side int, keys []int) error {
		base, err := e.readBase(t, side)
		if err != nil {
			return err
		}
		if d := lane.NewDiff(rows, base, keys); d.Worth > worth {
			best, worth = d, d.Worth
			label, _ = json.Marshal(packLabel{side, d.Pairs}) // numbers cannot fail
		}
		return nil
	}
	for i, side := range t.Stage.Sides {
		if err := try(i, keyColumns(side)); err != nil {
			return nil, nil, err
		}
	}
	// Reducing costs time at both ends. It pays where it merges several pieces, or
	// gives columns that no side has, such as a mean. SQL may fail on too few rows.
	if best != nil && len(t.Stage.Wholes) == 0 && t.Stage.Program == nil && (len(t.Inputs) > 2 || best.Unpaired > worth/2) {
		if err := try(reduced, best.Keys); err != nil && classify(err).Class != Query {
			return nil, nil, err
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

var errEnough = errors.New("the base is large enough")

func (e *engine) readBase(t *Task, side int) (lane.Table, error) {
	pieces := *t
	pieces.Inputs = t.Inputs[1:]
	s, err := e.sidesScope(&pieces)
	if err != nil {
		return nil, err
	}
	columns, query := t.Stage.Columns, t.Stage.Reduce
	if side != reduced {
		columns, query = t.Stage.Sides[side].Columns, fmt.Sprint("FROM side", side)
	}
	types, err := typesOf(e.db, columns)
	if err != nil {
		return nil, err
	}
	base := lane.NewBlock(duck.Kinds(types...))
	err = s.stream(shaped(columns, query), types, base, func() error {
		if base.Size() >= maxBaseBytes {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, err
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
		if json.Unmarshal(files[0].Label, &label) != nil || label.Side < reduced || label.Side >= len(t.Stage.Sides) || len(label.Pairs) != len(types) {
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
	checksum, err := e.publish(source, t.Stage.Columns, t.part())
	return Result{Outputs: []Output{{Path: t.part(), Rows: source.Rows, Checksum: checksum}}}, err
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
