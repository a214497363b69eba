package kernel

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"braid/internal/piece"
	"braid/internal/readsum"
	"braid/internal/sqltext"
)

// maxStatLength keeps long strings out of the ledger.
const maxStatLength = 48

func (c clerk) measureAll(written []Converted, columns []piece.Column) (splits []Converted, err error) {
	for _, w := range written {
		reads := readsum.Process.Load()
		reads.Watch(w.Path, w.Path) // bounds from a garbled read would have jobs skip rows
		split, err := c.measure(w.Path, columns, nil)
		if err := cmp.Or(CheckFile(w.Path, w.File, reads), err); err != nil {
			return nil, err
		} else if split.Rows == 0 {
			continue
		}
		split.File = w.File
		splits = append(splits, split)
	}
	return splits, nil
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

var ordered = regexp.MustCompile(`^(BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DOUBLE|DECIMAL\([\d,]+\)|DATE|TIME|TIMESTAMP[A-Z_ ]*|UUID)$`)

// registers is SQL for the state from which DuckDB estimates a column's distinct values.
const registers = `array_to_string(CAST(approx_count_distinct(%[2]s) EXPORT_STATE AS STRUCT(precision UTINYINT, registers UTINYINT[])).registers, ',')`

func (c clerk) measure(path string, columns []piece.Column, fixed map[string]string) (Converted, error) {
	paths := literally([]string{path})
	far, err := c.farDates(paths, columns, fixed)
	if err != nil {
		return Converted{}, err
	}
	columns = slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool { return extremes(c) == "" })
	rows, err := c.db.Texts("SELECT count(*) FROM read_parquet(" + sqltext.List(paths) + ")")
	if err != nil {
		return Converted{}, err
	}
	// DuckDB's time to plan grows with the square of the aggregates: one query for 2,000 columns took 31 s.
	const columnsAtOnce = 100
	for some := range slices.Chunk(columns, columnsAtOnce) {
		found, err := c.db.Texts("SELECT " + join(some, func(_ int, column piece.Column) string {
			return fmt.Sprintf("%s, count(%s), approx_count_distinct(%[2]s), "+registers, extremes(column), sqltext.Name(column.Name))
		}) + " " + readFixed(paths, some, fixed))
		if err != nil {
			return Converted{}, err
		}
		rows[0] = append(rows[0], found[0]...)
	}
	sizes, err := c.db.Texts("SELECT path_in_schema, sum(total_compressed_size) FROM parquet_metadata(" + sqltext.List(paths) + ") GROUP BY 1")
	split := Converted{Path: path, Rows: number(rows[0][0])}
	for i, column := range columns {
		row := rows[0][1+5*i:]
		values := number(row[2])
		stats := piece.Stats{Column: column.Name, Min: row[0], Max: row[1], Nulls: split.Rows - values, Distinct: min(number(row[3]), values)}
		stats.Inexact = column.Type == "VARCHAR" && !boundsText(stats.Max)
		var ranks []byte
		for rank := range strings.SplitSeq(row[4], ",") {
			ranks = append(ranks, byte(number(rank)))
		}
		stats.Sketch = piece.NewSketch(ranks)
		if j := slices.IndexFunc(sizes, func(size []string) bool { return size[0] == column.Name }); j >= 0 {
			stats.Bytes = number(sizes[j][1])
		}
		split.Stats = append(split.Stats, stats)
	}
	split.Stats = append(split.Stats, far...)
	return split, err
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

var hasDate = regexp.MustCompile(`\bDATE\b`)

// number reads a count that DuckDB wrote.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
