package plan_test

import (
	"database/sql"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	_ "github.com/duckdb/duckdb-go/v2"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan"
)

var (
	pool *kernel.Pool
	now  = time.Date(2027, 1, 4, 23, 30, 0, 0, time.UTC)
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	serveOracleIfAsked()
	dir, err := os.MkdirTemp("", "braid-plan")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	pool = kernel.NewPool(kernel.Config{Slots: 6, Memory: 6 << 30, Dir: dir})
	defer pool.Close()
	m.Run()
}

// A world is tables that lie both in one plain DuckDB and, as splits, at several sites.
type world struct {
	db     *sql.DB
	script string // that made the tables
	dir    string
	sites  int
	tables []plan.Table
	splits map[string][][]piece.Split // by table and site
	paths  map[piece.Hash]string
}

func newWorld(t testing.TB, sites int, script string) *world {
	t.Helper()
	db, err := sql.Open("duckdb", "?threads=2&async_threads=0")
	check(t, err)
	t.Cleanup(func() { db.Close() })
	w := &world{db: db, script: script, dir: t.TempDir(), sites: sites, splits: map[string][][]piece.Split{}, paths: map[piece.Hash]string{}}
	_, err = db.Exec("SET GLOBAL TimeZone = 'UTC';" + script)
	check(t, err)
	return w
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (w *world) describe(t testing.TB, name string) plan.Table {
	t.Helper()
	described, err := w.rows("SELECT column_name, column_type FROM (DESCRIBE " + name + ")")
	check(t, err)
	table := plan.Table{Name: name}
	for _, row := range described {
		table.Columns = append(table.Columns, piece.Column{Name: row[0], Type: row[1]})
	}
	return table
}

// spread loads a table as so many splits a site. Where is SQL for a row's site.
func (w *world) spread(t testing.TB, name, where string, splits int) {
	t.Helper()
	table := w.describe(t, name)
	w.splits[name] = make([][]piece.Split, w.sites)
	for site := range w.sites {
		for i := range splits {
			rows := fmt.Sprintf("FROM %s WHERE (%s) = %d QUALIFY ntile(%d) OVER (ORDER BY rowid) = %d ORDER BY rowid", name, where, site, splits, i+1)
			w.splits[name][site] = append(w.splits[name][site], w.convert(t, rows, table.Columns)...)
		}
		if held := w.splits[name][site]; len(held) > 0 {
			table.Sites = append(table.Sites, plan.Summarize(piece.Site(fmt.Sprint("site", site)), held))
		}
	}
	w.tables = append(w.tables, table)
}

func (w *world) convert(t testing.TB, query string, columns []piece.Column) (splits []piece.Split) {
	t.Helper()
	dir, err := os.MkdirTemp(w.dir, "")
	check(t, err)
	source := dir + ".parquet"
	_, err = w.db.Exec(fmt.Sprintf("COPY (%s) TO '%s'", query, source))
	check(t, err)
	defer os.Remove(source)
	converted, err := pool.Convert(t.Context(), kernel.Conversion{Sources: []kernel.Source{{Path: source}}, Columns: columns, Dir: dir})
	check(t, err)
	for _, c := range converted {
		split := piece.Split{File: piece.File{Size: sizeOf(c.Path)}, Rows: c.Rows, Stats: c.Stats}
		copy(split.Hash[:], filepath.Base(dir)+filepath.Base(c.Path))
		w.paths[split.Hash] = c.Path
		splits = append(splits, split)
	}
	return splits
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		panic(err)
	}
	return info.Size()
}

const null = "<null>"

// rows runs a query in plain DuckDB.
func (w *world) rows(query string) (all [][]string, err error) {
	rows, err := w.db.Query("SELECT coalesce(COLUMNS(*)::VARCHAR, '" + null + "') FROM (" + strings.TrimRight(query, "; \n") + "\n)")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, _ := rows.Columns()
	for rows.Next() {
		row, cells := make([]string, len(names)), make([]any, len(names))
		for i := range row {
			cells[i] = &row[i]
		}
		if err := rows.Scan(cells...); err != nil {
			return nil, err
		}
		all = append(all, row)
	}
	return all, rows.Err()
}

// unoptimized is rows without DuckDB's optimizer. Nothing else may use the world meanwhile.
func (w *world) unoptimized(query string) ([][]string, error) {
	must(w.db.Exec("SET disabled_optimizers = '" + must(w.rows("SELECT string_agg(name, ',') FROM duckdb_optimizers()"))[0][0] + "'"))
	defer func() { must(w.db.Exec("RESET disabled_optimizers")) }()
	return w.rows(query)
}

// differ says how two answers differ, or gives "". Only floats may be inexact.
func differ(got, want [][]string, columns []piece.Column, ordered bool) string {
	if len(got) != len(want) {
		return fmt.Sprintf("%d rows, want %d", len(got), len(want))
	}
	number := func(row []string, i int) (float64, bool) {
		x, err := strconv.ParseFloat(row[i], 64)
		return x, err == nil && (columns[i].Type == "DOUBLE" || columns[i].Type == "FLOAT")
	}
	compare := func(a, b []string) int {
		for i := range a {
			x, floatX := number(a, i)
			y, floatY := number(b, i)
			switch {
			case a[i] == b[i], floatX && floatY && near(x, y):
			case floatX && floatY && x < y:
				return -1
			case floatX && floatY && x > y:
				return 1
			case floatX != floatY || floatX: // one is NULL or NaN
				return strings.Compare(rank(a[i]), rank(b[i]))
			default:
				return strings.Compare(a[i], b[i])
			}
		}
		return 0
	}
	if !ordered {
		got, want = slices.SortedFunc(slices.Values(got), compare), slices.SortedFunc(slices.Values(want), compare)
	}
	for i := range got {
		if compare(got[i], want[i]) != 0 {
			return fmt.Sprintf("row %d of %d is %q, want %q", i, len(got), got[i], want[i])
		}
	}
	return ""
}

// near reports whether a float is the wanted one but for rounding. The tolerance grows with the
// wanted value, so an infinite one must be matched exactly.
func near(got, want float64) bool {
	if math.IsInf(want, 0) || math.IsNaN(want) {
		return got == want || math.IsNaN(got) && math.IsNaN(want)
	}
	return math.Abs(got-want) <= 1e-9*(1+math.Abs(want))
}

func TestAnswersDifferUnlessFloatsAreNear(t *testing.T) {
	values := []string{"inf", "-inf", "nan", "1e308", "1", "0", null}
	for _, got := range values {
		for _, want := range values {
			if problem := differ([][]string{{got}}, [][]string{{want}}, []piece.Column{{Type: "DOUBLE"}}, true); (problem == "") != (got == want) {
				t.Errorf("%s for %s gave %q", got, want, problem)
			}
		}
	}
}

func rank(float string) string {
	if float == null || strings.HasSuffix(float, "nan") {
		return strings.TrimPrefix(float, "-")
	}
	return ""
}
