package dml_test

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	_ "github.com/duckdb/duckdb-go/v2"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/plan/dml"
	"braid/internal/plan/expand"
	"braid/internal/plan/syntax"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const settings = "SET threads = 1; SET TimeZone = 'UTC';"

func open(t testing.TB, script string) *duck.DB {
	db := must(duck.Open(settings + "ATTACH ':memory:' AS numbered;" + script))
	t.Cleanup(db.Close)
	return db
}

// A statement changes the table t.
type statement struct {
	sql string
	// plain is the same for DuckDB, where that has no such statement. Its last part gives the count.
	plain []string
	// mayBeAmbiguous is set if several source rows may match one row. DuckDB then counts the pairs.
	mayBeAmbiguous bool
}

// A subject has a table t, and carries out statements on it.
type subject interface {
	write(sql string) (count string, err error)
	// rows gives the first column of a query.
	rows(query string) []string
}

const ambiguity = "several source rows match one row"

// contents spells each row, so that 0.0 differs from -0.0 and NULL from 'NULL'.
const contents = "SELECT CAST(t AS VARCHAR) FROM t"

// play gives a statement to a subject and to DuckDB. It says what came of it, or else how they differ.
func play(subject subject, oracle oracle, s statement) (outcome string, _ error) {
	got, err := subject.write(s.sql)
	if outcome = "ambiguous"; !s.mayBeAmbiguous || !strings.Contains(fmt.Sprint(err), ambiguity) {
		want, wantErr := oracle.run(s)
		switch {
		case (err == nil) != (wantErr == nil):
			return "", fmt.Errorf("%s\ngave %v\nand in DuckDB %v", s.sql, err, wantErr)
		case err != nil:
			outcome = "failed"
		case got != want && !s.mayBeAmbiguous:
			return "", fmt.Errorf("%s\ncounts %s rows, and in DuckDB %s", s.sql, got, want)
		case got == "0":
			outcome = "changed nothing"
		default:
			outcome = must(ddl.Parse(s.sql)).Tag()
		}
	}
	rows, want := slices.Sorted(slices.Values(subject.rows(contents))), slices.Sorted(slices.Values(oracle.rows(contents)))
	if !slices.Equal(rows, want) {
		for _, row := range slices.Clone(rows) { // show only those that differ
			if i, j := slices.Index(rows, row), slices.Index(want, row); j >= 0 {
				rows, want = slices.Delete(rows, i, i+1), slices.Delete(want, j, j+1)
			}
		}
		return "", fmt.Errorf("%s\nleft\n%s\nand in DuckDB\n%s", s.sql, strings.Join(rows, "\n"), strings.Join(want, "\n"))
	}
	return outcome, nil
}

// An oracle is DuckDB with tables of its own. Only this driver gives a statement's count.
type oracle struct{ *sql.DB }

func newOracle(t testing.TB, script string) oracle {
	db := must(sql.Open("duckdb", ""))
	t.Cleanup(func() { db.Close() })
	db.SetMaxOpenConns(1)
	must(db.Exec(settings + script))
	return oracle{db}
}

func (o oracle) run(s statement) (count string, _ error) {
	if s.plain == nil {
		s.plain = []string{s.sql}
	}
	tx := must(o.Begin())
	for _, text := range s.plain {
		result, err := tx.Exec(text)
		if err != nil {
			return "", errors.Join(err, tx.Rollback())
		}
		count = fmt.Sprint(must(result.RowsAffected()))
	}
	return count, tx.Commit()
}

func (o oracle) rows(query string) (cells []string) {
	for rows := must(o.Query(query)); rows.Next(); {
		cells = append(cells, "")
		must(0, rows.Scan(&cells[len(cells)-1]))
	}
	return cells
}

// A model runs a statement's query in DuckDB, and publishes its rows as the ledger would.
type model struct {
	db            *duck.DB
	partitionedBy []string
	defined       []ddl.Definition
	// spoil plants a bug in each query.
	spoil *strings.Replacer
}

func (m *model) rows(query string) (cells []string) {
	for _, row := range must(m.db.Texts(query)) {
		cells = append(cells, row[0])
	}
	return cells
}

func (m *model) expand(sql string) (string, error) {
	res := must(expand.Query(m.db.Texts, expand.Request{SQL: sql, Known: m.defined}))
	if res.Refusal != "" {
		return "", errors.New(res.Refusal)
	}
	return cmp.Or(res.SQL, sql), nil
}

func (m *model) rewrite(s *ddl.Statement) (res dml.Result, err error) {
	s.Schema = "main"
	req, probed := dml.Request{Statement: *s, PartitionedBy: m.partitionedBy}, dml.Probed{}
	for _, row := range must(m.db.Texts("DESCRIBE t")) {
		req.Columns = append(req.Columns, piece.Column{Name: row[0], Type: row[1]})
	}
	if probe := dml.Probe(*s); probe != "" {
		if probe, err = m.expand(probe); err != nil {
			return res, err
		} else if _, err = m.db.Texts("DESCRIBE " + probe); err != nil {
			return res, err
		}
		probed = dml.Probed{Tree: must(syntax.Parse(m.db.Texts, probe)), Columns: m.rows("DESCRIBE " + probe)}
		probed.Types = m.rows("SELECT column_type FROM (DESCRIBE " + probe + ")")
	}
	if res, err = dml.Rewrite(m.db.Texts, req, probed); err != nil {
		return res, err
	} else if m.spoil != nil {
		res.SQL = m.spoil.Replace(res.SQL)
	}
	res.SQL, err = m.expand(res.SQL)
	return res, err
}

// numberedTable finds where a query reads t with its rows' numbers, which the planner would supply.
var numberedTable = regexp.MustCompile(`(?:"?main"?\.)?"?t"? AS ("?\w+"?) ?\([^()]*braid_row\)`)

// checkDead does what a census and the ledger do: each dead row must be named once, and with its partition.
func (m *model) checkDead() error {
	var by []piece.Column
	for _, name := range m.partitionedBy {
		by = append(by, piece.Column{Name: name, Type: m.rows("SELECT column_type FROM (DESCRIBE t) WHERE column_name = '" + name + "'")[0]})
	}
	wrong := m.rows("SELECT braid_dead::VARCHAR FROM (SELECT braid_dead, braid_dead_partition FROM output WHERE braid_dead IS NOT NULL EXCEPT ALL SELECT rowid, " + piece.PartitionSQL(by) + " FROM t)")
	if len(wrong) > 0 {
		return fmt.Errorf("the rows %v are named twice, or in another partition", wrong)
	}
	return nil
}

func (m *model) write(sql string) (count string, err error) {
	s, err := ddl.Parse(sql)
	if err != nil {
		return "", err
	}
	res, err := m.rewrite(s)
	if err == nil {
		err = m.db.Exec("CREATE OR REPLACE VIEW numbered.main.t AS SELECT *, rowid AS braid_row FROM memory.main.t")
	}
	if err == nil {
		err = m.db.Exec("CREATE OR REPLACE TABLE output AS " + numberedTable.ReplaceAllString(strings.ReplaceAll(res.SQL, "main.t.", "t."), "numbered.main.t AS $1"))
	}
	if err != nil {
		return "", err
	}
	stored, counted, replaced, same := "FROM output", "count(*)", "false", "true"
	for _, column := range m.partitionedBy {
		same += fmt.Sprintf(" AND t.%s IS NOT DISTINCT FROM output.%[1]s", column)
	}
	switch {
	case s.Verb != ddl.Insert:
		stored, counted = "SELECT COLUMNS(lambda c: c NOT LIKE 'braid_%') FROM output WHERE NOT braid_marker", "coalesce(sum(braid_changed), 0)"
		replaced = "EXISTS (FROM output WHERE braid_marker AND " + same + ")"
		if slices.Contains(m.rows("DESCRIBE output"), piece.DeadColumn) {
			replaced = "rowid IN (SELECT braid_dead FROM output)"
			if err := m.checkDead(); err != nil {
				return "", err
			}
		}
	case res.Dynamic:
		replaced = "EXISTS (FROM output WHERE " + same + ")"
	case s.Write.Overwrite:
		replaced = "true"
		for _, fixed := range res.Fixed {
			replaced += fmt.Sprintf(" AND %s IS NOT DISTINCT FROM %s", fixed.Column.Name, fixed.Value)
		}
	}
	must(m.db.Script("CREATE OR REPLACE TABLE stored AS " + stored))
	if columns := m.rows("SELECT replace(sql[instr(sql, '('):], ' COLLATE nocase', '') FROM duckdb_tables() WHERE table_name IN ('stored', 't')"); columns[0] != columns[1] {
		return "", fmt.Errorf("the query's columns are not the table's: %q", columns)
	}
	must(m.db.Script("DELETE FROM t WHERE " + replaced + "; INSERT INTO t FROM stored"))
	return m.rows("SELECT (" + counted + ")::VARCHAR FROM output")[0], nil
}
