package kernel

// This file reads the segments of a SQL table, and parts of folds. Maps, direct reads and the bases of packed parts all leave out dead rows through it.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// maskedFiles are admitted files, whose masks have the same Condition and Rows. If they are numbered, one of the columns to read is piece.RowColumn.
type maskedFiles struct {
	*engine
	paths    []string
	masks    piece.Masks
	numbered bool
}

// read is readFields for the rows that the masks leave.
func (f maskedFiles) read(columns []piece.Column, fixed map[string]string) (string, error) {
	if len(f.paths) == 0 || len(f.masks) == 0 && !f.numbered {
		return f.readFields(f.paths, columns, fixed), nil
	}
	dead, err := f.deadRows()
	if err != nil {
		return "", err
	}
	condition, stored := f.masks[0].Condition()
	for _, c := range columns {
		_, isFixed := fixed[strings.ToLower(c.Name)]
		if isListed := slices.ContainsFunc(stored, func(other piece.Column) bool { return sqltext.SameName(c.Name, other.Name) }); !isListed && !isFixed && !f.isRow(c) {
			stored = append(stored, c)
		}
	}
	if rows := f.masks[0].Rows; len(rows) > 0 {
		condition += " AND " + piece.AmongRows(fmt.Sprintf("(%s & %d)", placeInTask, 1<<piece.RowBits-1), rows)
	}
	if dead != nil {
		name := fmt.Sprint("dead", len(f.db.Filters))
		f.db.Filters[name] = dead
		condition = fmt.Sprintf("%s('%s', %s) AND %s", piece.InFilter, name, placeInTask, condition)
	}
	selected := join(columns, func(_ int, c piece.Column) string {
		if f.isRow(c) {
			return f.rowSQL() + " AS " + piece.RowColumn
		} else if value, isFixed := fixed[strings.ToLower(c.Name)]; isFixed { // a fold's split may have a column that has been dropped
			return cast(value, c.Type) + " AS " + sqltext.Name(c.Name)
		}
		return sqltext.Name(c.Name)
	})
	return fmt.Sprintf("FROM (SELECT %s %s WHERE %s)", selected, wholeWhereNeeded(f.db, readPlaced(f.paths, stored), f.paths, stored), condition), nil
}

func (f maskedFiles) isRow(c piece.Column) bool { return f.numbered && c.Name == piece.RowColumn }

// placeInTask is like piece.RowColumn, but numbers the files as they are read.
const placeInTask = `"braid: place"`

// readPlaced is readParquet with placeInTask too. It renames the columns, since one of them might hide DuckDB's own.
func readPlaced(paths []string, columns []piece.Column) string {
	if len(columns) == 0 {
		columns = []piece.Column{{Name: piece.MarkerColumn, Type: "BOOLEAN"}} // DuckDB needs one, which the files may lack
	}
	short := func(i int, _ piece.Column) string { return fmt.Sprint("c", i) }
	renamed := join(columns, func(i int, c piece.Column) string { return short(i, c) + " AS " + sqltext.Name(c.Name) })
	return fmt.Sprintf("FROM (SELECT %s, CAST(file_index AS BIGINT) * %d + file_row_number AS %s %s AS stored(%s))",
		renamed, 1<<piece.RowBits, placeInTask, readParquet(paths, columns), join(columns, short))
}

func (f maskedFiles) rowSQL() string {
	shifts := join(f.masks, func(i int, m piece.Mask) string { return fmt.Sprint(int64(m.Place-i) << piece.RowBits) })
	return fmt.Sprintf("%s + CAST([%s] AS BIGINT[])[(%[1]s >> %[3]d) + 1]", placeInTask, shifts, piece.RowBits)
}

// deadRows gives nil if no file has any.
func (f maskedFiles) deadRows() (dead liveRows, _ error) {
	if len(f.masks) != len(f.paths) || slices.ContainsFunc(f.masks, func(m piece.Mask) bool { return m.Numbered != f.numbered }) {
		return nil, errorf(Input, "a task lacks the masks of some of its %d segments", len(f.paths))
	}
	for i, m := range f.masks {
		if m.Deleted == 0 {
			continue
		}
		bitmap := roaring.New()
		if err := bitmap.UnmarshalBinary(m.Bitmap); err != nil || int64(bitmap.GetCardinality()) != m.Deleted {
			return nil, errorf(Input, "a task lacks the bitmap of a segment's %d deleted rows", m.Deleted)
		} else if dead == nil {
			dead = make(liveRows, len(f.masks))
		}
		dead[i] = bitmap.ToDense()
	}
	return dead, nil
}

// liveRows is a duck.Filter of values of placeInTask. It has, for each file, a bit for each row up to the last dead one.
type liveRows [][]uint64

func (l liveRows) Test(places []uint64, live []bool) {
	for i, place := range places {
		file, word := place>>piece.RowBits, int(uint32(place)/64)
		live[i] = file >= uint64(len(l)) || word >= len(l[file]) || l[file][word]>>(place%64)&1 == 0
	}
}
