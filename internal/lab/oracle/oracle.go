// Package oracle is plain single-machine DuckDB: it makes test data, and says
// whether an output is the answer that a query has over all of its input.
// Each call has a database of its own, so calls may run at once.
package oracle

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/lab/scenario"
)

// Floats may differ by these shares of the value and of the column's largest value.
const ofValue, ofColumn = 1e-9, 1e-13

// Write saves a query's rows, in the format that the path's suffix names. The
// statements of setup run first.
func Write(path, sql string, setup ...string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	db, err := duck.Open(fmt.Sprintf("SET TimeZone = 'UTC'; %s; COPY (%s) TO %s", strings.Join(setup, ";"), sql, sqltext.Quote(path)))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	db.Close()
	return nil
}

// Ask returns a query's rows over the data, as text.
func Ask(data []scenario.Folder, sql string) ([][]string, error) {
	db, err := open(data)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	return db.Texts(sql)
}

// open makes each table a view of all its files.
func open(data []scenario.Folder) (*duck.DB, error) {
	files := map[string]map[string][]string{} // by table, then by reader
	for _, folder := range data {
		if files[folder.Table] == nil {
			files[folder.Table] = map[string][]string{}
		}
		for _, path := range folder.Files {
			files[folder.Table][reader(path)] = append(files[folder.Table][reader(path)], path)
		}
	}
	script := "SET TimeZone = 'UTC';"
	for table, byReader := range files {
		var reads []string
		for reader, paths := range byReader {
			reads = append(reads, fmt.Sprintf("FROM %s(%s, union_by_name = true)", reader, sqltext.List(paths)))
		}
		slices.Sort(reads)
		script += fmt.Sprintf("CREATE VIEW %s AS %s;", sqltext.Name(table), strings.Join(reads, " UNION ALL BY NAME "))
	}
	return duck.Open(script)
}

func reader(path string) string {
	switch name := filepath.Base(path); {
	case strings.Contains(name, ".parquet"):
		return "read_parquet"
	case strings.Contains(name, ".csv"):
		return "read_csv"
	}
	return "read_json"
}

// An Order says whether the order of an output's rows counts.
type Order bool

// InOrder is only for a query whose ORDER BY leaves no ties.
const (
	AnyOrder Order = false
	InOrder  Order = true
)

// Check says how the Parquet files in dir differ from the query's answer over the data.
func Check(data []scenario.Folder, sql, dir string, order Order) error {
	parts, _ := filepath.Glob(filepath.Join(dir, "*.parquet"))
	if len(parts) == 0 {
		return errors.New("the output has no files")
	}
	db, err := open(data)
	if err != nil {
		return err
	}
	defer db.Close()
	output := fmt.Sprintf("read_parquet(%s, hive_partitioning = false)", sqltext.List(parts))
	if err := db.Exec("CREATE TEMP TABLE wanted AS " + strings.TrimRight(sql, "; \n")); err != nil {
		return fmt.Errorf("single-machine DuckDB says: %w", err)
	}
	want, wantErr := db.Texts("SELECT column_name, column_type FROM (DESCRIBE wanted)")
	got, gotErr := db.Texts("SELECT column_name FROM (DESCRIBE FROM " + output + ")")
	if err := errors.Join(wantErr, gotErr); err != nil {
		return err
	}
	if !slices.EqualFunc(want, got, func(a, b []string) bool { return a[0] == b[0] }) {
		return fmt.Errorf("the output has the columns %v, not %v", got, want)
	}
	if err := db.Exec("CREATE TEMP TABLE found AS FROM wanted LIMIT 0; INSERT INTO found FROM " + output); err != nil {
		return err
	}
	return compare(db, want, order)
}

// compare pairs the rows of the tables wanted and found.
func compare(db *duck.DB, columns [][]string, order Order) error {
	var exact, floats, same []string
	for _, column := range columns {
		c := sqltext.Name(column[0])
		equal := fmt.Sprintf("wanted_row.%s IS NOT DISTINCT FROM found_row.%[1]s", c)
		if column[1] == "DOUBLE" || column[1] == "FLOAT" {
			floats = append(floats, "TRY_CAST("+c+" AS FLOAT)") // coarsely, so that rounding does not reorder
			slack := fmt.Sprintf("%g * abs(wanted_row.%s) + %g * (SELECT max(abs(%[2]s)) FROM wanted WHERE isfinite(%[2]s))", ofValue, c, ofColumn)
			equal += fmt.Sprintf(" OR (isfinite(wanted_row.%s) AND abs(wanted_row.%[1]s - found_row.%[1]s) <= %s) IS TRUE", c, slack)
		} else {
			exact = append(exact, c)
		}
		same = append(same, "("+equal+")")
	}
	by := strings.Join(slices.Concat(exact, floats), ", ")
	if order == InOrder {
		by = "rowid"
	}
	rows, err := db.Texts(fmt.Sprintf(`
		SELECT (SELECT count(*) FROM wanted), (SELECT count(*) FROM found), count(*), first(wanted_row), first(found_row)
		FROM (FROM wanted ORDER BY %s) wanted_row POSITIONAL JOIN (FROM found ORDER BY %[1]s) found_row
		WHERE NOT (%s)`, by, strings.Join(same, " AND ")))
	if err != nil {
		return err
	}
	switch row := rows[0]; {
	case row[0] != row[1]:
		return fmt.Errorf("the output has %s rows, not %s", row[1], row[0])
	case row[2] != "0":
		return fmt.Errorf("%s of %s rows differ: the output has %s where %s belongs", row[2], row[0], row[4], row[3])
	}
	return nil
}
