package kernel

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
)

// ungroupable is a rollup of some rows by k, which has an ungrouped Map too.
func (r *rig) ungroupable(rows string) *piece.Stage {
	grouped := "SELECT k, count(*) AS n, sum(v) AS total, min(x) AS x, max(t) AS t FROM (" + rows + ") GROUP BY k"
	stage := r.folding(grouped, piece.GroupBy, piece.Sum, piece.Sum, piece.Min, piece.Max)
	stage.Ungrouped = []piece.Ungrouped{{For: piece.Name(stage.Sides[0].Map), Map: "SELECT k, 1, v, x, t FROM (" + rows + ")", Keys: leastHashedValues}}
	return stage
}

func TestAMapHasOneFingerprintHoweverItGroupsAndWhereverItSpills(t *testing.T) {
	r := newRig(t, Config{})
	stage := r.ungroupable(`SELECT if(range % 9 = 0, 7, hash(range) % 60000) AS k, range AS v, hash(range, 1) % 999 / 8 - 50 AS x,
		repeat(hex(hash(range, 2)), 6) AS t FROM range(150000)`)
	want := r.run(Task{Op: Map, Stage: stage, Rows: 1 << 40})
	for _, memory := range []int64{1, 8 << 30} { // with the first it spills every 8 MB
		e := r.engine()
		e.memory = memory
		got, err := e.mapSide(&Task{Stage: stage, Dir: r.folder(), Rows: leastHashedValues})
		check(t, err)
		equal(t, got.Outputs[0].Sum, want.Outputs[0].Sum)
		equal(t, got.Outputs[0].Rows, want.Outputs[0].Rows)
		if ratio := float64(got.Tight) / float64(want.Tight); ratio < 0.9 || ratio > 1.1 {
			t.Errorf("the pieces are guessed at %d bytes, and at %d when DuckDB groups", got.Tight, want.Tight)
		}
	}
}

func TestDuckDBGroupsWhereThatIsFasterOrTheOrderOfSumsCounts(t *testing.T) {
	r := newRig(t, Config{})
	for name, c := range map[string]struct {
		key, value string
		rows       int64
		change     func(*piece.Side)
		ungrouped  bool
	}{
		"rare keys":                  {key: "range", value: "1", ungrouped: true},
		"many rows for each key":     {key: "range", value: "1", rows: leastHashedValues*mostRowsAKey + 1},
		"few rows":                   {key: "range", value: "1", rows: 20000},
		"fewer keys than the guess":  {key: "range % 100", value: "1"},
		"a sum of floats":            {key: "range", value: "0.1::DOUBLE"},
		"a loose sum of floats":      {key: "range", value: "0.1::DOUBLE", change: func(s *piece.Side) { s.Columns[2].Loose = true }, ungrouped: true},
		"a Map that has been edited": {key: "range", value: "1", change: func(s *piece.Side) { s.Map += " HAVING true" }},
	} {
		stage := r.ungroupable("SELECT " + c.key + " AS k, " + c.value + " AS v, 0 AS x, 'a' AS t FROM range(20000)")
		if c.change != nil {
			c.change(&stage.Sides[0])
		}
		want := r.run(Task{Op: Map, Stage: stage, Rows: 1 << 40}).Outputs[0].Sum
		stage.Ungrouped[0].Map += " WHERE k <> 1" // so that it shows which ran
		if got := r.run(Task{Op: Map, Stage: stage, Rows: cmp.Or(c.rows, leastHashedValues)}).Outputs[0].Sum; (got != want) != c.ungrouped {
			t.Errorf("%s: the ungrouped Map was used: %t", name, got != want)
		}
	}
}

// BenchmarkGrouping finds the rows for each key at which DuckDB's grouping overtakes the sorter's.
func BenchmarkGrouping(b *testing.B) {
	r := newRig(b, Config{Memory: 2 << 30})
	for name, key := range map[string]string{"number": "hash(hash(range) %% %d) >> 24", "text": "'item-' || hash(range) %% %d"} {
		for _, rows := range []int{500_000, 4_000_000} {
			for _, each := range []int{1, 2, 5, 10} {
				b.Run(fmt.Sprint(name, "/", rows, "/", each), func(b *testing.B) {
					table := fmt.Sprintf("(SELECT "+key+" AS k, range AS v FROM range(%d))", rows/each, rows)
					stage := r.folding("SELECT k, sum(v) AS v FROM "+table+" GROUP BY k", piece.GroupBy, piece.Sum)
					stage.Ungrouped = []piece.Ungrouped{{For: piece.Name(stage.Sides[0].Map), Map: "FROM " + table, Keys: leastHashedValues}}
					var sorter, duckDB time.Duration
					for b.Loop() {
						sorter += r.run(Task{Op: Map, Stage: stage, Rows: leastHashedValues}).CPU
						duckDB += r.run(Task{Op: Map, Stage: stage}).CPU
					}
					b.ReportMetric(float64(sorter)/float64(b.N*rows), "sorter-ns/row")
					b.ReportMetric(float64(duckDB)/float64(b.N*rows), "duckdb-ns/row")
				})
			}
		}
	}
}

// A child's first map pays for its sorter's fresh pages, and its second finds them kept.
func BenchmarkSortingRareKeys(b *testing.B) {
	for name, key := range map[string]string{"number": "k", "text": "'SHIP-' || lpad(k::VARCHAR, 13, '0')", "uneven-text": "'item-' || k"} {
		b.Run(name, func(b *testing.B) {
			const rows = 4_000_000
			r := newRig(b, Config{Memory: 2 << 30})
			table := fmt.Sprintf("(SELECT %s AS k, v, -v AS w FROM (SELECT hash(hash(range) %% %d) >> 24 AS k, range AS v FROM range(%d)))", key, rows/2, rows)
			stage := r.folding("SELECT k, sum(v) AS v, max(w) AS w FROM "+table+" GROUP BY k", piece.GroupBy, piece.Sum, piece.Max)
			stage.Ungrouped = []piece.Ungrouped{{For: piece.Name(stage.Sides[0].Map), Map: "FROM " + table, Keys: rows}}
			var first, second time.Duration
			for b.Loop() {
				fresh := newRig(b, Config{Memory: 2 << 30})
				first += fresh.run(Task{Op: Map, Stage: stage, Rows: rows}).CPU
				second += fresh.run(Task{Op: Map, Stage: stage, Rows: rows}).CPU
				fresh.pool.Close()
			}
			b.ReportMetric(float64(first)/float64(b.N*rows), "first-ns/row")
			b.ReportMetric(float64(second)/float64(b.N*rows), "second-ns/row")
		})
	}
}
