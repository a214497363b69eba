package kernel

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/sqltext"
)

const (
	// maxStatLength keeps long strings out of the ledger. It must be less than tally.LongestText.
	maxStatLength = 48
	// DuckDB's time to plan grows with the square of the aggregates: one query for 2,000 columns took 31 s.
	columnsAtOnce = 100
)

func (v converter) measureAll(written []Converted, columns []piece.Column, tap *statsTap) (splits []Converted, err error) {
	var first int64
	for _, w := range written {
		reads := readsum.Process.Load()
		reads.Watch(w.Path, w.Path) // bounds from a garbled read would have jobs skip rows
		split, err := v.measureBy(w.Path, columns, nil, func(rows int64) ([]piece.Stats, error) {
			return tap.stats(v.db, w.Path, first, rows)
		})
		if err == nil {
			err = v.addWidenings(&split)
		}
		if err := cmp.Or(CheckFile(w.Path, w.File, reads), err); err != nil {
			return nil, err
		} else if split.Rows == 0 {
			continue
		}
		split.File, first = w.File, first+split.Rows
		splits = append(splits, split)
	}
	return splits, tap.checkSaw(first)
}

// extremes is SQL for text that bounds a column, or empty if its type has none.
func extremes(column piece.Column) string {
	name := sqltext.Name(column.Name)
	switch t := column.Type; {
	case t == "VARCHAR":
		// Long text is less than its start with the last of all characters added, unless that very character comes next. See boundsText.
		return fmt.Sprintf("left(min(%s), %d), if(length(max(%[1]s)) > %[2]d, left(max(%[1]s), %[2]d + (substr(max(%[1]s), %[2]d + 1, 1) = chr(1114111))::INTEGER) || chr(1114111), max(%[1]s))",
			name, maxStatLength)
	case t == "FLOAT": // its text must still bound it if the column widens
		return fmt.Sprintf("min(%s)::DOUBLE, max(%[1]s)::DOUBLE", name)
	case ordered.MatchString(t):
		return fmt.Sprintf("min(%s), max(%[1]s)", name)
	}
	return ""
}

// boundsText reports whether the greatest value that extremes gave for text is sure to be an upper bound.
func boundsText(greatest string) bool { return utf8.RuneCountInString(greatest) <= maxStatLength+1 }

var ordered = lazy.Regexp(`^(BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DOUBLE|DECIMAL\([\d,]+\)|DATE|TIME|TIMESTAMP[A-Z_ ]*|UUID)$`)

// registers is SQL for the state from which DuckDB estimates a column's distinct values.
const registers = `array_to_string(CAST(approx_count_distinct(%[2]s) EXPORT_STATE AS STRUCT(precision UTINYINT, registers UTINYINT[])).registers, ',')`

// measure takes a file's statistics by reading it.
func (c clerk) measure(path string, columns []piece.Column, fixed map[string]string) (Converted, error) {
	return c.measureBy(path, columns, fixed, func(rows int64) ([]piece.Stats, error) { return c.readStats(path, columns, fixed, rows) })
}

// measureBy adds what a file's footer says to the statistics of its values.
func (c clerk) measureBy(path string, columns []piece.Column, fixed map[string]string, ofValues func(rows int64) ([]piece.Stats, error)) (Converted, error) {
	paths := literally([]string{path})
	count, err := c.db.Script("SELECT count(*)::VARCHAR FROM read_parquet(" + sqltext.List(paths) + ", hive_partitioning = false)")
	if err != nil {
		return Converted{}, err
	}
	split := Converted{Path: path, Rows: number(count[0][0])}
	if split.Stats, err = ofValues(split.Rows); err != nil {
		return Converted{}, err
	}
	chunks, err := c.db.Script("SELECT path_in_schema, total_compressed_size::VARCHAR FROM parquet_metadata(" + sqltext.List(paths) + ")")
	if err != nil {
		return Converted{}, err
	}
	sizes := map[string]int64{}
	for _, chunk := range chunks {
		sizes[chunk[0]] += number(chunk[1])
	}
	for i, column := range withBounds(columns) {
		stats := &split.Stats[i]
		stats.Bytes, stats.Inexact = sizes[column.Name], column.Type == "VARCHAR" && !boundsText(stats.Max)
	}
	far, err := c.farDates(paths, columns, fixed)
	split.Stats = append(split.Stats, far...)
	return split, err
}

func withBounds(columns []piece.Column) []piece.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool { return extremes(c) == "" })
}

func (c clerk) readStats(path string, columns []piece.Column, fixed map[string]string, rows int64) (all []piece.Stats, _ error) {
	for some := range slices.Chunk(withBounds(columns), columnsAtOnce) {
		found, err := c.db.Select("SELECT " + join(some, func(_ int, column piece.Column) string {
			return fmt.Sprintf("%s, count(%s), approx_count_distinct(%[2]s), "+registers, extremes(column), sqltext.Name(column.Name))
		}) + " " + readFixed(literally([]string{path}), some, fixed))
		if err != nil {
			return nil, err
		}
		for i, column := range some {
			row := found[0][5*i:]
			var ranks []byte
			for rank := range strings.SplitSeq(row[4], ",") {
				ranks = append(ranks, byte(number(rank)))
			}
			values := number(row[2])
			all = append(all, piece.Stats{Column: column.Name, Min: row[0], Max: row[1], Nulls: rows - values,
				Distinct: min(number(row[3]), values), Sketch: piece.NewSketch(ranks)})
		}
	}
	return all, nil
}

// farDates gives statistics of each nested column that holds a DATE near or beyond the end of TIMESTAMP's range, so that no
// later load widens it. It searches the values' text, in which a string can look the same; that only keeps a type as it is.
func (c clerk) farDates(paths []string, columns []piece.Column, fixed map[string]string) (far []piece.Stats, err error) {
	const fromYear290000 = `'(29|[3-9]\d|[1-9]\d\d)\d{4}-\d\d-\d\d'`
	for _, column := range columns {
		if extremes(column) != "" || !hasDate.MatchString(column.Type) {
			continue
		}
		found, err := c.db.Texts(fmt.Sprintf("SELECT coalesce(max(regexp_extract(%s::VARCHAR, %s)), '') %s",
			sqltext.Name(column.Name), fromYear290000, readFixed(paths, []piece.Column{column}, fixed)))
		if err != nil {
			return nil, err
		} else if date := found[0][0]; date != "" {
			far = append(far, piece.Stats{Column: column.Name, Min: date, Max: date, Inexact: true})
		}
	}
	return far, nil
}

var hasDate = lazy.Regexp(`\bDATE\b`)

// number reads a count that DuckDB wrote.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
