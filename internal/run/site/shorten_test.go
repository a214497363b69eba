package site

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
)

// The errors are DuckDB's own, so a release that words them otherwise fails here.
func TestAnErrorLeavesItsNodeWithOnlyTheStartOfAValue(t *testing.T) {
	db, err := duck.Open(`CREATE TABLE t AS SELECT 'max''s "secret"' || chr(10) || 'secret [' AS s, 4915112345678 AS n`)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for expression, want := range map[string]string{
		"s::INT":                     "Could not convert string 'max...' to INT32 when casting from source column s (the whole value is in the log of node a/0",
		"s::DATE":                    `"max...", expected format is (YYYY-MM-DD)`,
		"s::TIMESTAMP":               `"max...", expected format`,
		"s::DECIMAL(9, 2)":           `"max..." to DECIMAL(9,2)`,
		"s::INT[]":                   "'max...' can't be cast to the destination type INTEGER[]",
		"s::ENUM('a', 'b')":          "'max...' to ENUM('a', 'b')",
		"s::JSON":                    `Input: "max..." when casting`,
		"(s || 'é')::BLOB":           `string "max...`,
		"s::VARIANT::INT":            "'max...' to 'INTEGER'",
		"strptime(s, '%Y')":          `"max..." according to format specifier "%Y"`,
		"s ->> 'a'":                  `Input: "max..."`,
		"to_json(s)::INT":            `"max..."`,
		"to_json([s])::INT":          `Failed to cast`,
		"to_json(s)::INT[]":          `Expected ARRAY`,
		"to_json({s: s})::INT":       `Failed to cast`,
		"from_base64(s || '.')":      `"max..." as base64`,
		"n::INT":                     "Type INT64 with value 491... can't be cast",
		"n * n * n":                  "(491... * 491...)",
		"make_date(n, 1, 1)":         "with value 491...",
		"(s[:0] || 'n/a')::INT":      "'n/a' to INT32",
		"(s[:0] || 'soon')::INT":     "'soon' to INT32",
		"error('a ''bad'' ' || 1e3)": "a 'bad' 1000.0",
	} {
		query := "SELECT (" + expression + ")::VARCHAR FROM t"
		_, err := db.Script(query)
		if err == nil {
			t.Fatalf("%s did not fail", expression)
		}
		text := reportable(&kernel.Error{Class: kernel.Query, Text: err.Error()}, &piece.Stage{Sides: []piece.Side{{Map: query}}}, "a/0")
		if !strings.Contains(text, want) || strings.Contains(text, "secret") || strings.Contains(text, "12345") {
			t.Errorf("%s is reported as %q", expression, text)
		}
	}
}
