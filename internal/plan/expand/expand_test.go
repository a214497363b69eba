package expand_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/lab/tier"
	"braid/internal/plan/expand"
	"braid/internal/plan/syntax"
)

// base comes before each case.
const base = `
	CREATE TABLE t AS SELECT range AS a, range * 10 AS b FROM range(4);
	CREATE TABLE u AS SELECT range + 1 AS a, 7 AS c, {'f': range, 'g': {'h': 'Hi'}} AS s FROM range(2);
	CREATE SCHEMA x; CREATE SCHEMA y;
	CREATE TABLE x.t AS SELECT range + 100 AS a FROM range(2);
	CREATE TABLE x.only_x AS SELECT 5 AS a;
	CREATE VIEW v AS SELECT a, b FROM t WHERE a > 0;
	CREATE MACRO plus(p, q := 5) AS p + q;
	CREATE MACRO same(p) AS p;
	CREATE MACRO below(n) AS (SELECT count(*) FROM t WHERE a < n);
	CREATE MACRO under(n) AS TABLE SELECT a, n, n + 1 FROM t WHERE a < n;`

// Each query of a case must give DuckDB's columns and rows, or fail where DuckDB does. One
// after the word REFUSED is one that DuckDB answers, and braid must refuse.
var cases = map[string]string{
	"views": `
		FROM v; SELECT v.a, main.v.b FROM v; SELECT w.k FROM v AS w(k); SELECT v FROM v; FROM v, v AS w; FROM v JOIN u USING (a);
		SELECT (SELECT max(b) FROM v), EXISTS (FROM v WHERE v.a = u.a) FROM u;
		FROM v UNION ALL FROM v; (FROM v ORDER BY a DESC LIMIT 2) ORDER BY a; FROM V; FROM v PIVOT (sum(b) FOR a IN (1, 2));
		CREATE VIEW w(k) AS SELECT a, sum(b) FROM v GROUP BY a; FROM w; SELECT "sum(b)" FROM w;
		CREATE VIEW twice AS SELECT 1 AS a, 2 AS a; FROM twice;
		CREATE VIEW sorted AS FROM t ORDER BY a DESC -- a comment
		; FROM sorted LIMIT 1;
		CREATE VIEW counted AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3) FROM n; FROM counted, counted AS c;
		WITH RECURSIVE n(i) AS (SELECT max(a) FROM v UNION ALL SELECT i - 1 FROM n, v WHERE i = a) FROM n`,
	"a view does not see its reader's WITH entries": `
		WITH t AS (SELECT 9 AS a, 9 AS b) FROM v; WITH t AS (FROM v) FROM t, v AS w; WITH RECURSIVE t AS (FROM v UNION FROM t) FROM t;
		FROM (WITH t AS (SELECT 9 AS a, 9 AS b) FROM v);
		CREATE VIEW outer_one AS WITH t AS (SELECT 9 AS a, 9 AS b) FROM v UNION ALL FROM t; FROM outer_one`,
	"a WITH entry hides a view or a table": `
		WITH v AS (SELECT 9 AS a) FROM v; WITH v AS (SELECT 9 AS a) FROM main.v; WITH v AS (FROM v WHERE a = 1) FROM v;
		WITH early AS (FROM v), v AS (SELECT 9 AS z) FROM early, v; FROM (WITH v AS (SELECT 9 AS z) FROM v), v AS w;
		WITH t AS (SELECT 9 AS z) FROM x.t; WITH "x.t" AS (SELECT 9 AS z) FROM x.t; WITH x AS (SELECT 9 AS t) FROM x.t`,
	"a view follows what it reads": `
		CREATE VIEW w AS FROM v; CREATE OR REPLACE VIEW v AS SELECT 'new' AS n; FROM w; DROP VIEW v; FROM w;
		WITH v AS (SELECT 1) FROM w; CREATE TABLE v AS SELECT 2 AS m; FROM w; ALTER TABLE v RENAME TO gone; FROM w; FROM gone;
		CREATE VIEW m AS SELECT plus(a) FROM t; CREATE OR REPLACE MACRO plus(p) AS -p; FROM m; DROP MACRO plus; FROM m`,
	"a view takes no column from its reader": `
		CREATE TABLE k AS SELECT 1 AS c; CREATE VIEW w AS SELECT c FROM k; CREATE OR REPLACE TABLE k AS SELECT 2 AS d;
		FROM u, w; SELECT (FROM w) FROM u; FROM u, LATERAL (FROM w); FROM u WHERE a IN (FROM w)`,
	"a recursive reader does not change a view": `
		CREATE VIEW mixed AS SELECT 2 AS n UNION ALL SELECT 1.5::DOUBLE; CREATE VIEW least AS SELECT 2 AS n UNION SELECT 1.5 ORDER BY 1 LIMIT 1;
		WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 2) FROM mixed, r;
		WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 2) FROM least, r`,
	"a field's name keeps its apostrophe": `
		SELECT ('{"it''s": 5}'::JSON)."it's" AS j, (union_value("it's" := a))."it's" AS n, '"field 0"' AS "field 0" FROM v`,
	"a schema does not take over a call on a column": `
		CREATE SCHEMA c; CREATE MACRO c.same() AS 666; REFUSED SELECT c.same() FROM u; SELECT same(c), u.c.same() FROM u`,
	"views in a circle": `CREATE VIEW w AS FROM v; CREATE OR REPLACE VIEW v AS FROM w; FROM v`,
	"schemas": `
		FROM x.t; FROM X.T; SELECT t.a, x.t.a + 1 FROM x.t; SELECT x.t.a.abs() FROM x.t; FROM x.t, t AS o; FROM y.t; FROM z.t; FROM only_x; FROM x.v;
		SELECT (SELECT max(a) FROM x.t), (SELECT max(a) FROM t); SELECT t.* FROM x.t; SELECT x.t.a FROM x.t GROUP BY x.t.a ORDER BY x.t.a;
		SELECT (SELECT count(*) FROM t AS o WHERE o.a + 99 < x.t.a) FROM x.t;
		REFUSED SELECT (SELECT count(*) FROM t WHERE t.a + 99 < x.t.a) FROM x.t;
		CREATE VIEW x.w AS FROM t, u AS o; FROM x.w; CREATE VIEW y.w AS FROM t; FROM y.w; CREATE TABLE y.t AS SELECT 'y' AS z; FROM y.w`,
	"the search path": `
		CREATE VIEW top AS SELECT max(a) FROM t; CREATE VIEW y.top AS SELECT max(a) FROM t; CREATE VIEW x.nested AS FROM y.top;
		CREATE VIEW x.of_main AS FROM main.top; CREATE VIEW y.calls AS SELECT plus(1), below(101);
		CREATE MACRO x.plus(p) AS p + 1000; CREATE MACRO x.most() AS (SELECT max(a) FROM t); CREATE VIEW x.calls AS SELECT plus(1), below(101);
		FROM x.nested; FROM x.of_main; SELECT x.most(), x.plus(1), main.plus(1), plus(1); FROM x.calls;
		PATH x; FROM t; FROM main.t; FROM u; FROM only_x; FROM top; FROM y.top; FROM y.calls; SELECT plus(1), below(101), most(); SELECT x.t.a FROM t;
		PATH y,x; FROM top; FROM t;
		PATH main,x; FROM t; FROM only_x; FROM y.top`,
	"scalar macros": `
		SELECT plus(1), plus(1, 2), plus(q := 1, p := 7), a.plus(), (3).plus(1), u.a.plus(2), PLUS(a), plus(plus(a)) * 2 FROM u;
		SELECT plus(); SELECT plus(1, 2, 3); SELECT plus(1, p := 2); SELECT plus(1, z := 2); FROM plus(1); SELECT under(1);
		SELECT "plus(a)" FROM (SELECT plus(a) FROM u); SELECT same(a), same(COLUMNS('^[ac]$')) FROM u; SELECT * REPLACE (plus(a) AS a) FROM t;
		SELECT plus(a), count(*) FROM u GROUP BY plus(a) HAVING plus(sum(c)) > 0; SELECT plus(a), sum(c) FROM u GROUP BY ALL;
		SELECT struct_pack(same(a)) FROM u; SELECT same('2027-01-01') < DATE '2028-01-01'; SELECT sum(a) OVER (ORDER BY plus(a)) FROM t;
		SELECT a FROM t ORDER BY same(1) DESC, a LIMIT 1; SELECT count(*) FROM t GROUP BY same(1); SELECT -a AS a FROM t ORDER BY same(a) LIMIT 1;
		SELECT count(*) FROM (SELECT DISTINCT ON (same(1)) a FROM t); FROM range(plus(-3)); FROM t ORDER BY a LIMIT plus(-4); VALUES (plus(1));
		CREATE MACRO total(p) AS sum(p) / count(*); SELECT total(a) FROM t; SELECT total(DISTINCT a) FROM t; SELECT total(a) FILTER (a > 1) FROM t;
		CREATE MACRO add_up(p) AS sum(p); REFUSED SELECT add_up(a) OVER () FROM t;
		CREATE MACRO field(p) AS p.g.h || p.f; SELECT field(s), field({'f': 1, 'g': {'h': 'o'}}) FROM u;
		CREATE MACRO low(p) AS p.lower(); SELECT low(s.g.h), low('A' || 'B') FROM u;
		CREATE MACRO swap(p, q) AS plus(q, p * 2); SELECT swap(q, p) FROM (SELECT 1 AS p, 10 AS q);
		CREATE MACRO spread(p) AS unnest([p, -p]); SELECT spread(a) FROM t;
		CREATE MACRO of_view() AS (SELECT max(b) FROM v); SELECT of_view(); WITH v AS (SELECT 1 AS b) SELECT of_view()`,
	"a macro's arguments keep their meaning": `
		SELECT below(2), below(u.a), below(o.a) FROM u, t AS o; FROM u WHERE below(u.a) = 1; SELECT below((SELECT max(a) FROM u));
		WITH t AS (SELECT 0 AS a) SELECT below(3); SELECT below(below(2));
		REFUSED SELECT below(a) FROM u; REFUSED FROM u WHERE below(a) = 1; REFUSED SELECT below(t.a) FROM t; REFUSED SELECT below(plus(a)) FROM u;
		CREATE MACRO relay(p) AS below(p); SELECT relay(u.a) FROM u; REFUSED SELECT relay(a) FROM u;
		CREATE MACRO shifted(l, n) AS list_transform(l, lambda a: a + n); SELECT shifted([100], c), shifted([a], u.a) FROM u WHERE false;
		SELECT shifted([100], c), shifted([100], u.a) FROM u; REFUSED SELECT shifted([100], a) FROM u; SELECT shifted([a for a in [1]], 2);
		CREATE MACRO hidden(n, l) AS [n + 1 for n in l] || [n]; SELECT hidden(100, [1]); SELECT list_transform([1], lambda q: plus(q))`,
	"table macros": `
		FROM under(2); SELECT w.k FROM under(n := 1 + 1) AS w(k); FROM u, under(u.a); FROM under((SELECT 1)); WITH t AS (SELECT -5 AS a) FROM under(2);
		SELECT under.a FROM under(1); FROM under(1), under(2); FROM under(plus(-3)); REFUSED FROM u, under(a);
		CREATE MACRO firsts(n) AS TABLE SELECT -a, b FROM t ORDER BY n LIMIT n; FROM firsts(1);
		CREATE MACRO named(n) AS TABLE SELECT a AS n FROM t ORDER BY n DESC LIMIT 1; FROM named(1);
		CREATE MACRO clash(a) AS TABLE SELECT a, t.a FROM t; FROM clash(2);
		CREATE MACRO both_of(n) AS TABLE WITH c AS (FROM under(n)) SELECT a FROM c UNION ALL SELECT a FROM v; FROM both_of(2);
		CREATE VIEW w AS FROM under(2); WITH t AS (SELECT -5 AS a) FROM w`,
}

func TestAnswersAreDuckDBs(t *testing.T) {
	tier.Slow(t)
	for name, script := range cases {
		t.Run(name, func(t *testing.T) {
			w := &world{t: t, real: open(t), flat: open(t), defined: map[ddl.Key]ddl.Definition{}}
			statements, _ := sqltext.Split(base + script + ";")
			for _, sql := range statements {
				w.play(sql)
			}
		})
	}
}

func open(t *testing.T) *duck.DB {
	db, err := duck.Open("SET threads = 1;")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// A world has one DuckDB with real views, macros and schemas, and one with only tables, as the planner has.
type world struct {
	t          *testing.T
	real, flat *duck.DB
	defined    map[ddl.Key]ddl.Definition
	path       []string
}

func (w *world) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) play(sql string) {
	if path, ok := strings.CutPrefix(sql, "PATH "); ok {
		w.path = strings.Split(path, ",")
		w.must(w.real.Exec("SET search_path = " + sqltext.Quote(path)))
		return
	}
	s, err := ddl.Parse(sql)
	if w.must(err); s == nil {
		w.compare(sql)
		return
	}
	w.must(w.real.Exec(sql))
	s.Schema = cmp.Or(s.Schema, ddl.Public)
	key := s.Key()
	delete(w.defined, key)
	switch {
	case s.Verb == ddl.Alter:
		s.Name = s.NewName
		w.must(w.flat.Exec(fmt.Sprintf("ALTER TABLE %q RENAME TO %q", key, s.Key())))
	case s.Verb == ddl.Drop:
		return
	case s.Kind == ddl.Table:
		w.must(w.flat.Exec(fmt.Sprintf("CREATE OR REPLACE TABLE %q AS %s", key, s.Query)))
	}
	w.defined[s.Key()] = s.Definition
}

func (w *world) compare(sql string) {
	sql, refused := strings.CutPrefix(sql, "REFUSED ")
	want, wantErr := answer(w.real, sql)
	res := w.expand(sql)
	if refused {
		if wantErr != nil || res.Refusal == "" {
			w.t.Errorf("%s\nshould be refused by braid alone; DuckDB says %v, and braid %q", sql, wantErr, res.Refusal)
		}
		return
	}
	got, err := answer(w.flat, cmp.Or(res.SQL, sql))
	if res.Refusal != "" {
		got, err = "", &syntax.Refusal{Reason: res.Refusal}
	}
	if got != want || (err == nil) != (wantErr == nil) {
		w.t.Errorf("%s\nbecame %s\n got %s %v\nwant %s %v", sql, res.SQL, got, err, want, wantErr)
	} else if err != nil {
		w.t.Logf("both refuse %s", sql)
	}
}

// expand looks up only what is asked for, as the service does.
func (w *world) expand(sql string) expand.Result {
	req := expand.Request{SQL: sql, SearchPath: w.path}
	for {
		res, err := expand.Query(w.flat.Texts, req)
		w.must(err)
		known := len(req.Known)
		for _, key := range res.Asked {
			if d, ok := w.defined[key]; ok && !slices.ContainsFunc(req.Known, func(k ddl.Definition) bool { return k.Key() == key }) {
				req.Known = append(req.Known, d)
			}
		}
		if len(req.Known) == known {
			return res
		}
	}
}

// answer gives the names and types of a query's columns, and its rows in no particular order.
func answer(db *duck.DB, sql string) (string, error) {
	columns, err := db.Texts("DESCRIBE " + sql)
	if err != nil {
		return "", err
	}
	rows, err := db.Texts(sql)
	if err != nil {
		return "", err
	}
	slices.SortFunc(rows, slices.Compare)
	return fmt.Sprint(columns, rows), nil
}

func TestDefinitionsThatDoubleAreRefused(t *testing.T) {
	tier.Slow(t)
	w := &world{t: t, flat: open(t), defined: map[ddl.Key]ddl.Definition{}}
	for i := range 40 {
		d := ddl.Definition{Kind: ddl.View, Schema: ddl.Public, Name: fmt.Sprint("v", i), Query: fmt.Sprintf("FROM v%d UNION FROM v%[1]d", i+1)}
		w.defined[d.Key()] = d
	}
	if res := w.expand("FROM v28"); !strings.Contains(res.Refusal, "more than") {
		t.Errorf("the refusal is %q", res.Refusal)
	}
}
