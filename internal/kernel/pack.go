package kernel

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// reduced stands for what the stage's Reduce makes of the pieces, in place of a side.
const reduced = -1

// A packLabel says how a packed part relates to its base, which is one side of
// some pieces and slices. One without a base is a plain file of rows, and has no label.
type packLabel struct {
	Side  int
	Pairs []int
	// Inner says that the base has only the slices' rows within innerRange.
	Inner bool `json:",omitempty"`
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
	query, block := partLanes(part, t.Stage.Columns, "true"), lane.NewBlock(duck.Kinds(types...))
	if len(t.Inputs) > 1 || t.hasSlices() {
		if result, err := e.packAgainst(t, query, types); err != nil || result.Outputs != nil {
			return result, err
		}
	}
	file := lane.NewWriter(t.output(0), nil)
	err = (&scope{engine: e}).fill(query, types, block, func() error {
		defer block.Reset()
		return file.Write(0, block, t.linkCoding())
	})
	if err != nil {
		return Result{}, err
	}
	return closeAll([]*lane.Writer{file})
}

// packAgainst writes the query's rows as patches. It writes nothing if no base makes them smaller.
func (e *engine) packAgainst(t *Task, query string, types []*duck.Type) (Result, error) {
	m, err := e.newBaseMaker(t, t.SlicesIn != "")
	if err != nil {
		return Result{}, err
	}
	defer m.close()
	block, widths := lane.NewBlock(duck.Kinds(types...)), widthsOf(types)
	rows, whole, err := m.hold(block.Kinds(), func(add func(*lane.Block) error) error {
		return (&scope{engine: e}).stream(query, types, block, func() error { return add(block) })
	})
	if err != nil || !whole || rows.Rows == 0 {
		return Result{}, err
	}
	diff, label, err := m.bestDiff(lane.NewSample(rows, widths))
	if err != nil || diff == nil {
		return Result{}, err
	}
	file, step := lane.NewWriter(t.output(0), label), min(duck.ChunkRows, 1+blockBytes*rows.Rows/(rows.Size()+1))
	for at := 0; at < rows.Rows; block.Reset() {
		for ; at < rows.Rows && !isFull(block); at += step {
			block.Append(rows, at, min(at+step, rows.Rows))
		}
		if err := writePatch(file, diff.Split(block, widths), t.linkCoding()); err != nil {
			return Result{}, err
		}
	}
	file.Rows = int64(rows.Rows) // the patches have more
	return closeAll([]*lane.Writer{file})
}

func writePatch(file *lane.Writer, patch lane.Patch, coding lane.Coding) error {
	for tag, b := range patch {
		if err := file.Write(tag, b, coding); err != nil {
			return err
		}
	}
	return nil
}

// bestDiff picks the base against which the sample is smallest, if any helps.
func (m *baseMaker) bestDiff(sample *lane.Sample) (best *lane.Diff, label []byte, err error) {
	stage, least, unpaired := m.task.Stage, sample.Size, 0
	try := func(side int, d *lane.Diff) {
		if size, rest := sample.Try(d); size < least {
			best, least, unpaired = d, size, rest
			label, _ = json.Marshal(packLabel{side, d.Pairs, m.inner}) // numbers cannot fail
		}
	}
	isSmall := func() bool { return 10*least < sample.Size }
	var keys []int
	for i, side := range stage.Sides {
		base, err := m.base(i)
		if err != nil {
			return nil, nil, err
		}
		if d := sample.Learn(base, keyColumns(side)); d != nil {
			if try(i, d); keys == nil || d == best {
				keys = d.Keys
			}
		}
	}
	// Reducing costs time at both ends. It pays for columns that no side has, such as a mean. With slices it gives
	// nearly all of the part's rows and their order, so it is tried unless the only side has done that.
	sliced, told := m.task.hasSlices(), len(stage.Sides) == 1 && isSmall()
	lacks := func(whole piece.ID) bool { _, given := m.task.Wholes[whole]; return !given }
	if slices.ContainsFunc(stage.Wholes, lacks) || stage.Program != nil || len(piece.PythonIn(stage.Reduce)) > 0 || 5*unpaired < least && (!sliced || told) {
		return best, label, nil
	}
	base, err := m.base(reduced)
	if err != nil && classify(err).Class == Query { // SQL may fail on too few rows
		return best, label, nil
	} else if err != nil {
		return nil, nil, err
	}
	if try(reduced, sample.Alike(base, keys)); sliced && !isSmall() {
		try(reduced, sample.Alike(base, sample.Telling(base)))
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
		m, err := e.newBaseMaker(t, label.Inner)
		if err != nil {
			return Result{}, err
		}
		defer m.close()
		base, err := m.base(label.Side)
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
