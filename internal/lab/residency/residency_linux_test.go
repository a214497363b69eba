package residency

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

func TestNoPlanSendsAMarkedValueOut(t *testing.T) {
	w := start(t)
	w.step("load", func(w world) {
		w.declare("customers")
		w.loadAll()
		w.declare("locals")
		w.load("a", "locals", customers(true, 0, 150000))
		w.load("b", "locals", customers(true, 150000, 300000))
	})
	for _, shape := range shapes {
		w.step(shape.name, func(w world) {
			explained := w.ask("explain", shape.sql)
			if !strings.Contains(explained, shape.rule) {
				w.t.Errorf("the plan does not use %s:\n%s", shape.rule, explained)
			}
			if shape.free {
				w.run(shape.sql, shape.placement, "e")
			} else {
				w.refused("must stay at a, b, c", "get", w.run(shape.sql, shape.placement, "c").Id, filepath.Join(w.t.TempDir(), "rows.csv"))
			}
		})
	}
	w.checkMemory()
}

func TestNoCommandShowsAMarkedValueOutside(t *testing.T) {
	w := start(t, scenario.FullMesh(labtest.Sites(5, 1), 8, 4)...) // slices are made only where links bind
	w.step("declarations", declarations)
	w.step("tables that grow", tablesThatGrow)
	w.step("errors", failingJobs)
	w.step("programs", programs)
	w.step("attached tables", attachedTables)
	w.step("copies and views", copiesAndViews)
	w.step("Postgres and Flight", otherProtocols)
	w.step("a folder", folderOfJobs)
	w.step("slices", recurringJobs)
	w.step("compaction", compaction)
	w.step("listings", listings)
	w.checkMemory()
	t.Run("without the rule", func(t *testing.T) {
		w.t, w.Cluster = t, w.For(t)
		withoutTheRule(w)
	})
}

func declarations(w world) {
	w.refused("at least two sites", "declare", "customers", "--stay-in", "a,a")
	w.refused(`no site "x"`, "declare", "customers", "--stay-in", "a,x")
	w.refused("--stay-in is empty", "declare", "customers", "--stay-in", "")
	w.declare("customers")
	if described := w.ask("tables", "customers"); !strings.Contains(described, "values of account, email stay at a, b, c") {
		w.t.Errorf("before its first load the table is described as\n%s", described)
	}
	w.loadAll()
	w.refused("does not have", "declare", "customers", "--stay-in", region, "--columns", "emial")
	w.ask("declare", "customers", "--sites", "a,b,d")
	w.ask("declare", "customers", "--end")

	w.declare("folders")
	dir := filepath.Join(w.t.TempDir(), "folders")
	w.Must(oracle.Write(filepath.Join(dir, "email="+textMark, "rows.parquet"), "SELECT 1 AS account"))
	for _, path := range []string{dir, filepath.Join(dir, "email="+textMark)} {
		if _, err := w.Braid(w.Context(), "a", "load", "folders", path); err == nil || !strings.Contains(err.Error(), "cannot name a partition") {
			w.t.Errorf("a load that is partitioned by email gave %v", err)
		}
	}
}

func failingJobs(w world) {
	for _, sql := range []string{
		"SELECT count(*) FROM customers WHERE email::INT > 0 AND id < 60000",
		"SELECT sum(account::INT) FROM customers",
		"SELECT tier FROM customers GROUP BY 1 HAVING max(email)::DATE > DATE '2027-01-01'",
		"SELECT count(*) FROM customers WHERE id < 60000 AND error(email)",
		"SELECT count(*) FROM orders o JOIN customers c ON c.id = customer WHERE c.id < 60000 AND (email || note)::INT > 0",
	} {
		w.refused("only in the log of node", "sql", sql)
	}
	if log, err := os.ReadFile(w.Nodes("a")[0].Log()); !hasMark(log) {
		w.t.Errorf("the region's log does not have the whole error (%v)", err)
	}
}

func programs(w world) {
	submit := func(table, mapper, reducer string) *api.Job {
		job, err := w.At("e").Submit(w.Context(), &api.SubmitRequest{Program: &api.Program{Table: table, Mapper: mapper, Reducer: reducer}})
		w.Must(err)
		return w.Wait(job)
	}
	if job := submit("visits", "tail -1", "cat"); strings.Contains(job.Reason, confine.ErrUnavailable.Error()) {
		w.t.Skip(job.Reason)
	}
	job := submit("customers", "cut -f3,4", "cat")
	if job.Rows != 70000 {
		w.t.Errorf("the program ended as %v", job)
	}
	w.ask("explain", "--json", job.Id)
	w.refused("must stay at", "get", job.Id, filepath.Join(w.t.TempDir(), "rows.csv"))
	for _, job := range []*api.Job{submit("customers", "cut -f3 >&2; exit 1", "cat"), submit("customers", "cut -f3,4", "cat >&2; exit 1")} {
		if hasMark([]byte(job.Reason)) || !strings.Contains(job.Reason, "only in the log of node") {
			w.t.Errorf("a program that fails ended with %.300q", job.Reason)
		}
	}
}

func attachedTables(w world) {
	dir := filepath.Join(w.shared, "leads")
	files := []string{filepath.Join(dir, "0.parquet"), filepath.Join(dir, "1.parquet")}
	w.Must(oracle.Write(files[0], customers(true, 0, 5000)))
	w.ask("declare", "leads", "--stay-in", "a,b")
	w.Do("a", "attach", "leads", dir)
	w.Must(oracle.Write(files[1], customers(true, 5000, 9000))) // which the job's own listing finds
	*w.input = append(*w.input, scenario.Folder{Site: "a", Table: "leads", Dir: dir, Files: files})
	w.run("SELECT count(DISTINCT email) AS n FROM leads JOIN customers USING (email, id)", "", "e")
	w.run("SELECT tier, max(l.email) AS email FROM leads l JOIN orders ON l.id = customer GROUP BY 1", "", "b")

	w.ask("declare", "apart", "--stay-in", "b,c")
	w.load("c", "apart", customers(true, 0, 100))
	_, err := w.At("e").Submit(w.Context(), &api.SubmitRequest{Sql: "SELECT l.email, a.email FROM leads l JOIN apart a USING (id)"})
	if err == nil || !strings.Contains(err.Error(), "values of apart and leads must stay at b") {
		w.t.Errorf("a job whose output has only one site to be at gave %v", err)
	}
	w.run("SELECT count(*) AS n FROM leads JOIN apart USING (email)", "", "e")

	w.Must(os.WriteFile(filepath.Join(dir, "2.csv"), []byte("id,tier,email,account\n"+textMark+",1,"+textMark+",1\n"), 0o644))
	w.refused("only in the log of node a/0", "sql", "SELECT count(*) FROM leads")
}

func copiesAndViews(w world) {
	w.ask("sql", "CREATE SCHEMA mart")
	w.ask("sql", "CREATE MACRO shout(x) AS upper(x)")
	w.ask("sql", "CREATE VIEW renamed AS SELECT id, tier, shout(email) AS contact, account + 1 AS next FROM customers")
	w.ask("sql", "CREATE TABLE stg AS FROM renamed")
	w.ask("sql", "CREATE TABLE mart.second AS SELECT id, tier, {'c': contact} AS nested FROM stg")
	w.ask("sql", "ALTER TABLE mart.second RENAME TO third")
	w.ask("sql", "CREATE TABLE tiers AS SELECT id, tier FROM stg")
	for _, sql := range []string{"FROM stg", "SELECT contact FROM stg LIMIT 3", "FROM mart.third WHERE id = 5", "SELECT s FROM stg s", "FROM renamed",
		"SELECT contact AS x, tier AS x FROM stg ORDER BY id", `SELECT contact AS "İ", tier AS "i" FROM stg ORDER BY id`} {
		w.refused("must stay at a, b, c", "sql", sql)
	}
	w.refused("must stay at a, b, c", "get", "--unconfirmed", "mart.third", filepath.Join(w.t.TempDir(), "rows.csv"))
	w.refused("only in the log of node", "sql", "SELECT id FROM stg WHERE id < 100 AND contact::INT = 1")
	w.refused("no loaded or attached table", "declare", "stg", "--stay-in", region)
	for _, sql := range []string{"SELECT tier FROM mart.third WHERE id = 5", "SELECT tier FROM tiers WHERE id = 5"} {
		if rows := w.ask("sql", sql); !strings.HasSuffix(rows, "tier\n5\n") {
			w.t.Errorf("%s gave %q", sql, rows)
		}
	}
	if rows := w.Do("c", "sql", "SELECT contact FROM stg WHERE id = 5"); !hasMark([]byte(rows)) {
		w.t.Errorf("inside the region the query gave %q", rows)
	}

	w.ask("sql", "CREATE TABLE domains AS SELECT DISTINCT split_part(email, '@', 2) AS domain FROM customers")
	w.refused("braid release", "sql", "FROM domains")
	w.ask("release", "domains")
	if rows := w.ask("sql", "SELECT max(domain) FROM domains"); !strings.Contains(rows, "example.com") {
		w.t.Errorf("the released table gave %q", rows)
	}
	w.ask("sql", "CREATE OR REPLACE TABLE domains AS SELECT email AS domain FROM customers")
	w.refused("braid release", "sql", "FROM domains")
}

func otherProtocols(w world) {
	python := labtest.Python(w.t, "adbc_driver_flightsql", "pyarrow", "psycopg")
	for _, script := range []string{
		"import psycopg, sys; print(psycopg.connect().execute(sys.argv[1]).fetchall())",
		"import psycopg, sys\nwith psycopg.connect().cursor().copy(f'COPY ({sys.argv[1]}) TO STDOUT') as rows: print(*map(bytes, rows))",
		"import json, os, sys; from adbc_driver_flightsql import dbapi\n" +
			"with dbapi.connect(os.environ['BRAID_FLIGHT_URI'], json.loads(os.environ['BRAID_FLIGHT_OPTIONS']), autocommit=True) as c, c.cursor() as q:\n" +
			"    q.execute(sys.argv[1]); print(q.fetchall())",
	} {
		for _, sql := range []string{"FROM stg", "SELECT max(email) FROM customers"} {
			w.refused("must stay at a, b, c", "env", "--", python, "-c", script, sql)
		}
		if rows := w.ask("env", "--", python, "-c", script, "SELECT count(contact) FROM stg"); !strings.Contains(rows, "70000") {
			w.t.Errorf("%s\nprinted %q", script, rows)
		}
	}
}

func tablesThatGrow(w world) {
	w.ask("sql", "CREATE TABLE thinned PARTITIONED BY (tier) AS FROM customers WHERE id < 7000")
	w.ask("sql", "DELETE FROM thinned WHERE tier < 4") // so that it is compacted once it has rested
	w.ask("sql", "CREATE TABLE grown PARTITIONED BY (page) AS SELECT email, page FROM visits WHERE page < 3")
	w.ask("sql", "FROM grown LIMIT 1")
	w.ask("sql", "INSERT INTO grown SELECT email, tier FROM customers")
	for _, sql := range []string{"FROM grown", "FROM grown WHERE page = 5 LIMIT 1", "SELECT max(email) FROM grown"} {
		w.refused("must stay at a, b, c", "sql", sql)
	}
	w.refused("must stay at a, b, c", "get", "grown", filepath.Join(w.t.TempDir(), "rows.csv"))
	w.ask("sql", "DELETE FROM grown WHERE email LIKE '%hot@%'")
	w.ask("sql", "UPDATE grown SET email = upper(email) WHERE page = 1")
	w.ask("sql", "INSERT OVERWRITE grown PARTITION (page = 2) SELECT email FROM customers WHERE id < 500")
	w.ask("sql", "CREATE TABLE regrown AS FROM grown")
	const using = " g USING (FROM customers WHERE id % 10 = 1) c ON g.email = c.email "
	w.ask("sql", "MERGE INTO grown"+using+"WHEN MATCHED AND tier = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET email = account")
	w.ask("sql", "MERGE INTO grown"+using+"WHEN NOT MATCHED THEN INSERT VALUES (c.email, c.tier)")
	w.ask("sql", "MERGE INTO regrown"+using+"WHEN MATCHED THEN UPDATE SET page = 9 WHEN NOT MATCHED THEN INSERT VALUES (c.email, 8)")
	w.refused("must stay at a, b, c", "sql", "FROM regrown")
	w.ask("sql", "SELECT page, count(DISTINCT email) FROM grown GROUP BY 1")
	w.refused("partition", "sql", "CREATE TABLE by_email PARTITIONED BY (email) AS FROM customers WHERE id < 3")
	w.refused("partition", "sql", "INSERT INTO grown SELECT 'nobody', account FROM customers WHERE id < 3")

	w.ask("sql", "CREATE TABLE lengths AS SELECT max(length(email)) AS n FROM customers")
	w.ask("sql", "INSERT INTO lengths SELECT min(length(email)) FROM customers")
	w.ask("release", "lengths")
	w.ask("sql", "FROM lengths ORDER BY 1")
	w.ask("sql", "INSERT INTO lengths SELECT max(account) FROM customers")
	w.refused("must stay at a, b, c", "sql", "FROM lengths")
}

func compaction(w world) {
	labtest.Eventually(w.t, func() error {
		for job := range strings.Lines(w.ask("jobs", "--json", "--limit", "0")) {
			if strings.Contains(job, "COMPACT") && strings.Contains(job, "thinned") && strings.Contains(strings.ToLower(job), `"finished"`) {
				return nil
			}
		}
		return errors.New("the table has not been compacted")
	})
	w.refused("must stay at a, b, c", "get", "thinned", "-")
	if rows := w.ask("sql", "SELECT count(email), max(id) FROM thinned"); !strings.Contains(rows, "3000,6999") {
		w.t.Errorf("the compacted table gave %q", rows)
	}
}

// folderOfJobs has jobs and statements that are recorded before their inputs exist.
func folderOfJobs(w world) {
	dir := w.t.TempDir()
	for name, sql := range map[string]string{
		"picked": "SELECT id, email FROM customers WHERE tier = 1",
		"make":   "CREATE TABLE nightly AS FROM picked",
		"newest": "SELECT max(email) AS email FROM nightly",
		"tally":  "SELECT count(email) AS n FROM nightly",
	} {
		w.Must(os.WriteFile(filepath.Join(dir, name+".sql"), []byte(sql), 0o644))
	}
	w.ask("submit", "--wait", dir)
	for _, name := range []string{"picked", "nightly", "newest"} {
		w.refused("must stay at a, b, c", "get", name, "-")
	}
	if rows := w.ask("get", "tally", "-"); !strings.Contains(rows, "10000") {
		w.t.Errorf("the count is %q", rows)
	}
}

// recurringJobs runs each query on four nights. Only the first can have slices, and the others recur for as long as that takes.
func recurringJobs(w world) {
	w.declare("logins")
	queries := func(day int) []string {
		rows := fmt.Sprintf("(FROM logins WHERE day BETWEEN '2027-01-0%d' AND '2027-01-0%d') l", day-1, day)
		return []string{
			"SELECT md5(id::TEXT) AS k, count(*) AS n FROM " + rows + " GROUP BY 1",
			"SELECT email, count(*) AS n FROM " + rows + " GROUP BY 1",
			"SELECT note, email FROM orders LEFT JOIN " + rows + " ON l.id = customer",
		}
	}
	for day := 1; day <= 4; day++ {
		labtest.Eventually(w.t, func() error {
			if day == 4 && !strings.Contains(w.ask("explain", queries(day)[0]), " of logins, for ") {
				return errors.New("the job has no slice")
			}
			return nil
		})
		for i, site := range []piece.Site{"a", "b", "d"} {
			w.load(site, fmt.Sprint("logins/day=2027-01-0", day), customers(site != "d", 5000*day+20000*i, 5000*day+20000*i+20000))
		}
		for i := 0; i < len(queries(day)) && day > 1; i++ {
			w.run(queries(day)[i], "", "c")
		}
	}
}

func listings(w world) {
	w.refused("run this at", "loads", "customers", "--lost")
	for _, command := range []string{"tables --json", "tables customers", "loads customers --json", "jobs --json", "nodes"} {
		w.ask(strings.Fields(command)...)
	}
	_, _ = w.try("doctor") // it fails on a busy machine
	backup := filepath.Join(w.t.TempDir(), "backup")
	w.ask("backup", backup)
	if coding, err := searchFile(backup); coding != "" || err != nil {
		w.t.Errorf("the backup has a marked value (%s), or gave %v", coding, err)
	}
}

// withoutTheRule shows that each kind of leak is found, by taking out the one thing that every guard goes by.
func withoutTheRule(w world) {
	w.ask("declare", "customers", "--end-stay-in")
	finds := func(where string, cause func()) {
		labtest.Eventually(w.t, func() error {
			cause()
			if found := w.watch.search(); !slices.ContainsFunc(found, func(file string) bool { return strings.Contains(file, where) }) {
				return fmt.Errorf("no mark was found in %s, but in %v", where, found)
			}
			return nil
		})
	}
	finds("(lanes)", func() {
		// The matching might keep the marked keys at home by itself, since they all lie there.
		w.Do("e", "sql", "--placement", "hash,no-copies,no-sieves", "SELECT count(*) FROM customers JOIN visits USING (email) WHERE account > page")
	})
	// An output's two sites are chosen by the links' measured rates, so only another rule makes sure that one is outside.
	w.ask("declare", "emigrants", "--stay-in", "a,d", "--columns", "email,account")
	w.load("a", "emigrants", customers(true, 0, 70))
	finds("(Parquet)", func() { w.Wait(w.Submit("e", "SELECT email FROM emigrants")) })
	w.load("a", "customers", customers(true, 70000, 70010))
	finds("ledger", func() {})
	finds(".log", func() { w.Wait(w.Submit("e", "SELECT error(email) FROM customers WHERE id < 60000")) })
	if !hasMark([]byte(w.Do("e", "sql", "FROM stg WHERE id = 5"))) {
		w.t.Error("a reply has no mark")
	}
	if os.Geteuid() == 0 && len(w.marksInMemory()) == 0 {
		w.t.Error("no node's memory has a mark")
	}
}
