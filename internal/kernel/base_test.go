package kernel

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
	"braid/internal/lab/tier"
)

// A slicedJob is a stage over a day's rows i, of which there are total(). Slices have all but the last hour.
type slicedJob struct {
	name, reduce string
	// most is the percentage of the part, packed alone, that its copy may take.
	most  float64
	sides []shape
}

const sometime = "TIMESTAMP '2027-01-04' + to_microseconds(i * 86400 // total() * 1000000 + pick(i, 3, 1e6)) AS t"

var (
	sensors = shape{table: "(h(pick(i, 1, total() // 4), 2) >> 24)::BIGINT AS k, " + sometime +
		", pick(i, 4, 4e7) AS g, (pick(i, 5, 9000) / 100 - 30)::DOUBLE AS c, unhex(md5(i::VARCHAR)) AS f",
		mapSQL: shapes[0].mapSQL, combine: shapes[0].combine, key: "k"}
	degrees = shape{table: sensors.table, mapSQL: "k, count(*) AS n, sum(c * pi()) AS c", combine: "k, sum(n)::BIGINT, sum(c)", key: "k"}
	moves   = shape{table: "zipf(i, 1, total() // 10) AS k, 'depot-' || zipf(i, 2, 40) AS depot, pick(i, 4, 41) - 20 AS d, " + sometime,
		mapSQL: shapes[2].mapSQL, combine: shapes[2].combine, key: "k,depot"}
	searches = shape{table: "md5(zipf(i, 1, total())::VARCHAR) AS k, pick(i, 2, 5000) AS client", mapSQL: "k, client", combine: "k, client", key: "k,client"}
	payments = shape{table: "h(pick(i, 1, total() // 5), 2) AS k, " + sometime + ", zipf(i, 3, 400000) AS cents, h(i, 4) AS receipt", mapSQL: "*", key: "k"}
	bookings = shape{table: "shipment(i) AS k, h(i, 5) AS customer", mapSQL: "*", key: "k"}
	scans    = shape{table: "shipment((i - pick(i, 1, total() // 8)) // 8 * 8 % total()) AS k, " + sometime + ", h(i, 6) AS label", mapSQL: "*", key: "k"}
	regions  = shape{table: "pick(i, 1, 7) AS k, " + sometime + ", h(i, 6) AS label", mapSQL: "*", key: "k"}
	visits   = shape{table: "h(pick(i, 1, total() * 9 // 10), 2) AS k, " + sometime, mapSQL: "*", key: "k"}
	frames   = shape{table: "h(pick(i, 7, total() * 9 // 10), 2) AS k, unhex(md5(i::VARCHAR)) AS f", mapSQL: "*", key: "k"}
	minutes  = shape{table: "i // 3 AS k, h(i, 1) AS f", mapSQL: "k, max(f) AS f", combine: "k, max(f)", key: "k"}
	// Only DuckDB can make the key of these, or combine them.
	tagged = shape{table: "[pick(i, 1, total() // 4)] AS k, h(i, 1) AS f", mapSQL: "k, bit_xor(f) AS f", combine: "k, bit_xor(f)", key: "k"}
)

var slicedJobs = []slicedJob{
	{"rollup", "SELECT " + sensors.combine + " FROM side0 GROUP BY k", 8, []shape{sensors}},
	{"having", "SELECT " + sensors.combine + " FROM side0 GROUP BY k HAVING sum(n) > 5", 10, []shape{sensors}},
	{"no-key", "SELECT sum(g), min(t), max(f) FROM side0 GROUP BY k", 20, []shape{sensors}},
	{"computed", "SELECT 'sensor ' || k, sum(g) // 1000, hex(max(f)) FROM side0 GROUP BY k", 20, []shape{sensors}},
	{"mean", "SELECT k, sum(c) / sum(n) FROM side0 GROUP BY k", 20, []shape{degrees}},
	{"narrow", "SELECT " + moves.combine + " FROM side0 GROUP BY k, depot", 15, []shape{moves}},
	{"new-keys", "SELECT k, max(f) FROM side0 GROUP BY k", 6, []shape{minutes}},
	{"by-sql", "SELECT k, bit_xor(f) FROM side0 GROUP BY k", 20, []shape{tagged}},
	{"distinct", "SELECT k, count(client) FROM (SELECT k, client FROM side0 GROUP BY k, client) GROUP BY k", 12, []shape{searches}},
	{"lag", "SELECT *, t - lag(t) OVER w, sum(cents) OVER w FROM side0 WINDOW w AS (PARTITION BY k ORDER BY t)", 8, []shape{payments}},
	{"rank", "SELECT *, row_number() OVER (PARTITION BY k ORDER BY t DESC) FROM side0", 8, []shape{payments}},
	{"few-keys", "SELECT *, row_number() OVER (PARTITION BY k ORDER BY t DESC) FROM side0", 8, []shape{regions}},
	{"join", "SELECT k, customer, t, label FROM side0 JOIN side1 USING (k)", 8, []shape{bookings, scans}},
	{"join-no-key", "SELECT customer, t, label FROM side0 JOIN side1 USING (k)", 8, []shape{bookings, scans}},
	{"many-to-many", "SELECT coalesce(side0.k, side1.k), t, f FROM side0 FULL JOIN side1 ON side0.k = side1.k", 8, []shape{visits, frames}},
	{"join-rollup", "SELECT k, customer, count(*), max(t), max(label) FROM side0 JOIN side1 USING (k) GROUP BY ALL", 10, []shape{bookings, scans}},
}

// A night has a group's pieces, and the task that packs its part against its slices, but for the inputs.
type night struct {
	pieces []string
	pack   Task
}

var halving = []int{0, 12, 18, 21, 23, 24}

func (j slicedJob) stage(r *rig) *piece.Stage {
	stage, views := &piece.Stage{Reduce: j.reduce}, []string{}
	for i, s := range j.sides {
		alone, _ := s.stage(r, 0, 1)
		stage.Sides, views = append(stage.Sides, alone.Sides[0]), append(views, fmt.Sprintf("side%d AS (%s)", i, noRows(alone.Columns)))
	}
	stage.Columns = r.columns("WITH " + strings.Join(views, ", ") + j.reduce)
	return stage
}

// night makes slices between the edges, but for the last stretch, which three sites send. The middle one reads the slices too.
func (j slicedJob) night(r *rig, rows int, edges []int, keys piece.Range) night {
	check(r, r.db.Exec(fmt.Sprintf("CREATE OR REPLACE MACRO total() AS %d", rows)))
	stage := j.stage(r)
	n := night{pack: Task{Op: Pack, Stage: stage, Slices: make([][]string, len(j.sides)), Keys: keys}}
	var mapped [3][]string
	for i, s := range j.sides {
		slice, _ := s.stage(r, 0, 1)
		slice.Reduce += " ORDER BY " + s.key
		split := func(e int, where string) []string {
			whole := edges[len(edges)-1]
			return []string{r.split(fmt.Sprintf("SELECT %s FROM range(%d, %d) r(i) WHERE %s", s.table, rows*edges[e]/whole, rows*edges[e+1]/whole, where))}
		}
		for e := range len(edges) - 2 {
			n.pack.Slices[i] = append(n.pack.Slices[i], paths(r.through(slice, true, split(e, "true")...))...)
		}
		read := &piece.Stage{Sides: slices.Clone(stage.Sides)}
		read.Sides[i].Scan, read.Sides[i].Map = &piece.Scan{Columns: slice.Columns}, "FROM input"
		for _, part := range slices.Backward(n.pack.Slices[i]) { // so floats are added in another order than the base's
			mapped[1] = append(mapped[1], paths(r.run(Task{Op: Map, Stage: read, Side: i, Inputs: []string{part}}))...)
		}
		for site := range mapped {
			last := split(len(edges)-2, fmt.Sprint("pick(i, 99, 3) = ", site))
			mapped[site] = append(mapped[site], paths(r.run(Task{Op: Map, Stage: stage, Side: i, Inputs: last}))...)
		}
	}
	for _, files := range mapped {
		n.pieces = append(n.pieces, paths(r.run(Task{Op: Combine, Stage: stage, Inputs: files, Keys: keys}))...)
	}
	return n
}

func (n night) reduce(r *rig) Result {
	return r.run(Task{Op: Reduce, Stage: n.pack.Stage, Inputs: n.pieces, Publish: true})
}

// copy packs a part at one site, and unpacks it at another.
func (n night) copy(from, to *rig, part Result) (packed, unpacked Result) {
	from.Helper()
	task := n.pack
	task.Inputs = append(paths(part), n.pack.Inputs...)
	packed = from.run(task)
	task.Op, task.Inputs = Unpack, append(paths(packed), n.pack.Inputs...)
	if unpacked = to.run(task); !bytes.Equal(to.read(paths(unpacked)[0]), from.read(paths(part)[0])) {
		from.Fatal("the rebuilt part has other bytes")
	}
	return packed, unpacked
}

// percent is a packed part's share of what it takes when it is packed alone.
func (n night) percent(r *rig, part, packed Result) float64 {
	_, alone := totals(r.run(Task{Op: Pack, Stage: n.pack.Stage, Inputs: paths(part)}))
	_, size := totals(packed)
	return 100 * size / alone
}

func TestACopyToASiteWithTheSlicesHasLittleButWhatIsNew(t *testing.T) {
	tier.Slow(t)
	for _, j := range slicedJobs {
		t.Run(j.name, func(t *testing.T) {
			r := newBench(t)
			n := j.night(r, 48000, halving, piece.Range{})
			part := n.reduce(r)
			packed, _ := n.copy(r, r, part)
			if got := n.percent(r, part, packed); got > j.most {
				t.Errorf("the copy takes %.1f%% of the part, over %v%%", got, j.most)
			}
		})
	}
}

func TestAGroupIsPackedAgainstItsOwnKeysOfWiderSlices(t *testing.T) {
	r := newBench(t)
	whole := slicedJobs[0].night(r, 9600, halving, piece.Range{})
	sample := r.run(Task{Op: Map, Stage: whole.pack.Stage, Inputs: []string{r.split("SELECT " + sensors.table + " FROM range(9600) r(i)")}}).Sample
	n := slicedJobs[0].night(r, 9600, halving, boundsOf(sample, len(sample)/3+1).Range(1))
	part := n.reduce(r)
	slicesOnly, _ := n.copy(r, r, part)
	n.pack.Inputs = []string{n.pieces[0], n.pieces[2]}
	withPieces, _ := n.copy(r, r, part)
	if a, b := n.percent(r, part, slicesOnly), n.percent(r, part, withPieces); a > 9 || b > 0.7*a {
		t.Errorf("the copy takes %.1f%% of the part, and %.1f%% if the receiver has two thirds of the new rows too", a, b)
	}
}

func TestBoundsOnSlicesKeepEveryRowOfTheRange(t *testing.T) {
	r, skipping := newRig(t, Config{}), 0
	e := r.engine()
	check(t, r.db.Exec(storedHugeint+"CREATE TABLE awkward AS SELECT * EXCLUDE (empty_struct) FROM ("+awkward+")"))
	for _, column := range []string{"varchar", "int", "ubigint", "tinyint", "date", "timestamp_tz", "dec_9_4", "bool", "small_enum", "hugeint", "double"} {
		for _, reversed := range []bool{false, true} {
			columns := r.columns(fmt.Sprintf(`SELECT "%s" AS x FROM awkward`, column))
			side := &piece.Side{Columns: columns, Key: []piece.KeyTerm{{Expr: "x", Descending: reversed, NullsFirst: reversed}}}
			part := r.split(fmt.Sprintf(`SELECT "%s"::%s FROM awkward`, column, storedAs(columns, "VARCHAR")[0].Type))
			f, err := e.formOf(side)
			check(t, err)
			read := func(within piece.Range) (keys []string) {
				query, err := e.sliceRows([]string{part}, side, f, within)
				check(t, err)
				check(t, (&scope{engine: e}).streamKeyed(side, f, query, func(b *lane.Block) error {
					for row := range b.Rows {
						keys = append(keys, string(keysOf(b).At(row)))
					}
					return nil
				}))
				return slices.Compact(slices.Sorted(slices.Values(keys)))
			}
			all := read(piece.Range{})
			for i := 1; i < len(all); i++ {
				got := read(piece.Range{From: piece.Key(all[i-1]), Before: piece.Key(all[i])})
				if !slices.Contains(got, all[i-1]) {
					t.Errorf("%s: the range from %x lacks that key", column, all[i-1])
				} else if len(got) < len(all) {
					skipping++
				}
			}
		}
	}
	if skipping < 40 {
		t.Errorf("only %d ranges skipped any row", skipping)
	}
}

// The base is far larger than the small slot holds, so there it lies in files, and DuckDB would spill it.
func TestSlotsOfAnySizeMakeTheSameBase(t *testing.T) {
	tier.Slow(t)
	large, small := newBench(t), newRig(t, Config{Memory: 128 << 20})
	j := slicedJobs[len(slicedJobs)-1]
	n := j.night(large, 500_000, []int{0, 12, 23, 24}, piece.Range{})
	part := n.reduce(large)
	packed, _ := n.copy(large, small, part)
	if got := n.percent(large, part, packed); got > j.most {
		t.Errorf("the copy takes %.1f%% of the part", got)
	}
}

func TestUnpackingAgainstOtherSlicesDoesNotGiveThePart(t *testing.T) {
	r := newBench(t)
	n := slicedJobs[0].night(r, 2400, halving, piece.Range{})
	part := n.reduce(r)
	packed, _ := n.copy(r, r, part)
	for _, other := range [][][]string{nil, {n.pack.Slices[0][1:]}, {slices.Repeat(n.pack.Slices[0], 2)}, {{r.split("SELECT 'x'")}}} {
		got, err := r.try(Task{Op: Unpack, Stage: n.pack.Stage, Inputs: paths(packed), Slices: other})
		if ClassOf(err) == Crash || err == nil && bytes.Equal(r.read(paths(got)[0]), r.read(paths(part)[0])) {
			t.Errorf("against %d other sides of slices: %v", len(other), err)
		}
	}
}

// peak is the most memory that the rig's one child has had, in MB, with the pages of mapped files.
func (r *rig) peak() float64 {
	_, peak, _ := strings.Cut(string(r.read(fmt.Sprintf("/proc/%d/status", r.pool.idle[0].cmd.Process.Pid))), "VmHWM:")
	return float64(number(strings.Fields(peak)[0])) / 1024
}

// BenchmarkTwin packs one group against slices: of a day, of a day so large that a rollup fills a group, and of 30 days.
// The receiver has the least memory that the lab gives a slot.
func BenchmarkTwin(b *testing.B) {
	var month []int
	for day := range 31 {
		month = append(month, day)
	}
	for _, size := range []struct {
		name  string
		rows  int
		edges []int
	}{{"small", 48e3, halving}, {"day", 1e6, halving}, {"full", 8e6, halving}, {"month", 1e6, month}} {
		for _, j := range slicedJobs {
			b.Run(size.name+"/"+j.name, func(b *testing.B) {
				r, twin := newBench(b), newRig(b, Config{Memory: 256 << 20})
				n := j.night(r, size.rows, size.edges, piece.Range{})
				for b.Loop() {
					part := n.reduce(r)
					packed, unpacked := n.copy(r, twin, part)
					_, bytes := totals(packed)
					percent := n.percent(r, part, packed)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(percent, "%")
					b.ReportMetric(bytes/percent/1e4, "alone-MB")
					b.ReportMetric(twin.peak(), "peak-MB")
					for name, result := range map[string]Result{"reduce-ms": part, "pack-ms": packed, "unpack-ms": unpacked} {
						b.ReportMetric(float64(result.CPU.Milliseconds()), name)
					}
				}
			})
		}
	}
}
