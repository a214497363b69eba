package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

func TestATypeWidensInEveryOrderWhereNoStoredValueChanges(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	b := newBench(t)
	for want, files := range map[string][]string{
		"x STRUCT(ms DOUBLE) [[{'ms': 12.0}] [{'ms': 12.5}] [{'ms': NULL}]]": inJSON(`{"ms":12}`, `{"ms":12.5}`, `{}`),
		"x DOUBLE[][] [[[[0.0, -9007199254740991.0]]] [[[53.5]]]]":           inJSON(`[[0,-9007199254740991]]`, `[[53.5]]`),
		"x STRUCT(id BIGINT, ms DOUBLE) [[{'id': 1, 'ms': 0.5}] [{'id': 9007199254740993, 'ms': 1.0}]]": inJSON(
			`{"id":9007199254740993,"ms":1}`, `{"id":1,"ms":0.5}`),
		"n BIGINT, x MAP(VARCHAR, DOUBLE) [[1 {k=0.5}] [1 {k=1.0}]]": inParquet("MAP {'k': 1}", "MAP {'k': 0.5::FLOAT}"),
		"n BIGINT, x VARCHAR [[1 a] [1 b] [1 ∅]]":                    slices.Concat(inParquet("NULL::DOUBLE", "'a'"), inCSV("b")),
		"n BIGINT, x DATE [[1 2027-01-04] [1 ∅] [1 ∅]]":              inParquet("NULL::DOUBLE", "NULL::VARCHAR", "DATE '2027-01-04'"),
		"n BIGINT, x STRUCT(a INTEGER) [[1 {'a': 1}] [1 ∅]]":         inParquet("NULL::DOUBLE", "{a: 1}"),
		"n BIGINT, x VARCHAR[] [[1 [a]] [1 ∅]]":                      inParquet("NULL::INTEGER", "['a']"),
	} {
		if outcomes, refusal := b.inEveryOrder(t, files); refusal != nil || !slices.Equal(outcomes, []string{want}) {
			t.Errorf("got %q and %v\nwant %s", outcomes, refusal, want)
		}
	}
}

func TestATypeStaysWhereAStoredValueWouldChange(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	b := newBench(t)
	for name, c := range map[string]struct {
		files []string
		named string // the first load's --type
		want  string // the type in the end, or a part of the last file's refusal
	}{
		"a large integer":     {files: inJSON(`[{"id":-9007199254740993}]`, `[{"id":1}]`, `[{"id":0.5}]`), want: "DECIMAL(38,19)"},
		"one that came later": {files: inParquet("MAP {1: 1}", "MAP {1: 9007199254740993}", "MAP {1: 0.5::DOUBLE}"), want: "cast it with"},
		"a date":              {files: inCSV("1815-06-18", "", "N/A"), want: "does not fit DATE"},
		"a nested date":       {files: inJSON(`{"v":"2027-01-04"}`, `{"v":"beta"}`), want: "does not fit DATE"},
		"Parquet's text":      {files: append(inCSV("2027-01-04"), inParquet("'N/A'")...), want: "cast it with"},
		"a UUID":              {files: inJSON(`"`+uuid+`"`, `"batch-7"`), want: "does not fit UUID"},
		"a short date":        {files: inCSV("2027-01-04", "2027-1-4", "beta"), want: "does not fit DATE"},
		"slashes":             {files: inJSON(`["2027/01/04"]`, `["beta"]`), want: "does not fit DATE"},
		"a padded date":       {files: inCSV(" 2027-01-04", "beta"), want: "does not fit DATE"},
		"a space for NULL":    {files: inCSV("2027-01-04", " ", "beta"), want: "does not fit DATE"},
		"a time":              {files: inCSV("2027-01-04", "2027-01-04T03:00:00", "beta"), want: "does not fit TIMESTAMP"},
		"Parquet's date":      {files: append(inParquet("DATE '2027-01-04'"), inCSV("beta")...), want: "does not fit DATE"},
		"a named type":        {files: inCSV("2027-01-04", "beta"), named: "DATE", want: "does not fit DATE"},
		"a value after NULLs": {files: inParquet("NULL::DOUBLE", "0.5::DOUBLE", "NULL::DOUBLE", "'a'"), want: "cast it with"},
		"text without values": {files: append(inCSV("2027-01-04"), inParquet("NULL::VARCHAR")...), want: "DATE"},
		"text that is parsed": {files: append(inParquet("NULL::INTERVAL"), inCSV("1 day")...), want: "INTERVAL"},
	} {
		var table loaded
		var err error
		for file := range slices.Chunk(c.files, 2) {
			must(t, err)
			types := map[string]string{}
			if c.named != "" && table.splits == nil {
				types["x"] = c.named
			}
			table, err = b.loadInto(t, table, b.write(t, file...), types)
		}
		if !strings.Contains(fmt.Sprint(err), c.want) && !strings.HasSuffix(listed(table.Columns, true), "x "+c.want) ||
			(err == nil) == strings.ContainsAny(c.want, " (") {
			t.Errorf("%s: got %v and %v, want %s", name, table.Columns, err, c.want)
		}
	}
}
