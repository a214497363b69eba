package kernel

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// A rig runs tasks, beside a plain DuckDB to compare them with.
type rig struct {
	testing.TB
	pool *Pool
	db   *duck.DB
	dir  string
}

func newRig(t testing.TB, config Config) *rig {
	db, err := duck.Open("SET TimeZone = 'UTC'")
	check(t, err)
	t.Cleanup(db.Close)
	return &rig{t, newPool(t, config), db, t.TempDir()}
}

func (r *rig) folder() string {
	dir, err := os.MkdirTemp(r.dir, "")
	check(r, err)
	return dir
}

func (r *rig) rows(format string, args ...any) [][]string {
	r.Helper()
	rows, err := r.db.Texts(fmt.Sprintf(format, args...))
	check(r, err)
	return rows
}

func (r *rig) columns(query string) []piece.Column {
	r.Helper()
	columns, err := described(r.db.Texts("DESCRIBE " + query))
	check(r, err)
	return columns
}

func (r *rig) split(query string) string {
	r.Helper()
	path := filepath.Join(r.folder(), "split")
	check(r, r.db.Exec(fmt.Sprintf("COPY (%s) TO '%s' (FORMAT parquet, COMPRESSION zstd)", query, path)))
	return path
}

func (r *rig) try(task Task) (Result, error) {
	task.Dir = r.folder()
	if _, isTest := r.TB.(*testing.T); !isTest {
		return r.pool.Run(r.Context(), task)
	}
	// No task of any test may have its reads taken for garbled.
	reads := readsum.NewLog(task.Inputs...)
	result, err := r.pool.Run(readsum.With(r.Context(), reads), task)
	for path := range reads.Reads() {
		data := r.read(path)
		got := reads.Check(path, int64(len(data)))
		_, _ = got.WriteAt(data, 0)
		check(r, got.Err())
	}
	return result, err
}

func (r *rig) run(task Task) Result {
	r.Helper()
	result, err := r.try(task)
	check(r, err)
	if _, isTest := r.TB.(*testing.T); isTest {
		for _, out := range result.Outputs {
			equal(r, out.Checksum, xxh3.Hash(r.read(out.Path)))
		}
	}
	return result
}

func (r *rig) read(path string) []byte {
	data, err := os.ReadFile(path)
	check(r, err)
	return data
}

func paths(results ...Result) (all []string) {
	for _, result := range results {
		for _, out := range result.Outputs {
			all = append(all, out.Path)
		}
	}
	return all
}

// literal is a stage whose one side maps to the query's rows, and passes them on.
func (r *rig) literal(query string, key ...piece.KeyTerm) *piece.Stage {
	r.Helper()
	columns := r.columns(query)
	side := piece.Side{Scan: &piece.Scan{Columns: []piece.Column{{Name: "x", Type: "INT"}}}, Map: query, Columns: columns, Key: key}
	return &piece.Stage{Sides: []piece.Side{side}, Reduce: "FROM side0", Columns: columns}
}

// through runs a stage's three steps on one group.
func (r *rig) through(stage *piece.Stage, publish bool, inputs ...string) Result {
	r.Helper()
	result := r.run(Task{Op: Map, Stage: stage, Inputs: inputs})
	for _, op := range []Op{Combine, Reduce} {
		result = r.run(Task{Op: op, Stage: stage, Inputs: paths(result), Publish: publish})
	}
	return result
}

func (r *rig) rollup(table string) *piece.Stage {
	const sums = "SELECT k, sum(n)::BIGINT AS n, sum(total) AS total, max(tag) AS tag FROM "
	side := piece.Side{
		Scan:    &piece.Scan{Columns: r.columns(table)},
		Map:     "SELECT k, count(*) AS n, sum(v) AS total, max(tag) AS tag FROM input GROUP BY k",
		Combine: sums + "input GROUP BY k",
		Folds:   []piece.Fold{piece.GroupBy, piece.Sum, piece.Sum, piece.Max},
		Key:     []piece.KeyTerm{{Expr: "k"}},
	}
	side.Columns = r.columns("WITH input AS (" + table + ") " + side.Map)
	return &piece.Stage{Sides: []piece.Side{side}, Reduce: sums + "side0 GROUP BY k ORDER BY k", Columns: side.Columns}
}

func boundsOf(sample []piece.Mark, every int) (bounds piece.Bounds) {
	sample = slices.SortedFunc(slices.Values(sample), func(a, b piece.Mark) int { return bytes.Compare(a.Key, b.Key) })
	for i := every; i < len(sample); i += every {
		bounds = append(bounds, sample[i].Key)
	}
	return bounds
}

const readings = "SELECT nullif(hash(range) %% 90000, 7)::BIGINT AS k, range AS v, 'tag number ' || range %% 977 AS tag FROM range(%d, %d)"

func TestRollupEqualsOneRun(t *testing.T) {
	r := newRig(t, Config{})
	all := fmt.Sprintf(readings, 0, 300000)
	stage := r.rollup(all)
	a := r.run(Task{Op: Map, Stage: stage, Inputs: []string{r.split(fmt.Sprintf(readings, 0, 200000))}})
	b := r.run(Task{Op: Map, Stage: stage, Inputs: []string{r.split(fmt.Sprintf(readings, 200000, 300000))}})
	bounds := boundsOf(a.Sample, len(a.Sample)/3)
	pieces := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: paths(b), Bounds: bounds}))
	var parts []string
	for g := range len(bounds) + 1 {
		combined := r.run(Task{Op: Combine, Stage: stage, Inputs: paths(a), Keys: bounds.Range(g)})
		task := Task{Op: Reduce, Stage: stage, Inputs: append(paths(combined), pieces[g]), Publish: true}
		part := paths(r.run(task))[0]
		if !bytes.Equal(r.read(part), r.read(paths(r.run(task))[0])) {
			t.Errorf("group %d: a second run wrote other bytes", g)
		}
		parts = append(parts, part)
	}
	equal(t, r.rows("FROM read_parquet(%s)", sqltext.List(parts)),
		r.rows("SELECT k, count(*), sum(v), max(tag) FROM (%s) GROUP BY k ORDER BY k", all))
}

func TestEveryTypeSurvivesBetweenStages(t *testing.T) {
	r := newRig(t, Config{})
	const all = `SELECT t.*, NULL AS nothing, [NULL] AS nothings, '-0.0'::DOUBLE AS zero, '{"a": 1}'::JSON AS json,
		{a: t.int, b: t.varchar_array}::VARIANT AS variant, [t.interval, INTERVAL 2000 HOURS] AS intervals
		FROM test_all_types() t, range(700)`
	first := r.through(r.literal(all), false)
	columns := r.columns(all)
	asText := "SELECT COLUMNS(*)::VARCHAR FROM "
	second := &piece.Stage{Sides: []piece.Side{{Map: "FROM input", Columns: columns}}, Reduce: asText + "side0", Columns: r.columns(asText + "(" + all + ")")}
	part := paths(r.through(second, true, paths(first)...))[0]
	for _, c := range columns {
		count := "SELECT %s::VARCHAR, count(*) FROM (%s) GROUP BY ALL ORDER BY ALL"
		equal(t, r.rows(count, sqltext.Name(c.Name), "FROM '"+part+"'"), r.rows(count, sqltext.Name(c.Name), all))
	}
}

func TestPublishedTypesCastBack(t *testing.T) {
	r := newRig(t, Config{})
	for _, query := range []string{
		"SELECT * EXCLUDE (empty_struct) FROM test_all_types()",
		"SELECT 9007199254740993::HUGEINT AS a, {b: [a], \"INTERVAL\": INTERVAL '-1 microsecond'} AS s, NULL AS n, 'a' COLLATE nocase AS c",
	} {
		part := paths(r.through(r.literal(query), true))[0]
		for _, c := range r.columns(query) {
			name := sqltext.Name(c.Name)
			if got, want := r.rows("SELECT %s FROM '%s'", cast(name, c.Type), part), r.rows("SELECT %s FROM (%s)", name, query); !slices.EqualFunc(got, want, slices.Equal) {
				t.Errorf("%s: got %q, want %q", c.Name, got, want)
			}
		}
	}
}

func TestKeysGroupAndSortAsDuckDBDoes(t *testing.T) {
	r := newRig(t, Config{})
	const words = "unnest(['a', 'A', 'ä', 'Ä', 'b', 'z', 'Z', '', 'ab', 'a' || chr(776), 'a' || chr(0), NULL])"
	const spans = "unnest([INTERVAL 1 MONTH, INTERVAL 30 DAYS, INTERVAL 720 HOURS, INTERVAL 29 DAYS, INTERVAL '-1 hour', INTERVAL '1 month -2 days', NULL])"
	for _, c := range []struct{ values, term string }{
		{"unnest(['0.0', '-0.0', 'nan', '-nan', 'inf', '-inf', '1', NULL]::DOUBLE[])", "x"},
		{"unnest(['0.0', '-0.0', 'nan', '-1', NULL]::FLOAT[])", "[x]"},
		{"unnest([1, -1, 0, NULL])", "x"},
		{"unnest(['12:00:00+01', '11:00:00+00', '11:30:00+00', '01:00:00-12']::TIMETZ[])", "x"},
		{"unnest(['b', 'a', NULL]::ENUM('b', 'a')[])", "x"},
		{"unnest(['1', '01', '10', '001', '0']::BIT[])", "x"},
		{"unnest([[], [NULL], [1], [1, NULL], [1, 2], NULL])", "x"},
		{words, "x"},
		{spans, "x"}, {spans, "[{a: x}]"}, {spans, "MAP {1: x}"}, {spans, "row(x, true)"}, {spans, "array_value(x)"},
		{"unnest([1::VARIANT, 1.0::VARIANT, 0.5::VARIANT, 'a'::VARIANT, [1]::VARIANT, 10::VARIANT, 2::DOUBLE::VARIANT])", "x"},
		{spans, "x::UNION(a INTERVAL, b INT)"},
	} {
		for _, order := range []string{"ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"} {
			query := "SELECT " + c.values + " AS x"
			term := piece.KeyTerm{Expr: c.term, Descending: strings.HasPrefix(order, "DESC"), NullsFirst: strings.HasSuffix(order, "FIRST")}
			stage := r.literal(query, term)
			mapped := r.run(Task{Op: Map, Stage: stage})
			var got []string
			for _, piece := range paths(r.run(Task{Op: Combine, Stage: stage, Inputs: paths(mapped), Bounds: boundsOf(mapped.Sample, 1)})) {
				part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: []string{piece}, Publish: true}))[0]
				got = append(got, r.rows("SELECT list_sort(list(x::VARCHAR)) FROM '%s'", part)[0]...)
			}
			want := slices.Concat(r.rows("SELECT list_sort(list(decode(encode(x::VARCHAR)))) FROM (%s) GROUP BY %s ORDER BY %[2]s %s", query, c.term, order)...)
			if strings.Contains(c.term, "MAP") || strings.Contains(c.term, "UNION") {
				// Here DuckDB's own ORDER BY parts values that its GROUP BY holds equal.
				slices.Sort(got)
				slices.Sort(want)
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s of %s, %s:\ngot  %q\nwant %q", c.term, c.values, order, got, want)
			}
		}
	}
}

func TestSplitsMayBeNarrowerThanTheirTable(t *testing.T) {
	r := newRig(t, Config{})
	stage := r.literal("SELECT 1.5::DOUBLE AS a, 'x' AS b, {p: 1::BIGINT, q: 'x'} AS s, [1::BIGINT] AS l, MAP {'k': {p: 1::BIGINT}} AS m")
	stage.Sides[0].Scan.Columns, stage.Sides[0].Map = stage.Columns, "FROM input"
	part := r.through(stage, true, r.split("SELECT {p: 2} AS s, 1 AS A, [3] AS l"), r.split("SELECT 'y' AS b, 2.5::FLOAT AS a, {q: 'z', p: 4} AS s, MAP {'j': {p: 5}} AS m"))
	equal(t, r.rows("FROM '%s' ORDER BY a", paths(part)[0]),
		[][]string{{"1.0", "", "{'p': 2, 'q': NULL}", "[3]", ""}, {"2.5", "y", "{'p': 4, 'q': z}", "", "{j={'p': 5}}"}})
}
