package load

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/piece"
)

// oneField is a CSV file whose one column has one value.
func oneField(value string) []string {
	return csvFile("a\n\"" + strings.ReplaceAll(value, `"`, `""`) + "\"\n")
}

func TestANestedValueInACSVFieldIsKeptOrRefused(t *testing.T) {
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
