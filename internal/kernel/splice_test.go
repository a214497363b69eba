package kernel

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// awkwardRows has types that a split stores as others, and values that a careless copy would change.
const awkwardRows = `SELECT range AS i, (range::HUGEINT << 100) + 1 AS huge, ['-0.0', '0.0', 'nan', 'inf'][range %% 4 + 1]::DOUBLE AS f, {a: range, b: [range::VARCHAR]} AS s,
	TIMESTAMP_NS '2027-01-04 00:00:00.000000001' AS ns, to_months(range::INT) + to_microseconds(1) AS span, (range / 8)::DECIMAL(30, 3) AS d FROM range(%d, %d)`

// scanned maps splits as a job does, and gives the rows as text.
func (r *rig) scanned(columns []piece.Column, task Task) [][]string {
	r.Helper()
	out := []piece.Column{{Name: "i", Type: "BIGINT"}, {Name: "text", Type: "VARCHAR"}}
	side := piece.Side{Scan: &piece.Scan{Columns: columns}, Map: "SELECT i, input::VARCHAR AS text FROM input", Columns: out}
	task.Op, task.Stage = Map, &piece.Stage{Sides: []piece.Side{side}, Reduce: "FROM side0", Columns: out}
	result := r.run(task)
	for _, op := range []Op{Combine, Reduce} {
		result = r.run(Task{Op: op, Stage: task.Stage, Inputs: paths(result), Publish: true})
	}
	return r.rows("SELECT text FROM '%s' ORDER BY i", paths(result)[0])
}

func TestSplicedSplitsKeepTheirValuesAndTheirOrder(t *testing.T) {
	r := newRig(t, Config{})
	columns := r.columns(fmt.Sprintf(awkwardRows, 0, 1))
	asStored := "SELECT * REPLACE (huge::VARCHAR AS huge, span::VARCHAR AS span) FROM (" + awkwardRows + ")"
	var sources []Source
	var inputs []string
	for i, query := range []string{
		fmt.Sprintf(asStored, 0, 50), "SELECT range::INT AS i, {a: range} AS s FROM range(50, 60)", fmt.Sprintf(asStored, 60, 70000), fmt.Sprintf(asStored, 70000, 70010),
	} {
		sources = append(sources, r.source(fmt.Sprint(i, ".parquet"), query))
		inputs = append(inputs, sources[i].Path)
	}
	want := r.scanned(columns, Task{Inputs: inputs})
	want = append(want[:62:62], want[69990:]...)

	splits, err := r.pool.Convert(t.Context(), Conversion{
		Sources: append(sources[:3:3], r.source("again.parquet", fmt.Sprintf(asStored, 60, 70000)), sources[3]), Columns: columns, Dir: r.folder(),
		Ranges: []piece.RowRange{{From: 0, Before: 62}, {From: 70000 + 69930, Before: 70000 + 69950}},
	})
	check(t, err)
	equal(t, len(splits), 1)
	merged := []string{splits[0].Path}
	equal(t, r.scanned(columns, Task{Inputs: merged}), want)

	masks := piece.Masks{{Rows: []piece.RowRange{{From: 3, Before: 5}, {From: 58, Before: 64}}}}
	equal(t, r.scanned(columns, Task{Inputs: merged, Masks: masks}), append(want[3:5:5], want[58:64]...))
	equal(t, r.scanned(columns[:2], Task{Inputs: merged, Masks: masks, Hidden: []string{"huge"}})[1], []string{"{'i': 4, 'huge': NULL}"})
}

// A load that has been merged is known only by its rows' places.
func TestSplicedRowsLieInTheOrderOfTheirRanges(t *testing.T) {
	r := newRig(t, Config{})
	const rows = 128_000
	for _, ranges := range [][]piece.RowRange{
		{{From: 0, Before: 14_000}, {From: 15_000, Before: rows}},
		{{From: 0, Before: 100_000}, {From: 101_000, Before: rows}},
		{{From: 0, Before: 1}, {From: 2, Before: 3}, {From: 4, Before: rows}},
		{{From: 0, Before: rows}, {From: 5, Before: 9}, {From: 0, Before: rows}},
	} {
		conversion, want := Conversion{Columns: []piece.Column{{Name: "i", Type: "BIGINT"}, {Name: piece.RowNumberColumn, Type: "BIGINT"}}, Dir: r.folder()}, int64(0)
		for n, taken := range ranges {
			first := int64(n) * rows
			conversion.Sources = append(conversion.Sources, r.source(fmt.Sprint(n, ".parquet"), fmt.Sprintf("SELECT range AS i, 7::BIGINT AS file_row_number FROM range(%d, %d)", first, first+rows)))
			conversion.Ranges, want = append(conversion.Ranges, taken.Shifted(first)), want+taken.Len()
		}
		splits, err := r.pool.Convert(t.Context(), conversion)
		check(t, err)
		var paths []string
		for _, split := range splits {
			paths = append(paths, split.Path)
		}
		got := r.rows("SELECT count(*), count(*) FILTER (i < before) FROM (SELECT i, lag(i) OVER () AS before FROM read_parquet(%s))", sqltext.List(paths))
		equal(t, got, [][]string{{fmt.Sprint(want), "0"}})
	}
}
