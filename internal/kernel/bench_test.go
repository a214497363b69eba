package kernel

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

// A shape is a stage whose input is made from row numbers i.
type shape struct{ name, table, mapSQL, combine, key string }

const draws = `CREATE MACRO h(i, salt) AS hash(xor(hash(i::BIGINT), hash(salt::BIGINT + 1000003)));
	CREATE MACRO pick(i, salt, n) AS (h(i, salt) % n::UBIGINT)::BIGINT;
	CREATE MACRO zipf(i, salt, n) AS floor(pow(n + 1, pick(i, salt, 1e9) / 1e9))::BIGINT - 1;
	CREATE MACRO clock(i) AS TIMESTAMP '2027-01-04' + to_seconds(i * 86400 // 2000000);
	CREATE MACRO shipment(i) AS ['HAM', 'CHI', 'OSA'][i % 3 + 1] || '-' || lpad((i * 2654435761 % 10000000000)::VARCHAR, 10, '0');`

var shapes = []shape{
	{"sensors", `(h(pick(i, 1, 1500000), 2) >> 24)::BIGINT AS k, clock(i) + to_microseconds(pick(i, 3, 6e7)) AS t,
		pick(i, 4, 4e7) AS g, (pick(i, 5, 9000) / 100 - 30)::DOUBLE AS c, hex(h(i, 6)) AS f`,
		"k, count(*) AS n, sum(g) AS g, min(t) AS t, max(c) AS c, max(f) AS f", "k, sum(n)::BIGINT, sum(g), min(t), max(c), max(f)", "k"},
	{"shipments", "shipment(pick(i, 1, 1000000)) AS k, clock(i) AS t, pick(i, 2, 20) = 0 AS d",
		"k, count(*) AS n, min(t) AS first, max(t) AS last, bool_or(d) AS d", "k, sum(n)::BIGINT, min(first), max(last), bool_or(d)", "k"},
	{"stock", "zipf(i, 1, 400000) AS k, 'hamburg-' || zipf(i, 2, 40) AS depot, pick(i, 3, 41) - 20 AS d, clock(i) AS t",
		"k, depot, sum(d) AS d, max(t) AS t", "k, depot, sum(d), max(t)", "k,depot"},
	{"payments", `h(floor(400000 * pow(pick(i, 1, 1e9) / 1e9, 2)), 2) AS k, clock(i) AS t, 'hamburg' AS region,
		((500 + zipf(i, 3, 400000)) / 100)::DECIMAL(12, 2) AS amount, pick(i, 4, 100) = 0 AS disputed`, "*", "", "k"},
	{"frames", "pick(i, 1, 800000) AS k, clock(i) AS t, pick(i, 4, 4e7) AS g, unhex(repeat(md5(i::VARCHAR), 1) || md5((-i)::VARCHAR) || md5((i + 1e9)::VARCHAR)) AS f",
		"k, count(*) AS n, sum(g) AS g, max(t) AS t, min(f) AS lo, max(f) AS hi", "k, sum(n)::BIGINT, sum(g), max(t), min(lo), max(hi)", "k"},
	{"medians", "zipf(i, 1, 5000) AS k, 50 + zipf(i, 2, 9000000) AS g", "*", "", "k"},
	{"orders", `i // 4 * 8 AS k, uuid_extract_version(NULL) AS none, md5(i::VARCHAR)::UUID AS id, pick(i, 1, 1e15) / 7e9 AS f,
		nullif(DATE '2027-01-04' + pick(i, 2, 900)::INT, DATE '2027-01-05') AS day,
		['slow', 'final', 'bold', 'even'][pick(i, 3, 4) + 1] || ' deposits ' || ['wake', 'sleep', 'haggle'][pick(i, 4, 3) + 1] || repeat(' again', pick(i, 5, 3)) || pick(i, 6, 1e4) AS note`,
		"*", "", "k"},
}

var folds = map[string]piece.Fold{"sum": piece.Sum, "min": piece.Min, "max": piece.Max, "bool_or": piece.Max}

// stage makes the shape's stage, and splits of so many rows.
func (s shape) stage(r *rig, splits, rows int) (stage *piece.Stage, inputs []string) {
	table := func(n int) string {
		return fmt.Sprintf("SELECT %s FROM range(%d, %d) r(i)", s.table, n*rows, (n+1)*rows)
	}
	side := piece.Side{Scan: &piece.Scan{Columns: r.columns(table(0))}, Map: "SELECT " + s.mapSQL + " FROM input"}
	stage = &piece.Stage{Reduce: "FROM side0"}
	if s.combine != "" {
		side.Map += " GROUP BY " + s.key
		side.Combine = "SELECT " + s.combine + " FROM input GROUP BY " + s.key
		for term := range strings.SplitSeq(s.combine, ", ") {
			function, _, _ := strings.Cut(term, "(")
			side.Folds = append(side.Folds, cmp.Or(folds[function], piece.GroupBy))
		}
		stage.Reduce = "SELECT " + s.combine + " FROM side0 GROUP BY " + s.key
	}
	for term := range strings.SplitSeq(s.key, ",") {
		side.Key = append(side.Key, piece.KeyTerm{Expr: term})
	}
	side.Columns = r.columns("WITH input AS (" + table(0) + ") " + side.Map)
	stage.Sides, stage.Columns = []piece.Side{side}, side.Columns
	for n := range splits {
		inputs = append(inputs, r.split(table(n)))
	}
	return stage, inputs
}

func newBench(t testing.TB) *rig {
	r := newRig(t, Config{})
	check(t, r.db.Exec(draws))
	return r
}

// childTime is the CPU time, in milliseconds, of the rig's one child.
func (r *rig) childTime() (total float64) {
	for _, c := range r.pool.idle {
		for _, thread := range matches(fmt.Sprintf("/proc/%d/task/*/schedstat", c.cmd.Process.Pid)) {
			text, _ := os.ReadFile(thread) // it may have just ended
			nanoseconds, _, _ := strings.Cut(string(text), " ")
			total += float64(number(nanoseconds)) / 1e6
		}
	}
	return total
}

func totals(results ...Result) (rows, size float64) {
	for _, result := range results {
		for _, out := range result.Outputs {
			info, _ := os.Stat(out.Path)
			rows, size = rows+float64(out.Rows), size+float64(info.Size())
		}
	}
	return rows, size
}

func (r *rig) step(b *testing.B, name string, tasks ...Task) (results []Result) {
	run := func() {
		results = nil
		for _, task := range tasks {
			results = append(results, r.run(task))
		}
	}
	b.Run(name, func(b *testing.B) {
		before := r.childTime()
		for b.Loop() {
			run()
		}
		b.ReportMetric((r.childTime()-before)/float64(b.N), "cpu-ms/op")
		rows, size := totals(results...)
		b.ReportMetric(rows, "rows")
		b.ReportMetric(size/rows, "B/row")
	})
	if results == nil {
		run()
	}
	return results
}

// BenchmarkSteps takes 2,000,000 rows through each step of a stage.
func BenchmarkSteps(b *testing.B) {
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			r := newBench(b)
			stage, splits := s.stage(r, 4, 500000)
			var maps, combines, reduces []Task
			for _, split := range splits {
				maps = append(maps, Task{Op: Map, Stage: stage, Inputs: []string{split}})
			}
			mapped := r.step(b, "map", maps...)
			bounds := boundsOf(mapped[0].Sample, len(mapped[0].Sample)/8+1)
			for g := range len(bounds) + 1 {
				input, _ := r.excerpts(bounds.Range(g), paths(mapped...)...)
				combines = append(combines, Task{Op: Combine, Stage: stage, Inputs: []string{input}, Keys: bounds.Range(g)})
			}
			for _, path := range paths(r.step(b, "combine", combines...)...) {
				reduces = append(reduces, Task{Op: Reduce, Stage: stage, Inputs: []string{path}, Publish: true})
			}
			r.stepPacks(b, stage, bounds, paths(r.step(b, "reduce", reduces...)...), paths(mapped...))
		})
	}
}

// stepPacks packs the parts alone, and against the pieces of a site with half of the input.
func (r *rig) stepPacks(b *testing.B, stage *piece.Stage, bounds piece.Bounds, parts, mapped []string) {
	pieces := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: mapped[:len(mapped)/2], Bounds: bounds}))
	for n, name := range []string{"alone", "against"} {
		var packs, unpacks []Task
		for g, part := range parts {
			packs = append(packs, Task{Op: Pack, Stage: stage, Inputs: []string{part, pieces[g]}[:n+1]})
		}
		for g, packed := range paths(r.step(b, "pack_"+name, packs...)...) {
			unpacks = append(unpacks, Task{Op: Unpack, Stage: stage, Inputs: []string{packed, pieces[g]}[:n+1]})
		}
		r.step(b, "unpack_"+name, unpacks...)
	}
}

// BenchmarkSmallTasks shows the fixed cost of each step, with its trip to a child.
func BenchmarkSmallTasks(b *testing.B) {
	r := newBench(b)
	stage, inputs := shapes[0].stage(r, 1, 100)
	for op, name := range []string{"map", "combine", "reduce"} {
		task := Task{Op: Op(op + 1), Stage: stage, Inputs: inputs, Publish: true}
		inputs = paths(r.run(task))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r.run(task)
			}
		})
	}
}

// BenchmarkSplitSize maps 16 million rows in one task, with the least memory that the lab gives a slot, from small splits and from a large one.
func BenchmarkSplitSize(b *testing.B) {
	const rows = 16_000_000
	maker := newBench(b)
	source := maker.source("all.parquet", fmt.Sprintf("SELECT %s FROM range(%d) r(i)", shapes[2].table+", h(i, 9) AS tag", rows))
	for _, splitBytes := range []int64{0, 1 << 30} {
		stage, _ := shapes[2].stage(maker, 0, 1)
		splits, err := maker.pool.Convert(b.Context(), Conversion{Sources: []Source{source}, Columns: maker.columns("FROM '" + source.Path + "'"), Dir: maker.folder(), SplitBytes: splitBytes})
		check(b, err)
		task := Task{Op: Map, Stage: stage}
		size := 0
		for _, split := range splits {
			task.Inputs, size = append(task.Inputs, split.Path), size+len(maker.read(split.Path))
		}
		for _, c := range [][2]string{{"all", "true"}, {"one-32nd", "t < TIMESTAMP '2027-01-04 06:00'"}} {
			b.Run(fmt.Sprintf("%s/%d-splits", c[0], len(splits)), func(b *testing.B) {
				r, side := newRig(b, Config{Memory: 256 << 20}), &stage.Sides[0]
				side.Map = fmt.Sprintf("SELECT %s FROM input WHERE %s GROUP BY %s", shapes[2].mapSQL, c[1], shapes[2].key)
				for b.Loop() {
					result, read := r.run(task), int64(0)
					for _, span := range slices.Concat(result.Read...) {
						read += span.Before - span.From
					}
					b.ReportMetric(result.CPU.Seconds(), "cpu-s")
					b.ReportMetric(float64(read)/1e6, "read-MB")
					b.ReportMetric(float64(size)/1e6, "input-MB")
				}
				status := string(r.read(fmt.Sprintf("/proc/%d/status", r.pool.idle[0].cmd.Process.Pid)))
				_, peak, _ := strings.Cut(status, "VmHWM:")
				b.ReportMetric(float64(number(strings.Fields(peak)[0]))/1024, "peak-MB")
			})
		}
	}
}
