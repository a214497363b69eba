package dml_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/lab/tier"
)

const tables = `
	CREATE OR REPLACE TABLE t AS FROM (VALUES (1, 'a', 1.5), (2, 'b', 2.5), (2, 'b', 2.5), (NULL, 'c', NULL), (4, NULL, 4.5)) v(k, s, d);
	CREATE OR REPLACE TABLE u AS FROM (VALUES (1, 'x'), (3, 'y')) v(k, z);
	CREATE OR REPLACE TABLE twice AS FROM (VALUES (1, 'x'), (1, 'y')) v(k, z);`

var definitions = []string{
	"CREATE MACRO in_u(n) AS n IN (SELECT k FROM u)",
	"CREATE MACRO plus(n) AS n + 1",
	"CREATE VIEW w AS SELECT k + 1 AS k, z AS s FROM u",
}

// Each of these must do what it does in DuckDB, which may be to fail.
const likeDuckDB = `
	INSERT INTO t (s) VALUES (1), (2.50), ('x'), (true); INSERT INTO t (s) (VALUES (1), (2.50),); INSERT INTO t (s) FROM (VALUES (1), (2.50));
	INSERT INTO t (s) WITH a AS (SELECT 1) VALUES (1), (2.50); INSERT INTO t (s) VALUES (1) UNION ALL VALUES (2.50);
	WITH a AS (SELECT 7) INSERT INTO t (s) VALUES ((FROM a)), (2.50); WITH a AS (SELECT 7) INSERT INTO t (k) WITH b AS (FROM a) FROM b;
	WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3) -- a comment
		INSERT INTO t (k) FROM n;
	INSERT INTO t VALUES (DEFAULT, 'q', default); INSERT INTO t DEFAULT VALUES; INSERT INTO t AS x BY POSITION (K) VALUES (2.5), ('2.5'), (2.5::DOUBLE);
	INSERT INTO t (FROM t); INSERT INTO t ("s", k) (SELECT z, k FROM u); INSERT INTO t BY NAME FROM w; INSERT INTO t SELECT NULL, NULL, NULL;
	INSERT INTO t VALUES (1); INSERT INTO t FROM u; INSERT INTO t (k) FROM u; INSERT INTO t (k, k) VALUES (1, 1); INSERT INTO t (nope) VALUES (1);
	INSERT INTO t BY NAME FROM u; INSERT INTO t BY NAME SELECT 1 AS k, 2 AS k; INSERT INTO t (k) VALUES ('x'); INSERT INTO t (d) VALUES (100);
	INSERT INTO t (k) VALUES (1), (2, 3); INSERT INTO t (s) VALUES ('A' COLLATE nocase); INSERT INTO t (s) SELECT z COLLATE nocase FROM u;

	TRUNCATE t; TRUNCATE TABLE main.t; DELETE FROM t; DELETE FROM t WHERE NULL; DELETE FROM t WHERE k - 1; DELETE FROM t x WHERE x.k <> 1;
	DELETE FROM t WHERE main.t.k = 1; DELETE FROM t WHERE t::VARCHAR LIKE '%b%' AND EXISTS (FROM u); DELETE FROM t WHERE in_u(t.k);
	DELETE FROM t USING twice WHERE t.k = twice.k; DELETE FROM t USING u, w WHERE t.k = w.k AND w.s = u.z; DELETE FROM t USING u;
	DELETE FROM t USING u RIGHT JOIN w USING (k) WHERE t.k = w.k; DELETE FROM t USING u WHERE k = 1;
	DELETE FROM t WHERE COLUMNS('k') = 1; DELETE FROM t WHERE count(*) > 1; DELETE FROM t WHERE clause = 0; DELETE FROM t WHERE old0 = 1;

	UPDATE t SET k = DEFAULT, (s, d) = ('z', 1) WHERE k = 1; UPDATE t SET k = d, d = k; UPDATE t x SET k = plus(x.k); UPDATE t SET (s, d) = row('p', 3);
	UPDATE t SET s = k IS DISTINCT FROM 1, d = 1. FROM u WHERE false; UPDATE t SET s = t.k IS DISTINCT FROM 1, d = 1. FROM u WHERE u.k = t.k;
	UPDATE t SET k = s::INTEGER WHERE s = '7'; UPDATE t SET k = s; UPDATE t SET s = (SELECT z FROM u WHERE u.k = t.k); UPDATE t SET d = (SELECT max(d) FROM t);
	UPDATE t SET s = 'same' FROM twice WHERE t.k = twice.k;
	UPDATE t SET k = 1, k = 2; UPDATE t SET k = sum(k); UPDATE t SET k = row_number() OVER (); UPDATE t SET k = unnest([1, 2]); UPDATE t SET k = COLUMNS('k');
	UPDATE t SET s = z FROM u, (SELECT t.k AS j) WHERE u.k = j;

	MERGE INTO t USING u ON t.k = u.k WHEN NOT MATCHED AND k > 0 THEN INSERT (k, s) VALUES (k, z);
	MERGE INTO t USING u ON t.k = u.k WHEN NOT MATCHED THEN INSERT (s) VALUES (t.s);
	MERGE INTO t USING u ON t.k = u.k WHEN NOT MATCHED BY SOURCE THEN UPDATE SET s = z;
	MERGE INTO t USING u USING (k) WHEN MATCHED THEN UPDATE SET s = k WHEN NOT MATCHED THEN INSERT DEFAULT VALUES WHEN NOT MATCHED BY SOURCE THEN UPDATE SET s = k;
	MERGE INTO t USING (VALUES (1, 3, '4'), (9, 3, '4')) v(k, d, s) USING (k) WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT;
	MERGE INTO t USING (FROM w) USING (k) WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED BY TARGET THEN INSERT BY NAME;
	MERGE INTO t USING w USING (k) WHEN MATCHED THEN UPDATE; MERGE INTO t USING range(3) ON range = k WHEN MATCHED THEN DELETE;
	WITH c AS (FROM u) MERGE INTO t USING c ON CASE WHEN t.k = c.k THEN true END
		WHEN MATCHED AND CASE WHEN z = 'x' THEN true END THEN UPDATE SET s = CASE WHEN d > 1 THEN z END WHEN MATCHED THEN DELETE;
	MERGE INTO t USING u USING (k) WHEN MATCHED THEN ERROR 'no ' || z; MERGE INTO t USING u USING (k) WHEN NOT MATCHED THEN ERROR;
	MERGE INTO t USING u USING (k) WHEN MATCHED AND z = 'y' THEN ERROR; MERGE INTO t USING u USING (k) WHEN MATCHED THEN DO NOTHING;
	MERGE INTO t USING u ON false WHEN NOT MATCHED BY SOURCE AND k = 4 THEN ERROR;
	MERGE INTO t USING twice USING (k) WHEN MATCHED AND z = 'x' THEN UPDATE SET s = z; MERGE INTO t USING twice USING (k) WHEN MATCHED THEN DELETE;
	MERGE INTO t USING (SELECT t.k) u ON t.k = u.k WHEN MATCHED THEN DELETE;`

func newModel(t *testing.T, partitionedBy ...string) *model {
	m := &model{db: open(t, tables), partitionedBy: partitionedBy}
	for _, sql := range definitions {
		d := must(ddl.Parse(sql)).Definition
		d.Schema = ddl.Public
		m.defined = append(m.defined, d)
	}
	return m
}

func handWritten() (all []statement) {
	texts, _ := sqltext.Split(likeDuckDB)
	for _, sql := range texts {
		all = append(all, statement{sql: sql, mayBeAmbiguous: strings.Contains(sql, "twice")})
	}
	return all
}

func TestStatementsEqualDuckDBs(t *testing.T) {
	tier.Slow(t)
	oracle := newOracle(t, tables+strings.Join(definitions, ";"))
	for _, m := range []*model{newModel(t), newModel(t, "k")} {
		for _, s := range handWritten() {
			if outcome, err := play(m, oracle, s); err != nil || outcome == "ambiguous" {
				t.Errorf("%s: %s %v", s.sql, outcome, err)
			}
			must(m.db.Script(tables))
			must(oracle.Exec(tables))
		}
	}
}

func TestRefusals(t *testing.T) {
	m := newModel(t, "k", "s")
	for sql, want := range map[string]string{
		"INSERT OVERWRITE t FROM t":                                                                                  "PARTITION (k, s) for the partitions that the rows have",
		"INSERT OVERWRITE t PARTITION (k) FROM t":                                                                    "must name them all: k, s",
		"INSERT OVERWRITE t PARTITION (k, s, d) FROM t":                                                              "t is partitioned only by k, s",
		"INSERT OVERWRITE t PARTITION (k = 1, s) FROM t":                                                             `fills 2 columns of t ("s", "d"), but gives 3 values`,
		"INSERT OVERWRITE t PARTITION (k = 1, s) BY NAME FROM t":                                                     "the rows must leave it out",
		"UPDATE t SET s = z FROM twice WHERE t.k = twice.k":                                                          "That row has k = 1, s = a",
		"MERGE INTO t USING u ON in_u(t.k) WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT DEFAULT VALUES":     "ON cannot have a subquery",
		"MERGE INTO t USING twice USING (k) WHEN MATCHED AND z = 'x' THEN UPDATE SET d = 1 WHEN MATCHED THEN DELETE": ambiguity,
	} {
		if _, err := m.write(sql); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s\n got %v\nwant %s", sql, err, want)
		}
	}
}

func TestOnlyChangedRowsAreWritten(t *testing.T) {
	m := newModel(t, "k")
	for sql, want := range map[string][]string{
		"DELETE FROM t WHERE k < 3":                                          {"1 marker", "2 marker"},
		"DELETE FROM t WHERE s = 'a'":                                        {"marker k=1"},
		"DELETE FROM t WHERE s = 'none'":                                     nil,
		"UPDATE t SET k = 2 WHERE s = 'c'":                                   {"2 row k=NULL"},
		"UPDATE t SET s = z FROM u WHERE t.k = u.k":                          {"1 row k=1"},
		"MERGE INTO t USING w ON false WHEN NOT MATCHED THEN INSERT BY NAME": {"2 row", "4 row"},
		"MERGE INTO t USING u USING (k) WHEN MATCHED THEN UPDATE SET s = z WHEN NOT MATCHED THEN INSERT (k) VALUES (k)": {"1 row k=1", "3 row"},
		"MERGE INTO t USING w USING (k) WHEN MATCHED AND d < 3 THEN DO NOTHING WHEN MATCHED THEN DELETE":                {"marker k=4"},
	} {
		must(m.write(sql))
		const described = `SELECT concat_ws(' ', k, if(braid_marker, 'marker', 'row'), if(braid_dead IS NOT NULL, braid_dead_partition, NULL))
			FROM (FROM output UNION ALL BY NAME SELECT 0 AS braid_dead, '' AS braid_dead_partition WHERE false) ORDER BY 1`
		if got := m.rows(described); !slices.Equal(got, want) {
			t.Errorf("%s\n got %q\nwant %q", sql, got, want)
		}
		must(m.db.Script(tables))
	}
}

// A job cannot call random(), which stands here for a LIMIT without an order, or a tie.
func TestASubqueryWithSeveralAnswersGivesOne(t *testing.T) {
	m := newModel(t, "k")
	must(m.db.Script("CREATE OR REPLACE TABLE t AS SELECT range AS k, 0 AS n FROM range(1000)"))
	const some = "(FROM range(1000) ORDER BY random() LIMIT 100)"
	must(m.write("UPDATE t SET n = 1 WHERE k IN " + some))
	must(m.write("DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n = 0 ORDER BY random() LIMIT 400)"))
	must(m.write("MERGE INTO t USING " + some + " ON k = range WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (range, 1)"))
	if got := m.rows("SELECT sum(n) || ' ' || count(*) - count(DISTINCT k) FROM t"); got[0] != "200 0" {
		t.Errorf("got %s as the sum and the number of doubled rows", got)
	}
}

func TestColumnsMayHaveTheNamesThatTheRewriteUses(t *testing.T) {
	const script = `CREATE TABLE t AS SELECT range AS clause, 5 AS old0, 6 AS changed, 7 AS new1, 8 AS found FROM range(4);
		CREATE TABLE changes AS SELECT * REPLACE (clause * 2 AS clause) FROM t`
	m, oracle := &model{db: open(t, script), partitionedBy: []string{"changed"}}, newOracle(t, script)
	for _, sql := range []string{
		"UPDATE t found SET old0 = new1 + found WHERE clause = 1",
		"MERGE INTO t touched USING changes USING (clause) WHEN MATCHED THEN UPDATE SET old0 = clause WHEN NOT MATCHED THEN INSERT",
		"INSERT INTO t BY NAME SELECT '1' AS found, '2' AS clause",
		"DELETE FROM t WHERE clause = 2",
	} {
		if outcome, err := play(m, oracle, statement{sql: sql}); err != nil || outcome == "failed" {
			t.Errorf("%s %s: %v", sql, outcome, err)
		}
	}
}

func TestAnInsertShowsThatItsSourceHasGainedAColumn(t *testing.T) {
	m := newModel(t)
	res := must(m.rewrite(must(ddl.Parse("INSERT INTO t SELECT *, 1 FROM u"))))
	must(m.db.Script("ALTER TABLE u ADD extra INTEGER"))
	if columns := m.rows("DESCRIBE " + res.SQL); len(columns) == 3 {
		t.Errorf("the output still has the table's columns, %q, so extra would be stored as d", columns)
	}
}

func TestLiteralsAreCastAsInDuckDB(t *testing.T) {
	tier.Slow(t)
	literals := strings.Split(`NULL; NULL::DATE; TRUE; 0; -0; -0.0; 007; 2.5; -2.50; 2147483647; 2147483648; -2147483648; 0.30000000000000004; 9007199254740993;
		1e3; 2.5E-1; 99999999999999999999; (1); (1) + (2); ''; 'it''s "<\\'; '2.5'; '[1]'; 'a' || 'b'; '1'::BIGINT; '1.25'::DECIMAL(3, 1); '[1]'::INT[];
		DATE '2027-01-04'; timestamptz '2027-01-04 23:00-05'; '2027-01-04'::TIMESTAMP WITH TIME ZONE; '1'::INT IS NULL`, ";")
	m, oracle := &model{db: open(t, "")}, newOracle(t, "")
	for _, typ := range []string{"VARCHAR", "INTEGER", "UBIGINT", "DOUBLE", "FLOAT", "DECIMAL(18,1)", "BOOLEAN", "DATE", "JSON", "BIT", "INTEGER[]", "UNION(n BIGINT)"} {
		create := "CREATE OR REPLACE TABLE t (c " + typ + ")"
		must(m.db.Script(create))
		must(oracle.Exec(create))
		for _, literal := range literals {
			if _, err := play(m, oracle, statement{sql: "INSERT INTO t VALUES (NULL), (" + literal + ")"}); err != nil {
				t.Fatalf("as %s: %v", typ, err)
			}
		}
	}
}

func TestAListOfLiteralsAddsNoExpressions(t *testing.T) {
	m := newModel(t)
	words := func(rows int) (n int) {
		for range sqltext.Words(must(m.rewrite(must(ddl.Parse("INSERT INTO t VALUES " + strings.Repeat("(1, ('a'::TEXT), 2.5), (NULL, 'b', 1),", rows))))).SQL) {
			n++
		}
		return n
	}
	if few, many := words(1), words(500); many != few {
		t.Errorf("the query has %d words for two rows, and %d for a thousand", few, many)
	}
}
