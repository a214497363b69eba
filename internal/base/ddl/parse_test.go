package ddl

import (
	"fmt"
	"strings"
	"testing"
)

var statements = map[string]string{
	`/* dbt */ create or replace table "braid"."S"."a ""b" as (select 1); -- x`: `{CREATE {table S a "b (select 1) [] false <nil> } true false false  [] <nil> <nil>}`,
	"CREATE VIEW IF NOT EXISTS v(a, b) AS FROM t -- x":                          "{CREATE {view  v SELECT * FROM (FROM t\n) AS \"v\"(\"a\", \"b\") [] false <nil> } false true false  [] <nil> <nil>}",
	"CREATE FUNCTION s.f(a, b := [1, ')']) AS g(a, b)":                          "{CREATE {macro s f SELECT (g(a, b)\n) [{{} a } {{} b [1, ')']}] false <nil> } false false false  [] <nil> <nil>}",
	"CREATE MACRO f() AS TABLE SELECT 1, 2":                                     "{CREATE {macro  f SELECT 1, 2 [] true <nil> } false false false  [] <nil> <nil>}",
	"drop schema if exists braid.s cascade":                                     "{DROP {schema s   [] false <nil> } false true true  [] <nil> <nil>}",
	"ALTER TABLE s.t RENAME TO u OR REPLACE":                                    "{ALTER {table s t  [] false <nil> } true false false u [] <nil> <nil>}",
	"ALTER TABLE s.t RENAME TO u":                                               "{ALTER {table s t  [] false <nil> } false false false u [] <nil> <nil>}",
	"CREATE TABLE t PARTITIONED BY (a, b) AS FROM u":                            "{CREATE {table  t FROM u [] false <nil> } false false false  [a b] <nil> <nil>}",

	"WITH merge AS (SELECT 1), update(a) AS (SELECT 2) SELECT (1) delete FROM merge": "<nil>",
	"SELECT 'create'":         "<nil>",
	"CREATE INDEX i ON t (a)": "<nil>",

	"CREATE TABLE t (a INTEGER, b)":                     "CREATE TABLE: write a name",
	"CREATE TABLE t (a INTEGER) AS SELECT 1":            "CREATE TABLE: write a name",
	"CREATE TABLE t (a INTEGER NOT NULL)":               "CREATE TABLE: columns have no constraints or defaults, so leave out NOT",
	"CREATE TABLE t (a INTEGER, PRIMARY KEY (a))":       "CREATE TABLE: columns have no constraints or defaults, so leave out PRIMARY",
	"CREATE TEMP VIEW s.v AS SELECT 1":                  "CREATE VIEW: a temporary view cannot be put in a schema",
	"CREATE TEMP TABLE t (index DECIMAL(9, 2) NULL)":    `{CREATE {table pg_temp t SELECT CAST(NULL AS DECIMAL(9, 2)) AS "index" WHERE false`,
	"CREATE TABLE t AS":                                 "CREATE TABLE: the statement ends too soon",
	"CREATE VIEW v(a) AS SELECT 1), (SELECT 2":          `CREATE VIEW: syntax error at or near ")"`,
	"CREATE MACRO f() AS 1) FROM (t":                    `CREATE MACRO: syntax error at or near ")"`,
	"CREATE MACRO f() AS 1, (a) AS a":                   "CREATE MACRO: a macro has one definition",
	"CREATE MACRO f(a INTEGER) AS a":                    "CREATE MACRO: a parameter cannot have a type",
	"CREATE FUNCTION f() RETURNS int AS $$1$$":          "CREATE FUNCTION: a Python function needs a parameter",
	"CREATE TABLE t AS SELECT 1; DROP TABLE u":          "CREATE TABLE: send one statement at a time",
	"CREATE TABLE t PARTITIONED BY (year(a)) AS FROM u": "CREATE TABLE: PARTITIONED BY takes only names",
	"DROP TABLE t, u":                                   "DROP TABLE: drop one at a time",
	"DROP TABLE other.s.t":                              `DROP TABLE: there is no database "other"`,
	"ALTER TABLE t ADD COLUMN a INTEGER":                "ALTER TABLE: only RENAME TO",
	"ALTER TABLE t RENAME TO s.u":                       `ALTER TABLE: syntax error at or near "."`,

	"INSERT INTO t VALUES (1) RETURNING a":        "INSERT: RETURNING is not supported",
	"DELETE FROM t RETURNING *":                   "DELETE: RETURNING is not supported",
	"INSERT INTO t FROM u ON CONFLICT DO NOTHING": "INSERT: ON CONFLICT is not supported",
	"INSERT OR REPLACE INTO t FROM u":             "INSERT: OR REPLACE and OR IGNORE",
	"INSERT INTO t BY NAME VALUES (1)":            "INSERT: BY NAME takes",
	"INSERT INTO t VALUES (1), (2) LIMIT 1":       "INSERT: VALUES cannot be followed",
	"INSERT OVERWRITE t PARTITION (a":             "INSERT OVERWRITE: the statement ends too soon",
	"DELETE FROM t WHERE a) OR (b":                `DELETE: syntax error at or near ")"`,
	"DELETE FROM t WHERE":                         "DELETE: the statement ends too soon",
	"DELETE FROM t WHER a":                        `DELETE: syntax error at or near "a"`,
	"DELETE FROM t; DELETE FROM u":                "DELETE: send one statement at a time",
	"UPDATE t SET t.a = 1":                        "UPDATE: SET takes a column's name alone",
	"TRUNCATE t, u":                               "TRUNCATE TABLE: truncate one table at a time",
	"TRUNCATE t WHERE a":                          `TRUNCATE TABLE: syntax error at or near "WHERE"`,
	"MERGE INTO t USING u JOIN v USING (a) ON b":  "MERGE: write one table or subquery",
	"MERGE INTO t USING u ON a":                   "MERGE: the statement ends too soon",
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
