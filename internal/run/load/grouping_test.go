package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
)

// A written value is one way to put a meaning into a file: a field of CSV, a value of JSON, or SQL for Parquet.
type written struct{ format, text, means string }

// writings has values that may meet in one column, by a type that holds each of them exactly.
var writings = map[string][]written{
	"DECIMAL(38,18)": {
		{"csv", "7", "7"}, {"csv", "0.1", "0.1"}, {"csv", "9007199254740993", "9007199254740993"}, {"jsonl", "7", "7"}, {"jsonl", "0.1", "0.1"},
		{"parquet", "-7::TINYINT", "-7"}, {"parquet", "200::UTINYINT", "200"}, {"parquet", "16777217::INTEGER", "16777217"},
		{"parquet", "4000000000::UINTEGER", "4000000000"}, {"parquet", "9007199254740993::BIGINT", "9007199254740993"}, {"parquet", "7::UBIGINT", "7"},
		{"parquet", "1.5::FLOAT", "1.5"}, {"parquet", "0.1::DOUBLE", "0.1"}, {"parquet", "913.01::DECIMAL(5,2)", "913.01"},
		{"parquet", "0.123456789012345678::DECIMAL(38,18)", "0.123456789012345678"}, {"parquet", "7::DECIMAL(38,0)", "7"},
	},
	"TIMESTAMP": { // to the microsecond, since text loses its nanoseconds among instants
		{"csv", "2027-01-04", "2027-01-04"}, {"csv", "2027-01-04T03:04:05", "2027-01-04 03:04:05"}, {"csv", "2027-01-04T03:04:05Z", "2027-01-04 03:04:05"},
		{"jsonl", `"2027-01-04"`, "2027-01-04"}, {"jsonl", `"2027-01-04T03:04:05.123456001"`, "2027-01-04 03:04:05.123456001"},
		{"parquet", "DATE '2027-01-04'", "2027-01-04"}, {"parquet", "TIMESTAMP '2027-01-04 03:04:05.123456'", "2027-01-04 03:04:05.123456"},
		{"parquet", "TIMESTAMP_NS '2027-01-04 03:04:05.123456001'", "2027-01-04 03:04:05.123456001"},
		{"parquet", "TIMESTAMPTZ '2027-01-04 03:04:05Z'", "2027-01-04 03:04:05"},
	},
	"VARCHAR": { // of JSON only strings, since several JSON types in one load make a JSON column
		{"csv", "007", "007"}, {"csv", "7", "7"}, {"csv", "true", "true"}, {"jsonl", `"a"`, "a"}, {"jsonl", `"` + uuid + `"`, uuid},
		{"parquet", "'1'", "1"}, {"parquet", "true", "true"}, {"parquet", "1", "1"}, {"parquet", "DATE '2027-01-04'", "2027-01-04"}, {"parquet", "'" + uuid + "'::UUID", uuid},
	},
}

// A nesting puts a value into the column x, and takes it out again.
type nesting struct{ inSQL, inJSON, out string }

var nestings = []nesting{{"%s", "%s", "x"}, {"%s", "%s", "x"}, {"{v: %s}", `{"v":%s}`, "x.v"}, {"[%s]", "[%s]", "x[1]"}}

// file gives the name and content of a file whose one row has the number n.
func (w written) file(n int, in nesting) []string {
	return []string{fmt.Sprint(n, ".", w.format), map[string]string{
		"csv":     fmt.Sprintf("n,x\n%d,%s\n", n, w.text),
		"jsonl":   fmt.Sprintf(`{"n":%d,"x":`+in.inJSON+"}\n", n, w.text),
		"parquet": fmt.Sprintf("SELECT %d::BIGINT AS n, "+in.inSQL+" AS x", n, w.text),
	}[w.format]}
}

// loadInTurn makes one load of each list of files, and reports whether none was refused.
func (b bench) loadInTurn(t *testing.T, loads ...[]string) (table loaded, ok bool) {
	for _, files := range loads {
		grown, err := b.loadInto(t, table, b.write(t, files...), nil)
		if err != nil {
			if kernel.ClassOf(err) != kernel.Input {
				t.Errorf("%q failed, and was not refused: %v", loads, err)
			}
			return table, false
		}
		for _, stats := range table.stats { // as the commit does
			if tabledb.CheckWidening(tabledb.Drifted(table.Schema, grown.Columns), grown.Columns, stats) != nil {
				return table, false
			}
		}
		table = grown
	}
	return table, true
}

// The model is that a table holds what its files mean, in types that do not depend on how the files came, and that a file
// without rows counts for nothing.
func TestTheSameFilesGiveTheSameTableInOneLoadOrSeveral(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const seeds = 40
	b, compared := newBench(t), 0
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 6))
		exact, in := slices.Sorted(maps.Keys(writings))[r.IntN(4)%3], nestings[r.IntN(len(nestings))]
		all := slices.DeleteFunc(slices.Clone(writings[exact]), func(w written) bool { return w.format == "csv" && in.out != "x" })
		v, w := all[r.IntN(len(all))], all[r.IntN(len(all))]
		first, second := v.file(0, in), w.file(1, in)
		empty := []string{"empty.parquet", "SELECT 1.5::DOUBLE AS n, " + []string{"1.5::DOUBLE", "'a'", "[true]", "'a'::BLOB"}[r.IntN(4)] + " AS x LIMIT 0"}
		outcomes := map[string]bool{}
		for i, loads := range [][][]string{{first, second}, {second, first}, {slices.Concat(first, second)}} {
			table, ok := b.loadInTurn(t, loads...)
			if i == int(seed%3) {
				with := slices.Insert(slices.Clone(loads), r.IntN(len(loads)+1), empty)
				if len(loads) == 1 {
					with = [][]string{slices.Concat(with...)}
				}
				if again, stillOK := b.loadInTurn(t, with...); stillOK != ok || ok && !slices.Equal(again.Columns, table.Columns) {
					t.Errorf("seed %d: the file without rows among %q gives %v (%v) for %v (%v)", seed, with, again.Columns, stillOK, table.Columns, ok)
				}
			}
			if !ok {
				continue
			}
			rows, err := b.db.Texts(fmt.Sprintf("SELECT x::VARCHAR, coalesce(TRY_CAST((%s)::VARCHAR AS %s) = (%s)[n + 1]::%[2]s, false) FROM (%[4]s) ORDER BY n",
				in.out, exact, sqltext.List([]string{v.means, w.means}), rowsOf(table.splits, table.Columns)))
			outcome := fmt.Sprint(listed(table.Columns, true), rows)
			if outcomes[outcome] = true; err != nil || len(rows) != 2 || rows[0][1] != "true" || rows[1][1] != "true" {
				t.Errorf("seed %d: %q gave other values: %s, %v", seed, loads, outcome, err)
			}
			compared++
		}
		if len(outcomes) > 1 {
			t.Errorf("seed %d: %q and %q give %s", seed, first[1], second[1], strings.Join(slices.Sorted(maps.Keys(outcomes)), " or "))
		}
	}
	if compared < seeds {
		t.Errorf("only %d of %d tables were accepted", compared, 3*seeds)
	}
}

func TestOneLoadUnitesTypesWithoutChangingAValue(t *testing.T) {
	t.Parallel()
	pair := func(a, b string) []string {
		return []string{"a.parquet", "SELECT " + a + " AS x", "b.parquet", "SELECT " + b + " AS x"}
	}
	const empty = "SELECT 1.5::DOUBLE AS x, 1.5::DOUBLE AS y LIMIT 0"
	newBench(t).check(t, map[string]reading{
		"a nested float":     {files: pair("{v: [1.5::FLOAT]}", "{v: [913.01]}"), want: "x STRUCT(v DOUBLE[]) / {'v': [1.5]} / {'v': [913.01]}"},
		"no rows":            {files: []string{"a.parquet", empty}, has: "x BIGINT; y DATE[]", want: "x BIGINT, y DATE[]"},
		"a boolean":          {files: pair("[true]", "[2]"), want: `a.parquet: column "x" has BOOLEAN, which the other files would turn into INTEGER`},
		"an instant":         {files: pair("TIMESTAMPTZ '2027-01-04'", "TIMESTAMP_NS '2027-01-04'"), want: `a.parquet: column "x" has TIMESTAMP WITH TIME ZONE, which`},
		"a decimal and text": {files: append(inParquet("913.01"), inCSV("0.1")...), want: `a.parquet: column "x" has DECIMAL(5,2), which`},
	})
}
