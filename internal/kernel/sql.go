package kernel

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/piece"
	"braid/internal/sqltext"
)

// collate joins a column's type and its collation, as in "VARCHAR COLLATE nocase".
const collate = " COLLATE "

// splitType parts a column's type from its collation, if it has one.
func splitType(spelled string) (name, collation string) {
	if collation, ok := strings.CutPrefix(spelled, "VARCHAR"+collate); ok {
		return "VARCHAR", collation
	}
	return spelled, ""
}

var collationName = regexp.MustCompile(`^(\w+|"[\w.]+")(\.(\w+|"[\w.]+"))*$`)

// checkTypes must pass before a clerk spells the columns' types. They come from the
// ledger, which any node can write, and a clerk's SQL reaches every file.
func checkTypes(columns []piece.Column) error {
	for _, c := range columns {
		if name, collation := splitType(c.Type); !sqltext.IsEnclosed(name) || collation != "" && !collationName.MatchString(collation) {
			return errorf(Input, "column %q: %.80q is no type, so its record may be forged; see docs/security.md", c.Name, c.Type)
		}
	}
	return nil
}

// Cast is SQL that gives an expression a column's type, with its collation.
func Cast(expr, spelled string) string {
	name, collation := splitType(spelled)
	if collation != "" {
		return fmt.Sprintf("(CAST(%s AS %s)%s%s)", expr, name, collate, collation)
	}
	return fmt.Sprintf("CAST(%s AS %s)", expr, name)
}

// join writes something for each item, with commas between.
func join[T any](items []T, write func(int, T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = write(i, item)
	}
	return strings.Join(texts, ", ")
}

// named selects c0, c1, ... of a relation under the columns' names and types.
func named(columns []piece.Column, relation string) string {
	return "SELECT " + join(columns, func(i int, c piece.Column) string {
		return Cast(fmt.Sprint("c", i), c.Type) + " AS " + duck.Name(c.Name)
	}) + " FROM " + relation
}

// shaped gives a query's columns, by position, the declared names and types.
func shaped(columns []piece.Column, query string) string {
	positions := join(columns, func(i int, _ piece.Column) string { return fmt.Sprint("c", i) })
	return named(columns, fmt.Sprintf("(%s\n) AS shaped(%s)", query, positions))
}

// noRows is a query with the columns and nothing in them.
func noRows(columns []piece.Column) string {
	return shaped(columns, "SELECT "+join(columns, func(int, piece.Column) string { return "NULL" })+" WHERE false")
}

// readParquet reads files as the columns. Each file is cast by itself, so a
// value never depends on which other files are read with it.
func readParquet(paths []string, columns []piece.Column) string {
	if len(paths) == 0 {
		return noRows(columns)
	}
	schema := join(columns, func(_ int, c piece.Column) string {
		name, _ := splitType(c.Type)
		return fmt.Sprintf("%s: {name: %[1]s, type: %s, default_value: NULL}", duck.Quote(c.Name), duck.Quote(name))
	})
	return fmt.Sprintf("FROM read_parquet(%s, hive_partitioning = false, schema = MAP {%s})", duck.List(paths), schema)
}

var collatedColumn = regexp.MustCompile(`[( ]c(\d+) VARCHAR COLLATE ([^,)]+)`)

// describe gives a query's columns. DESCRIBE leaves collations out, but the
// definition of a table shows them.
func describe(db *duck.DB, query string) ([]piece.Column, error) {
	rows, err := db.Texts("DESCRIBE " + query)
	if err != nil {
		return nil, err
	}
	columns := make([]piece.Column, len(rows))
	var texts []string
	for i, row := range rows {
		if columns[i] = (piece.Column{Name: row[0], Type: row[1]}); row[1] == "VARCHAR" {
			texts = append(texts, fmt.Sprintf("#%d AS c%d", i+1, i))
		}
	}
	if len(texts) == 0 || !strings.Contains(strings.ToUpper(query), "COLLATE") {
		return columns, nil
	}
	rows, err = defineTable(db, fmt.Sprintf("SELECT %s FROM (%s\n) LIMIT 0", strings.Join(texts, ", "), query))
	if err != nil {
		return nil, err
	}
	for _, found := range collatedColumn.FindAllStringSubmatch(rows[0][0], -1) {
		i, _ := strconv.Atoi(found[1])
		columns[i].Type += collate + found[2]
	}
	return columns, nil
}

func defineTable(db *duck.DB, query string) ([][]string, error) {
	if err := db.Run("CREATE OR REPLACE TEMP TABLE braid_described AS " + query); err != nil {
		return nil, err
	}
	rows, err := db.Texts("SELECT sql FROM duckdb_tables() WHERE table_name = 'braid_described'")
	return rows, errors.Join(err, db.Exec("DROP TABLE braid_described"))
}
