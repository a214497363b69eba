package load

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

// oneField is a CSV file whose one column has one value.
func oneField(value string) []string {
	return csvFile("a\n\"" + strings.ReplaceAll(value, `"`, `""`) + "\"\n")
}

func TestANestedValueInACSVFieldIsKeptOrRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const list, city, refused = "a VARCHAR[]", "a STRUCT(city VARCHAR)", "a.csv: line 2: "
	newBench(t).check(t, map[string]reading{
		"JSON's letters":      {files: oneField(`{"city": "M\u00fcnchen"}`), has: city, want: city + " / {'city': München}"},
		"JSON's tabs":         {files: oneField(`["a\tb", null, "null"]`), has: list, want: list + " / [a\tb, NULL, 'null']"},
		"a map in JSON":       {files: oneField(`{"1": 2}`), has: "a MAP(BIGINT, BIGINT)", want: "a MAP(BIGINT, BIGINT) / {1=2}"},
		"Python's quotes":     {files: oneField(`["it's", 'a\\b']`), has: list, want: list + ` / ['it\'s', 'a\\b']`},
		"Python's tabs":       {files: oneField(`['a\tb']`), has: list, want: refused},
		"Python's NULL":       {files: oneField(`['a', None]`), has: list, want: refused},
		"NumPy's array":       {files: oneField(`['a' 'b']`), has: list, want: refused},
		"inches":              {files: oneField(`[5" pipe, 6" pipe]`), has: list, want: refused},
		"a key twice":         {files: oneField(`{"city": "a", "city": "b"}`), has: city, want: refused},
		"the same, not JSON":  {files: oneField(`{'city': a, 'CITY': b}`), has: city, want: refused},
		"a day first":         {files: oneField(`[04-01-27]`), has: "a DATE[]", want: refused},
		"a key rounded":       {files: oneField(`{1.5=2}`), has: "a MAP(BIGINT, BIGINT)", want: refused},
		"the same, JSON file": {files: jsonFile(`{"a":{"1.5":2}}`), has: "a MAP(BIGINT, BIGINT)", want: "a.jsonl: line 1: "},
	})
}

func TestNestedValuesThatDuckDBWritesToCSVLoadAgain(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t), t.TempDir()
	const rows = `SELECT ['a\b', 'it''s', '', ' a', 'null', NULL, 'a:b=c', 'a"b', '[,', e'a\nb', 'ü'] AS words, [[], NULL, [1.50]] AS lists, [1, 2]::INT[2] AS pair,
		{'it''s': '{"a":1}'::JSON, l: ['"x"'::JSON, NULL, '{"a":[1]}'], b: '\xC3 a\x27'::BLOB, t: TIMESTAMPTZ '2027-01-04 03:00:00Z', i: INTERVAL '1 year 3 days 1.5 seconds', y: true} AS fields,
		MAP {'a=': {d: DATE '2027-01-04', f: 'nan'::DOUBLE}, 'null': NULL} AS map, MAP {DATE '2027-01-04': TIME '03:04:05'} AS days`
	must(t, b.db.Exec(fmt.Sprintf("COPY (%s) TO '%s'", rows, filepath.Join(dir, "a.csv"))))
	described, err := b.db.Texts("FROM (DESCRIBE " + rows + ")")
	must(t, err)
	var target Target
	for _, row := range described {
		target.Has = append(target.Has, piece.Column{Name: row[0], Type: row[1]})
	}
	_, query, err := b.read(t, dir, target)
	must(t, err)
	got, err := b.db.Texts(query)
	must(t, err)
	if want, _ := b.db.Texts(rows); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf(" got: %q\nwant: %q", got, want)
	}
}

func TestTextIsKeptOrRefusedInParquetAsInCSV(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	cases := map[string]reading{}
	for i, c := range []struct{ typ, text, want string }{
		{"TIMESTAMP_NS", "2027-01-04 03:00:00+02:00", ""},
		{"TIMESTAMP_MS", "2027-01-04T03:00:00.5Z", "2027-01-04 03:00:00.5"},
		{"TIME", "03:00:00 PM", ""},
		{"TIME", "2027-01-04 03:00:00", ""},
		{"TIME_NS", "03:00:00 PM", ""},
		{"TIME WITH TIME ZONE", "2027-01-04 03:00:00+02", ""},
		{"TIME WITH TIME ZONE", "03:00:00+02", "03:00:00+02"},
		{"DATE", "04-01-27", ""},
		{"DATE", "2027-01-04", "2027-01-04"},
		{"DATE[]", "[04-01-27]", ""},
		{"DATE[]", `["2027-01-04", null]`, "[2027-01-04, NULL]"},
		{"STRUCT(x INTEGER)", `{"x": 1, "x": 2}`, ""},
		{"INTERVAL", "00:00:00.0000005", ""},
		{"INTERVAL", "2 days 03:04:05.6", "2 days 03:04:05.6"},
		{"DECIMAL(4,2)", "2.283E+1", "22.83"},
		{"DECIMAL(4,2)", "3.1623e2", ""},
	} {
		for name, file := range map[string]struct{ content, refusal string }{
			"a.csv":     {oneField(c.text)[1], "a.csv: line 2: "},
			"a.parquet": {"SELECT " + sqltext.Quote(c.text) + " AS a", "a.parquet: row 1: "},
		} {
			want := "a " + c.typ + " / " + c.want
			if c.want == "" {
				want = file.refusal
			}
			cases[fmt.Sprint(i, name)] = reading{files: []string{name, file.content}, types: map[string]string{"a": c.typ}, want: want}
		}
	}
	newBench(t).check(t, cases)
}

func TestNoCastAddsOrUndoesEscapes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	as := func(spelled string) map[string]string { return map[string]string{"a": spelled} }
	parquet := func(value string) []string { return []string{"a.parquet", "SELECT " + value + " AS a"} }
	newBench(t).check(t, map[string]reading{
		"text as bytes":      {files: parquet("encode('München')"), types: as("VARCHAR"), want: "a VARCHAR / München"},
		"bytes, and no text": {files: parquet(`'\xFC'::BLOB`), types: as("VARCHAR"), want: "a.parquet: Conversion Error: Failure in decode"},
		"bytes in a list":    {files: parquet("[encode('München')]"), types: as("VARCHAR[]"), want: `a.parquet: column "a" is BLOB[], and its bytes would change`},
		"bytes that stay":    {files: parquet("{b: 'x'::BLOB, n: 1}"), has: "a STRUCT(b BLOB, n BIGINT)", want: "a STRUCT(b BLOB, n BIGINT) / {'b': x, 'n': 1}"},
		"text into bytes":    {files: parquet(`'C:\x41'`), types: as("BLOB"), want: `a BLOB / C:\x5Cx41`},
		"the same, CSV":      {files: oneField(`C:\x41`), has: "a BLOB", want: "a.csv: line 2: "},
		"Postgres's bytes":   {files: oneField(`\x0012ab`), has: "a BLOB", want: "a.csv: line 2: "},
		"printed bytes":      {files: oneField(` \xC3\x00a `), has: "a BLOB", want: `a BLOB /  \xC3\x00a `},
		"bytes within JSON":  {files: jsonFile(`{"a":{"b":"\\xC3a"}}`), has: "a STRUCT(b BLOB)", want: `a STRUCT(b BLOB) / {'b': '\\xC3a'}`},
		"JSON's escapes":     {files: parquet(`'["a\tb"]'`), types: as("VARCHAR[]"), want: "a.parquet: row 1: "},
		"an odd exponent":    {files: parquet("'0.02283e3'"), types: as("DECIMAL(4,2)"), want: "a.parquet: row 1: "},
		"far down":           {files: parquet("unnest(list_resize([NULL::VARCHAR], 70000, '2027-01-04') || ['04-01-27'])"), types: as("DATE"), want: "a.parquet: row 70001: "},
	})
}

func TestADateFormatMayNotDropTheNameOfAZone(t *testing.T) {
	for format, ok := range map[string]bool{"%+": false, "%F %T %Z": false, "%F %T %z": true} {
		if err := (textfile.Options{DateFormats: []string{format}}).Check(); (err == nil) != ok {
			t.Errorf("%s gives %v", format, err)
		}
	}
}

// A load that is refused after a sample begins again with every row seen.
func TestASampleGivesTheTypesOfTheWholeFileOrIsRefused(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	far := func(first, gap, last string) string {
		return first + "\n" + strings.Repeat(gap+"\n", 21_000) + last + "\n"
	}
	for _, c := range []struct {
		name, content, want string
		foreseen            bool
	}{
		{"a.csv", far("a\ntrue", "", "T"), "a VARCHAR", false},
		{"a.csv", far("a\ntrue", "false", "T"), "a VARCHAR", false},
		{"a.csv", far("a\n2027-01-04", "", "2027-01-04T00:00:00Z"), "a TIMESTAMP WITH TIME ZONE", false},
		{"a.jsonl", far(`{"a":[1]}`, "{}", `{"a":["12"]}`), "a JSON[]", false},
		{"a.jsonl", far(`{"a":"x"}`, "{}", `{"a":12}`), "a JSON", false},
		{"a.csv", far("a\n1.5", "", "2"), "a DOUBLE", true},
		{"a.jsonl", far(`{"a":"x"}`, "{}", `{"a":"2027-01-04"}`), "a VARCHAR", true},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, c.name), []byte(c.content), 0o600))
		columns, _, err := b.read(t, dir, Target{Extent: textfile.Sample})
		foreseen := kernel.ClassOf(err) != kernel.Input
		if !foreseen {
			columns, _, err = b.read(t, dir, Target{Extent: textfile.Whole})
		}
		if got := listed(columns, true); err != nil || got != c.want || foreseen != c.foreseen {
			t.Errorf("%.20q gives %s and %v, want %s; the sample was enough: %v", c.content, got, err, c.want, foreseen)
		}
	}
}
