package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
)

// A loaded table is what some loads have made, one after another.
type loaded struct {
	drift.Schema
	splits []string
	stats  [][]piece.Stats // of each split
}

// loadInto gives the table after a load of one folder, or the load's refusal.
func (b bench) loadInto(t *testing.T, table loaded, folder string, types map[string]string) (loaded, error) {
	chosen, splits, err := b.splitsOf(t, folder, Target{Table: "t", Has: table.Columns, Widenings: table.Widenings, Types: types})
	if err != nil {
		return table, err
	}
	var allowed []drift.Widenings
	for _, split := range splits {
		table.splits, allowed = append(slices.Clip(table.splits), split.Path), append(allowed, split.Widenings)
		table.stats = append(slices.Clip(table.stats), split.Stats)
	}
	table.Schema, err = tabledb.AgreeByValues(table.Schema, drift.Schema{Columns: chosen.Columns, Widenings: chosen.Widenings(allowed)})
	must(t, err)
	return table, nil
}

// inEveryOrder loads each file by itself. It gives the different types and rows that come of the orders which are not refused,
// and the last refusal.
func (b bench) inEveryOrder(t *testing.T, files []string) (outcomes []string, refusal error) {
	var folders []string
	for file := range slices.Chunk(files, 2) {
		folders = append(folders, b.write(t, file...))
	}
	var extend func(table loaded, order []int)
	extend = func(table loaded, order []int) {
		if len(order) == len(folders) {
			rows, err := b.db.Texts("SELECT coalesce(COLUMNS(*)::VARCHAR, '∅') FROM (" + rowsOf(table.splits, table.Columns) + ") ORDER BY ALL")
			must(t, err)
			outcomes = append(outcomes, fmt.Sprint(listed(table.Columns, true), " ", rows))
		}
		for i, folder := range folders {
			if slices.Contains(order, i) {
				continue
			}
			grown, err := b.loadInto(t, table, folder, nil)
			if err != nil {
				if refusal = err; kernel.ClassOf(err) != kernel.Input {
					t.Errorf("after %v, load %d failed and was not refused: %v", order, i, err)
				}
				continue
			}
			extend(grown, append(slices.Clone(order), i))
		}
	}
	extend(loaded{}, nil)
	slices.Sort(outcomes)
	return slices.Compact(outcomes), refusal
}

func inJSON(values ...string) (files []string) {
	for _, value := range values {
		files = append(files, "a.jsonl", `{"x":`+value+"}\n")
	}
	return files
}

func inCSV(values ...string) (files []string) {
	for _, value := range values {
		files = append(files, "a.csv", "n,x\n1,"+value+"\n")
	}
	return files
}

func inParquet(values ...string) (files []string) {
	for _, value := range values {
		files = append(files, "a.parquet", "SELECT 1::BIGINT AS n, "+value+" AS x")
	}
	return files
}

func inFolders(names ...string) (files []string) {
	for _, name := range names {
		files = append(files, name+"/a.csv", "n\n1\n")
	}
	return files
}

const uuid = "550e8400-e29b-41d4-a716-446655440000"

// withKeys is an object with the keys from one number up to another.
func withKeys(from, to int) string {
	var members []string
	for i := from; i < to; i++ {
		members = append(members, fmt.Sprintf(`"k%d":%[1]d`, i))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestAnObjectWhoseKeysAddUpOverLoadsHasOneType(t *testing.T) {
	t.Parallel()
	outcomes, refusal := newBench(t).inEveryOrder(t, inJSON(withKeys(0, 101), withKeys(101, 202), withKeys(0, 202)))
	if len(outcomes) != 1 || !strings.HasPrefix(outcomes[0], "x MAP(VARCHAR, BIGINT) ") || refusal == nil {
		t.Errorf("got %.60q and %.200v", outcomes, refusal)
	}
}

func TestEveryOrderOfLoadsGivesTheSameTypesAndRows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const null, zoned = "__HIVE_DEFAULT_PARTITION__", "x TIMESTAMP WITH TIME ZONE"
	b := newBench(t)
	for name, c := range map[string]struct {
		files []string
		want  string // the start of the one outcome, or a part of the refusal that ends every order
	}{
		"an empty object":  {inJSON(`{}`, `null`, `{"ms":9}`), "x STRUCT(ms BIGINT) [[{'ms': 9}] [{'ms': NULL}] [∅]]"},
		"an inner one":     {inJSON(`{"t":{}}`, `{"t":{"u":{}}}`, `{"t":{"u":{"ms":9}}}`), "x STRUCT(t STRUCT(u STRUCT(ms BIGINT))) [[{'t': {'u': NULL}}] "},
		"one in a list":    {inJSON(`[]`, `[{}]`, `[{"ms":9}]`), "x STRUCT(ms BIGINT)[] [[[]] [[{'ms': 9}]] [[{'ms': NULL}]]]"},
		"one before a map": {inJSON(`{}`, withKeys(0, 201)), "x MAP(VARCHAR, BIGINT) [[{k0=0, k1=1"},
		"one and Parquet":  {append(inJSON(`{}`), "a.parquet", "SELECT {ms: 9} AS x"), "x STRUCT(ms INTEGER) [[{'ms': 9}] [{'ms': NULL}]]"},
		"only empty ones":  {inJSON(`{}`, `null`), `x MAP("NULL", "NULL") [[{}] [∅]]`},
		"a NULL partition": {inFolders("dock="+null, "dock=9", "dock=10"), "n BIGINT, dock BIGINT [[1 10] [1 9] [1 ∅]]"},
		"a NULL day":       {inFolders("dock=1/day="+null, "dock="+null+"/day=2027-01-04"), "n BIGINT, day DATE, dock BIGINT [[1 2027-01-04 ∅] [1 ∅ 1]]"},
		"a padded hour":    {inFolders("hour=07", "hour=10"), "n BIGINT, hour BIGINT [[1 10] [1 7]]"},
		"nanoseconds": {inJSON(`"2027-01-04T10:00:00.123456Z"`, `"2027-01-04T23:59:59.9999996Z"`),
			zoned + " [[2027-01-04 10:00:00.123456+00] [2027-01-04 23:59:59.999999+00]]"},
		"three ways to say UTC": {slices.Concat(inCSV("2027-01-04 23:30:00 UTC"), noted(t, "int96"), []string{"a.parquet", "SELECT 1 AS n, TIMESTAMPTZ '2027-01-04 23:30:00Z' AS x"}),
			"n BIGINT, " + zoned + " [[1 2027-01-04 23:30:00+00] [1 2027-01-04 23:30:00+00] [1 2027-01-04 23:30:00+00]]"},
		"a clock time and an instant": {slices.Concat(noted(t, "int96"), noted(t, "int96-clock")), `cast it with --type 'x=TIMESTAMP`},
	} {
		t.Run(name, func(t *testing.T) {
			outcomes, refusal := b.inEveryOrder(t, c.files)
			accepted := refusal == nil && len(outcomes) == 1 && strings.HasPrefix(outcomes[0], c.want)
			if refused := len(outcomes) == 0 && strings.Contains(fmt.Sprint(refusal), c.want); !accepted && !refused {
				t.Errorf("got %.300q and %v\nwant %s", outcomes, refusal, c.want)
			}
		})
	}
}

// Here one order may be refused and the other not, since a column that has values cannot become text.
func TestNoTwoOrdersOfLoadsGiveDifferentAnswers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, files := range map[string][]string{
		"JSON scalars":           inJSON(`1`, `1.5`, `"12"`, `true`, `"true"`),
		"JSON objects":           inJSON(`{}`, `"a"`, `{"a":1}`, `{"a":"1"}`),
		"JSON lists":             inJSON(`[1]`, `[1.0]`, `[1,"a"]`, `["a"]`),
		"UUIDs":                  inJSON(`"`+uuid+`"`, `"`+strings.ToUpper(uuid)+`"`),
		"UUIDs in all formats":   slices.Concat(jsonFile(`{"n":1,"x":"`+uuid+`"}`), inCSV(uuid), inParquet("'"+uuid+"'::UUID"), inFolders("x="+uuid)),
		"keys in two cases":      inJSON(`{"a":1}`, `{"a":1}}`+"\n"+`{"x":{"A":2}`),
		"folders and columns":    slices.Concat(inFolders("x=1", "x=1.5", "x=true"), inCSV("1.5", "true")),
		"escaped folders":        slices.Concat(inFolders("x=2027-01-04 05:00:00", "x=2027-01-04 06%3A00%3A00", "x=2027-01-04T07:00:00Z"), inCSV("2027-01-04 05:00:00Z")),
		"CSV scalars":            inCSV(` `, `1`, `007`, `true`, `T`),
		"times":                  inCSV(`2027-01-04`, `2027-01-04 00:00:00`, `2027-01-04 00:00:00Z`, `2027-01-04 00:00:00.123456789`, `infinity`),
		"lists in three formats": slices.Concat(inCSV(`[1]`), inParquet("[1]", "'[1]'"), []string{"a.jsonl", `{"n":1,"x":[1]}`}),
		"numbers in two formats": slices.Concat(inCSV(`1`, `1.5`), inParquet("1", "1.5", "1.5::FLOAT", "1.5::DOUBLE", "'1'")),
		"times in two formats": slices.Concat(inCSV(`2027-01-04`, `2027-01-04 00:00:00Z`),
			inParquet("TIMESTAMP '2027-01-04'", "TIMESTAMPTZ '2027-01-04'"), noted(t, "nanoseconds"), noted(t, "int96")),
		"folders": inFolders("hour=07", "hour=10", "hour=a"),
	} {
		t.Run(name, func(t *testing.T) {
			b, accepted := newBench(t), 0
			for i := 0; i < len(files); i += 2 {
				for j := 0; j < i; j += 2 {
					pair := slices.Concat(files[j:j+2], files[i:i+2])
					outcomes, _ := b.inEveryOrder(t, pair)
					if accepted += len(outcomes); len(outcomes) > 1 {
						t.Errorf("%.80q give %s", pair, strings.Join(outcomes, " or "))
					}
				}
			}
			if accepted == 0 {
				t.Error("every order of every pair was refused")
			}
		})
	}
}
