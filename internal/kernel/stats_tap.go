package kernel

// This file takes the statistics of splits from their rows on the way into DuckDB's writer, so that no split is decoded
// again (journal/parsing-once.md). It sums up each row group, since only the writer knows after which a split ends.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/kernel/tally"
)

// A statsTap watches one COPY.
type statsTap struct {
	duck.Tap
	columns []piece.Column
	// bounded has the columns that get statistics.
	// The tap is shown their values, then those of any others that hold floats, and then their hashes.
	bounded []piece.Column
	call    string
	nans    *nans
	groups  [][]*tally.Column
	rows    int64
	// groupBytes counts the texts of the last group. If they show wide rows, isWide is set, and the COPY may be stopped.
	groupBytes          int
	isWide, stopsIfWide bool
}

var errWide = errors.New("the rows are too wide for a full row group")

func newStatsTap(db *duck.DB, columns []piece.Column) (*statsTap, error) {
	t := &statsTap{columns: columns}
	var floating []piece.Column
	for _, c := range columns {
		if extremes(c) != "" {
			t.bounded = append(t.bounded, c)
		} else if sqltext.Has(c.Type, "DOUBLE") || sqltext.Has(c.Type, "FLOAT") {
			floating = append(floating, c)
		}
	}
	var arguments, names []string
	for _, c := range slices.Concat(t.bounded, floating) {
		arguments, names = append(arguments, cast(sqltext.Name(c.Name), c.Type)), append(names, c.Type)
	}
	for _, value := range arguments[:len(t.bounded)] {
		arguments, names = append(arguments, "hash("+value+")"), append(names, "UBIGINT")
	}
	types, err := db.Types(names)
	t.Tap, t.call, t.nans = duck.Tap{Types: types, See: t.add}, duck.TapFunction+"("+strings.Join(arguments, ", ")+")", watchNaNs(types)
	return t, err
}

// around gives the rows of a query, which has the tap's columns, through the tap.
// The call is in a column, since the optimizer may move a filter.
func (t *statsTap) around(query string) string {
	if len(t.Types) == 0 {
		return query
	}
	var names []string
	for _, c := range t.columns {
		names = append(names, sqltext.Name(c.Name))
	}
	rows := fmt.Sprintf("FROM (%s\n) AS tapped(%s)", query, strings.Join(names, ", "))
	if len(t.bounded) == 0 { // CASE does not take every nested type, and NaNs may be seen in any order
		return rows + " WHERE " + t.call
	}
	// With * REPLACE, DuckDB would copy the call for each column, which takes seconds for 2,000.
	i := slices.Index(t.columns, t.bounded[0])
	names[i] = fmt.Sprintf("CASE WHEN %s THEN %s END AS %[2]s", t.call, names[i])
	return "SELECT " + strings.Join(names, ", ") + " " + rows
}

// checkWidth stops the COPY if a good many bytes are those of wide rows, unless it is ready for them.
func (t *statsTap) checkWidth(bytes, rows int) error {
	if !t.stopsIfWide || bytes < textBlockBytes || bytes <= rows*wideRow {
		return nil
	}
	t.isWide = true
	return errWide
}

func (t *statsTap) add(b *lane.Block) error {
	for i := range b.Lanes {
		t.groupBytes += len(b.Lanes[i].Data)
	}
	if err := t.checkWidth(t.groupBytes, int(t.rows%splitGroupRows)+b.Rows); err != nil {
		return err
	}
	hashes := b.Lanes[len(b.Lanes)-2*len(t.bounded):]
	for lo := 0; lo < b.Rows; {
		filled := int(t.rows % splitGroupRows)
		if filled == 0 {
			group := make([]*tally.Column, len(t.bounded))
			for i, c := range t.bounded {
				group[i] = tally.New(c.Type, duck.Kinds(t.Types[i]))
			}
			t.groups = append(t.groups, group)
		}
		hi, lanes := min(b.Rows, lo+splitGroupRows-filled), b.Lanes
		for i, column := range t.groups[len(t.groups)-1] {
			width := len(column.Extremes.Lanes)
			column.Add(&lane.Block{Rows: b.Rows, Lanes: lanes[:width]}, hashes[2*i+1].Ints, lo, hi)
			lanes = lanes[width:]
		}
		if t.rows, lo = t.rows+int64(hi-lo), hi; t.rows%splitGroupRows == 0 {
			t.groupBytes = 0
		}
	}
	return t.nans.add(b)
}

// groupsOf sums up a split, which has so many of the tap's rows from the first on. DuckDB's row groups drift from the tap's
// after an input's row group of an odd size. The rows of a group that lies in two splits are then read again.
func (t *statsTap) groupsOf(db *duck.DB, path string, first, rows int64) ([][]*tally.Column, error) {
	lo, hi := (first+splitGroupRows-1)/splitGroupRows, (first+rows)/splitGroupRows
	if first+rows == t.rows {
		hi = int64(len(t.groups))
	}
	from, to := lo*splitGroupRows-first, hi*splitGroupRows-first
	whole, all := t.groups[min(lo, hi):hi], readParquet(literally([]string{path}), t.bounded)
	if from == 0 && to >= rows {
		return whole, nil
	}
	rest := fmt.Sprintf("%s WHERE file_row_number < %d UNION ALL %[1]s WHERE file_row_number >= %[3]d", all, from, to)
	if len(whole) == 0 || find(t.columns, "file_row_number") >= 0 {
		whole, rest = nil, all
	}
	edges, err := newStatsTap(db, t.bounded)
	if err == nil {
		err = db.RunTapped(edges.around(rest), edges.Tap)
	}
	return slices.Concat(whole, edges.groups), err
}

func (t *statsTap) stats(db *duck.DB, path string, first, rows int64) (all []piece.Stats, _ error) {
	if rows == 0 || len(t.bounded) == 0 {
		return make([]piece.Stats, len(t.bounded)), nil
	} else if first+rows > t.rows {
		return nil, t.checkSaw(first + rows)
	}
	groups, err := t.groupsOf(db, path, first, rows)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(t.bounded, columnsAtOnce) {
		candidates, from := &lane.Block{Rows: 2 * len(groups)}, len(all)
		for i, c := range some {
			var sum tally.Column
			own := lane.NewBlock(duck.Kinds(t.Types[from+i]))
			for _, group := range groups {
				own.Append(group[from+i].Extremes, 0, 2)
				sum.Values += group[from+i].Values
				sum.Registers.Merge(&group[from+i].Registers)
			}
			candidates.Lanes = append(candidates.Lanes, own.Lanes...)
			all = append(all, piece.Stats{Column: c.Name, Nulls: rows - sum.Values, Distinct: min(sum.Registers.Count(), sum.Values),
				Sketch: piece.NewSketch(sum.Registers[:])})
		}
		if err := spellBounds(db, some, t.Types[from:len(all)], candidates, all[from:]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// checkSaw guards against a DuckDB that calls the tap twice for a row, or not at all. Bounds of other rows would have jobs skip these.
func (t *statsTap) checkSaw(rows int64) error {
	if rows != t.rows && len(t.bounded) > 0 {
		return errorf(Crash, "a bug in braid: the splits have %d rows, but their statistics are of %d; nothing was loaded", rows, t.rows)
	}
	return nil
}

// spellBounds has DuckDB choose each column's bounds from some candidates, and write them as text.
func spellBounds(db *duck.DB, columns []piece.Column, types []*duck.Type, candidates *lane.Block, into []piece.Stats) error {
	source := &duck.Source{Types: types, Rows: int64(candidates.Rows), Open: func([]bool) func() (*lane.Block, error) {
		unread := candidates
		return func() (next *lane.Block, _ error) {
			next, unread = unread, nil
			return next, nil
		}
	}}
	names := join(columns, func(_ int, c piece.Column) string { return sqltext.Name(c.Name) })
	bounds := join(columns, func(_ int, c piece.Column) string { return extremes(c) })
	found, err := db.Select(fmt.Sprintf("SELECT %s FROM %s AS candidates(%s)", bounds, duck.Scan(0), names), source)
	for i := 0; i < len(into) && err == nil; i++ {
		into[i].Min, into[i].Max = found[0][2*i], found[0][2*i+1]
	}
	return err
}
