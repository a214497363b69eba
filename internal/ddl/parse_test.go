package ddl

import (
	"fmt"
	"strings"
	"testing"
)

var statements = map[string]string{
	`/* dbt */ create or replace table "braid"."S"."a ""b" as (select 1); -- x`: `{CREATE {table S a "b (select 1) [] false} true false false }`,
	"CREATE VIEW IF NOT EXISTS v(a, b) AS FROM t -- x":                          "{CREATE {view  v SELECT * FROM (FROM t\n) AS \"v\"(\"a\", \"b\") [] false} false true false }",
	"CREATE FUNCTION s.f(a, b := [1, ')']) AS g(a, b)":                          "{CREATE {macro s f SELECT (g(a, b)\n) [{{} a } {{} b [1, ')']}] false} false false false }",
	"CREATE MACRO f() AS TABLE SELECT 1, 2":                                     "{CREATE {macro  f SELECT 1, 2 [] true} false false false }",
	"drop schema if exists braid.s cascade":                                     "{DROP {schema s   [] false} false true true }",
	"ALTER TABLE s.t RENAME TO u":                                               "{ALTER {table s t  [] false} false false false u}",

	"SELECT 'create'":         "<nil>",
	"CREATE INDEX i ON t (a)": "<nil>",

	"CREATE TABLE t (a INTEGER)":               "CREATE TABLE: write a name",
	"CREATE TABLE t AS":                        "CREATE TABLE: the statement ends too soon",
	"CREATE VIEW v(a) AS SELECT 1), (SELECT 2": `CREATE VIEW: syntax error at or near ")"`,
	"CREATE MACRO f() AS 1) FROM (t":           `CREATE MACRO: syntax error at or near ")"`,
	"CREATE MACRO f() AS 1, (a) AS a":          "CREATE MACRO: a macro has one definition",
	"CREATE MACRO f(a INTEGER) AS a":           "CREATE MACRO: a parameter cannot have a type",
	"CREATE FUNCTION f() RETURNS int AS $$1$$": "CREATE MACRO: only DuckDB's macros",
	"CREATE TABLE t AS SELECT 1; DROP TABLE u": "CREATE TABLE: send one statement at a time",
	"DROP TABLE t, u":                          "DROP TABLE: drop one at a time",
	"DROP TABLE other.s.t":                     `DROP TABLE: there is no database "other"`,
	"ALTER TABLE t ADD COLUMN a INTEGER":       "ALTER TABLE: only RENAME TO",
	"ALTER TABLE t RENAME TO s.u":              `ALTER TABLE: syntax error at or near "."`,
}

func TestParse(t *testing.T) {
	for sql, want := range statements {
		s, err := Parse(sql)
		got := fmt.Sprint(err)
		if s != nil && err == nil {
			got = fmt.Sprint(*s)
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%s\n got %s\nwant %s", sql, got, want)
		}
	}
}

// The parser runs in a node, on anyone's text.
func FuzzParse(f *testing.F) {
	for sql := range statements {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		_, _ = Explained("EXPLAIN " + sql)
		if s, err := Parse(sql); s != nil && err == nil && s.Verb == Create && s.Kind != Schema && s.Query == "" {
			t.Errorf("%q has no query", sql)
		}
	})
}
