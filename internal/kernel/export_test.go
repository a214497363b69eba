package kernel

import (
	"path/filepath"
	"strings"
	"testing"
)

// Arrow rejects DuckDB's delta encoding of far-apart integers, and Spark lacks others of version 2.
func TestPartsHaveOnlyTheEncodingsThatEveryReaderTakes(t *testing.T) {
	r := newRig(t, Config{})
	rows := r.literal("SELECT (hash(range) >> 32)::UINTEGER AS address, range / 7 AS ratio, md5(range::TEXT) AS text FROM range(5000)")
	part := paths(r.through(rows, true))[0]
	equal(t, r.rows("SELECT DISTINCT encodings FROM parquet_metadata('%s')", part), [][]string{{"PLAIN"}})
}

func TestJSONValuesAreExportedWithAllTheirDigits(t *testing.T) {
	r := newRig(t, Config{})
	for value, want := range map[string]string{
		`('{"amount":' || chr(10) || ' 12345678901234567.89, "note": "a\"  \\"}')::JSON`: `{"amount":12345678901234567.89,"note":"a\"  \\"}`,
		`{'JSON': ['0.10000000000000000001'::JSON, NULL, '"text"'], 'b': 'JSON'}`:        `{"JSON":[0.10000000000000000001,null,"text"],"b":"JSON"}`,
		`MAP {'k': '1.10'::JSON}`:                                   `{"k":1.10}`,
		`'[nan, -inf, "nan, ]", 1.10, ]'::JSON`:                     `["NaN","-Infinity","nan, ]",1.10]`,
		`{'VARIANT': [{'n': 12345678901234567.89}, NULL]}::VARIANT`: `{"VARIANT":[{"n":12345678901234567.89},null]}`,
		`12345678901234567.89::VARIANT`:                             `12345678901234567.89`,
		`NULL::JSON`:                                                `null`,
		`{'ratio': 'inf'::DOUBLE}::VARIANT`:                         `{"ratio":"Infinity"}`,
	} {
		rows, path := r.literal("SELECT "+value+" AS v"), filepath.Join(r.folder(), "out.jsonl")
		check(t, r.pool.Export(t.Context(), paths(r.through(rows, true)), rows.Columns, JSONLines, path))
		if got := strings.TrimSpace(string(r.read(path))); got != `{"v":`+want+`}` {
			t.Errorf("%s: got %s, want %s", value, got, want)
		}
	}
}
