package kernel

import (
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// This file reads the parts that publish wrote back into lanes.

// storedHugeint leaves a HUGEINT that was stored as a DECIMAL as it is, since their lanes are the same.
// DuckDB takes eight times as long to cast such a value as to read it.
const storedHugeint = "CREATE TEMP MACRO braid_stored_hugeint(x DECIMAL(38,0)) AS x, (x VARCHAR) AS x::HUGEINT;"

// partLanes is a query whose rows, as lanes, are those of parts with these columns. Its SQL types may be others.
// The condition calls the columns c0, c1, ...
func partLanes(paths []string, columns []piece.Column, condition string) string {
	place := func(i int, _ piece.Column) string { return fmt.Sprint("c", i) }
	values := join(columns, func(i int, c piece.Column) string {
		if c.Type == "HUGEINT" {
			return "braid_stored_hugeint(" + place(i, c) + ")"
		}
		return cast(place(i, c), c.Type)
	})
	return fmt.Sprintf("SELECT %s FROM read_parquet(%s, hive_partitioning = false) AS part(%s) WHERE %s",
		values, sqltext.List(paths), join(columns, place), condition)
}

// scanCopy is scan for a Map whose inputs are parts of a copy.
func (e *engine) scanCopy(t *Task, scan *piece.Scan) (string, error) {
	parts, err := e.admit(t.Inputs)
	if err != nil {
		return "", err
	}
	e.reads.begin(parts)
	return e.readCopy(parts, t.Stored, t.Masks, scan)
}

// readCopy is a query for a scan's columns, from admitted parts that hold its table's rows under other names.
func (e *engine) readCopy(parts []string, names piece.Stored, masks piece.Masks, scan *piece.Scan) (string, error) {
	columns := scan.Columns
	if len(names) != len(columns) {
		return "", errorf(Input, "a copy names %d columns for a scan of %d", len(names), len(columns))
	}
	var stored []piece.Column
	renamed := join(columns, func(i int, c piece.Column) string {
		value := cast("NULL", c.Type)
		if name := names[i]; name != "" {
			stored, value = append(stored, piece.Column{Name: name, Type: c.Type}), sqltext.Name(name)
		}
		return value + " AS " + sqltext.Name(c.Name)
	})
	rows, err := maskedFiles{e, parts, masks, scan.Numbered}.read(stored, nil)
	return "SELECT " + renamed + " FROM (" + rows + ")", err
}

// sliceRows is a query for streamKeyed, with at least those rows of some slices' parts whose keys lie in the range.
func (e *engine) sliceRows(paths []string, side *piece.Side, f form, keys piece.Range) (string, error) {
	if len(f.key) == 0 {
		return readParts(paths, side.Columns), nil
	}
	within, err := e.leadingWithin(fmt.Sprint("c", columnNamed(side.Columns, side.Key[0].Expr)), side, f, keys)
	return partLanes(paths, side.Columns, within), err
}

// leadingWithin is a condition on the column that leads a side's key, which all rows of a range meet.
// A small slice's part may be many groups wide. It is sorted, so by this DuckDB skips most of it.
func (e *engine) leadingWithin(column string, side *piece.Side, f form, keys piece.Range) (string, error) {
	if len(f.key) == 0 {
		return "true", nil
	}
	first := columnNamed(side.Columns, side.Key[0].Expr)
	ends := lane.NewBlock(duck.Kinds(f.types[first]))
	if !f.key.AppendFirst(ends, keys.From) || !f.key.AppendFirst(ends, keys.Before) {
		return "true", nil
	}
	s, typ := &scope{engine: e}, side.Columns[first].Type
	if err := s.defineHeld("ends", []piece.Column{{Name: "x", Type: typ}}, ends, 0, ends.Rows); err != nil {
		return "", err
	}
	text, err := e.db.Types([]string{"VARCHAR"})
	if err != nil {
		return "", err
	}
	texts := lane.NewBlock(duck.Kinds(text...))
	if err := s.stream("SELECT x::VARCHAR FROM ends", text, texts, func() error { return nil }); err != nil {
		return "", err
	}
	literal := func(row int) string { return cast(fmt.Sprintf("decode(from_hex('%x'))", texts.Lanes[1].At(row)), typ) } // it may have a NUL
	least, greatest := literal(0), literal(1)
	if side.Key[0].Descending {
		least, greatest = greatest, least
	}
	return fmt.Sprintf("%s BETWEEN %s AND %s", cast(column, typ), least, greatest), nil
}
