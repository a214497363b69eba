package kernel

import (
	"cmp"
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

// A packLabel says how a packed part relates to its base, which is one side of some pieces and slices.
// One without Pairs has no base, and is a plain file of rows.
type packLabel struct {
	Side  int   `json:",omitempty"`
	Pairs []int `json:",omitempty"`
	// Inner says that the base has only the rows within innerRange.
	Inner bool `json:",omitempty"`
	// LeftOut, if it is set, says which of the part's rows are just those of the slices. They are not in the file, nor in its base.
	LeftOut *stretch `json:",omitempty"`
}

func (l packLabel) bytes() []byte {
	if l.Pairs == nil && l.LeftOut == nil {
		return nil
	}
	text, _ := json.Marshal(l) // numbers cannot fail
	return text
}

func widthsOf(types []*duck.Type) (widths []int) {
	for _, t := range types {
		widths = append(widths, len(duck.Kinds(t)))
	}
	return widths
}

// A packer runs a Pack or an Unpack.
type packer struct {
	*engine
	task *Task
}

func (k packer) pack() (Result, error) {
	t := k.task
	types, err := typesOf(k.db, t.Stage.Columns)
	if err != nil {
		return Result{}, err
	}
	part, err := k.admit(t.Inputs[:1])
	if err != nil {
		return Result{}, err
	}
	var label packLabel
	where := []string{"true"}
	if t.BeginsWithSlices && t.SlicesIn != "" {
		if label.LeftOut, err = innerStretch(t.SlicesIn); err != nil {
			return Result{}, err
		} else if s := label.LeftOut; s != nil {
			where = []string{fmt.Sprint("file_row_number < ", s.From), fmt.Sprint("file_row_number >= ", s.From+s.Rows)}[1-min(s.From, 1):]
			t = t.withoutSlices()
		}
	}
	rows := func(add func(*lane.Block) error) (err error) {
		for i := 0; i < len(where) && err == nil; i++ {
			err = (&scope{engine: k.engine}).rows(partLanes(part, t.Stage.Columns, where[i]), types)(add)
		}
		return err
	}
	if len(t.Inputs) > 1 || t.hasSlices() {
		if result, err := k.packAgainst(t, label, rows, types); err != nil || result.Outputs != nil {
			return result, err
		}
	}
	file := lane.NewWriter(t.output(0), label.bytes())
	err = writeBlocks(file, duck.Kinds(types...), t.linkCoding(), rows)
	return Result{Outputs: []Output{{Path: file.Path, Rows: file.Rows, Checksum: file.Checksum()}}}, err
}

// packAgainst writes rows as patches. It writes nothing if no base makes them smaller.
func (e *engine) packAgainst(t *Task, label packLabel, give rowGiver, types []*duck.Type) (Result, error) {
	label.Inner = t.SlicesIn != ""
	m, err := e.newBaseMaker(t, label.Inner)
	if err != nil {
		return Result{}, err
	}
	defer m.close()
	block, widths := lane.NewBlock(duck.Kinds(types...)), widthsOf(types)
	rows, whole, err := m.hold(block.Kinds(), give)
	if err != nil || !whole || rows.Rows == 0 {
		return Result{}, err
	}
	diff, side, err := m.bestDiff(lane.NewSample(rows, widths))
	if err != nil || diff == nil {
		return Result{}, err
	}
	label.Side, label.Pairs = side, diff.Pairs
	file, step := lane.NewWriter(t.output(0), label.bytes()), min(duck.ChunkRows, 1+blockBytes*rows.Rows/(rows.Size()+1))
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
func (m *baseMaker) bestDiff(sample *lane.Sample) (best *lane.Diff, bestSide int, err error) {
	stage, least, unpaired := m.task.Stage, sample.Size, 0
	try := func(side int, d *lane.Diff) {
		if size, rest := sample.Try(d); size < least {
			best, bestSide, least, unpaired = d, side, size, rest
		}
	}
	isSmall := func() bool { return 10*least < sample.Size }
	var keys []int
	for i, side := range stage.Sides {
		base, err := m.base(i)
		if err != nil {
			return nil, 0, err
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
		return best, bestSide, nil
	}
	base, err := m.base(reduced)
	if err != nil && classify(err).Class == Query { // SQL may fail on too few rows
		return best, bestSide, nil
	} else if err != nil {
		return nil, 0, err
	}
	if try(reduced, sample.Alike(base, keys)); sliced && !isSmall() {
		try(reduced, sample.Alike(base, sample.Telling(base)))
	}
	return best, bestSide, nil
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

func (k packer) unpack() (Result, error) {
	t := k.task
	files, err := openAll(t.Inputs[:1])
	if err != nil {
		return Result{}, err
	}
	types, err := typesOf(k.db, t.Stage.Columns)
	if err != nil {
		return Result{}, err
	}
	var label packLabel
	if text := files[0].Label; len(text) > 0 && (json.Unmarshal(text, &label) != nil || label.Side < reduced || label.Side >= len(t.Stage.Sides) ||
		len(label.Pairs) != len(types) && (label.Pairs != nil || label.LeftOut == nil)) {
		return Result{}, errorf(Input, "unpack %s: it is not a packed part of this stage", t.Inputs[0])
	}
	rows := func(add func(*lane.Block) error) error {
		return eachBlock(newSource(types, blocksOf(files, 0)).Open(nil), add)
	}
	if label.Pairs != nil {
		against := t
		if label.LeftOut != nil {
			against = t.withoutSlices()
		}
		m, err := k.newBaseMaker(against, label.Inner)
		if err != nil {
			return Result{}, err
		}
		defer m.close()
		base, err := m.base(label.Side)
		if err != nil {
			return Result{}, err
		}
		rows = func(add func(*lane.Block) error) error {
			return eachBlock((&patcher{&lane.Diff{Base: base, Pairs: label.Pairs}, types, files[0].Blocks}).next, add)
		}
	}
	if label.LeftOut != nil {
		rows = inserting(k.passedSlices(), label.LeftOut.From, rows)
	}
	out := Output{Path: t.part()}
	out.Checksum, err = k.publish(t, types, out.counting(rows, nil))
	return Result{Outputs: []Output{out}}, err
}

// passedSlices gives the rows that a passage has taken from the slices at the other site, in the same order.
func (k packer) passedSlices() rowGiver {
	t := k.task
	return func(add func(*lane.Block) error) error {
		p, err := passageOf(k.engine, t.Stage)
		if err != nil || p == nil {
			return cmp.Or[error](err, errorf(Input, "unpack %s: its stage does more than pass rows on", t.Inputs[0]))
		}
		return (&baseMaker{engine: k.engine, task: t, inner: true}).sortSide(0, p.form, p.inOrder(add))
	}
}

// inserting gives some rows after so many of the others.
func inserting(some rowGiver, at int, others rowGiver) rowGiver {
	return func(add func(*lane.Block) error) error {
		before, inserted := at, false
		err := others(func(b *lane.Block) error {
			if inserted || b.Rows <= before {
				before -= b.Rows
				return add(b)
			}
			first, rest := lane.NewBlock(b.Kinds()), lane.NewBlock(b.Kinds())
			first.Append(b, 0, max(before, 0))
			rest.Append(b, first.Rows, b.Rows)
			inserted = true
			if err := add(first); err != nil {
				return err
			} else if err := some(add); err != nil {
				return err
			}
			return add(rest)
		})
		if err != nil || inserted {
			return err
		}
		return some(add)
	}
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
