package kernel

// This file runs a Reduce that only passes its rows on, as that of a staging table or a copy does. That takes no SQL.

import (
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A passage is what such a Reduce does.
type passage struct {
	form
	// lanes has, for each lane of the part, that of the side.
	lanes []int
	// sorted says that it orders the rows by their key.
	sorted bool
}

var selectedColumn = lazy.Regexp(`^([a-z_][a-z0-9_]*)( AS ("[^"]+"|[a-z_][a-z0-9_]*))?$`)

// passageOf gives nil for any other Reduce.
func passageOf(e *engine, stage *piece.Stage) (*passage, error) {
	if len(stage.Sides) != 1 || stage.Program != nil {
		return nil, nil
	}
	side := &stage.Sides[0]
	selection, order, _ := strings.Cut(stage.Reduce, "FROM side0")
	columns := selectedColumns(selection, side.Columns)
	if !strings.Contains(stage.Reduce, "FROM side0") || !slices.EqualFunc(columns, stage.Columns, func(i int, c piece.Column) bool { return side.Columns[i].Type == c.Type }) {
		return nil, nil
	}
	f, err := e.formOf(side)
	p := &passage{form: f, sorted: order != ""}
	if err != nil || !f.merges || f.folds != nil || p.sorted && (selection != "SELECT * " || order != side.OrderBy()) {
		return nil, err
	}
	fields := duck.Fields(f.types...)
	for _, i := range columns {
		for l := range fields[i].Lanes {
			p.lanes = append(p.lanes, fields[i].Lane+l)
		}
	}
	return p, nil
}

// selectedColumns gives nil unless what stands before FROM only names columns.
func selectedColumns(selection string, from []piece.Column) (columns []int) {
	list, selects := strings.CutPrefix(strings.TrimSuffix(selection, " "), "SELECT ")
	if selection == "" || selects && list == "*" {
		for i := range from {
			columns = append(columns, i)
		}
		return columns
	}
	for item := range strings.SplitSeq(list, ", ") {
		found := selectedColumn.FindStringSubmatch(item)
		if !selects || found == nil || find(from, found[1]) < 0 {
			return nil
		}
		columns = append(columns, find(from, found[1]))
	}
	return columns
}

// selecting passes on the part's lanes of a block that begins with the side's. They share memory.
func (p *passage) selecting(add func(*lane.Block) error) func(*lane.Block) error {
	return func(b *lane.Block) error {
		selected := &lane.Block{Rows: b.Rows}
		for _, l := range p.lanes {
			selected.Lanes = append(selected.Lanes, b.Lanes[l])
		}
		return add(selected)
	}
}

// inOrder is selecting for sorted rows.
func (p *passage) inOrder(add func(*lane.Block) error) func(lane.Sorted) error {
	gathered, add := p.newBlock(), p.selecting(add)
	return func(rows lane.Sorted) error {
		for some := range slices.Chunk(rows.Order, windowRows) {
			gathered.Reset()
			gathered.Gather(rows.Block, some)
			if err := add(gathered); err != nil {
				return err
			}
		}
		return nil
	}
}

// passedRows gives the rows of a task's pieces. If only one has rows from slices, and nothing is sorted, those come first.
func (r reducer) passedRows(p *passage) (_ rowGiver, beginsWithSlices bool, _ error) {
	t := r.task
	files, err := openAll(t.Inputs)
	if err != nil {
		return nil, false, err
	}
	if p.sorted {
		return func(add func(*lane.Block) error) error {
			m := r.newMerger(t, p.form)
			defer m.removeSpills()
			return m.merge(runsOf(files, 0), p.inOrder(add))
		}, false, nil
	}
	others := slices.DeleteFunc(slices.Clone(files), isSliced)
	sliced := slices.DeleteFunc(files, func(file *lane.File) bool { return !isSliced(file) })
	source := newSource(p.types, blocksOf(append(sliced, others...), 0))
	return func(add func(*lane.Block) error) error { return eachBlock(source.Open(nil), p.selecting(add)) }, len(sliced) == 1, nil
}
