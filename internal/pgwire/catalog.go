package pgwire

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"time"

	"braid/api"
	"braid/internal/kernel"
	"braid/internal/plan"
	"braid/internal/sqltext"
)

// catalogLimit keeps a query on the catalog, which is not a job, from holding a child.
const catalogLimit = 20 * time.Second

// A stock question is one that a client's own code asks of Postgres's catalog.
// It is known by a pattern, and answered by SQL over the views that
// catalogScript makes, with the pattern's group as $1.
type stock struct {
	question *regexp.Regexp
	answer   string
}

func asks(pattern, answer string) stock { return stock{regexp.MustCompile("(?i)" + pattern), answer} }

// named is how psql matches a name, if one was given.
const named = `(?:.*?c\.relname OPERATOR\(pg_catalog\.~\) E?'([^']*)')?`

// unquoted keeps what follows from matching inside a string of a user's own query.
const unquoted = `^(?:[^'"$]|'[^']*'|"[^"]*")*`

var stocks = []stock{
	// psql's \dt, and \d with or without a table.
	asks(`^SELECT n\.nspname as "Schema", c\.relname as "Name",`+named,
		`SELECT table_schema AS "Schema", table_name AS "Name", 'table' AS "Type" FROM information_schema_tables WHERE regexp_matches(lower(table_name), lower($1)) ORDER BY 2`),
	asks(`^SELECT c\.oid, n\.nspname, c\.relname FROM pg_catalog\.pg_class`+named,
		`SELECT oid, table_schema, table_name FROM information_schema_tables WHERE regexp_matches(lower(table_name), lower($1)) ORDER BY 3`),
	asks(`^SELECT c\.relchecks, c\.relkind,`, `SELECT 0, 'r', 'f', 'f', 'f', 'f', 'f', 'f', 'f', '', 0, '', 'p', 'd', ''`),
	asks(`^SELECT a\.attname, pg_catalog\.format_type.* a\.attrelid = '(\d+)'`,
		`SELECT column_name, data_type, '', 'f', '', '', '' FROM information_schema_columns WHERE oid = $1 ORDER BY ordinal_position`),
	asks(unquoted+` FROM pg_catalog\.(pg_policy |pg_statistic_ext |pg_publication |pg_class c, pg_catalog\.pg_inherits )`, `SELECT 1 WHERE false`),
	// SQLAlchemy as it connects, and as pandas asks it whether a query is a table's name.
	asks(`^select (pg_catalog\.)?version\(\)$`, `SELECT 'PostgreSQL 15.0 (braid)' AS version`),
	asks(`^select current_schema\(\)$`, `SELECT 'public' AS current_schema`),
	asks(`^show standard_conforming_strings$`, `SELECT 'on' AS standard_conforming_strings`),
	asks(`^show transaction isolation level$`, `SELECT 'read committed' AS transaction_isolation`),
	asks(`^SELECT typname AS name, oid, typarray AS array_oid,|^SELECT pg_catalog\.pg_class\.relname FROM pg_catalog\.pg_class JOIN`, `SELECT 1 WHERE false`),
}

var informationSchema = regexp.MustCompile(`(?i)\binformation_schema\.(tables|columns)\b`)

// aboutCatalog answers a stock question, or a SELECT on information_schema's
// tables and columns. For any other query it gives nil.
func (s *session) aboutCatalog(ctx context.Context, sql string) (*result, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogLimit)
	defer cancel()
	for _, known := range stocks {
		if groups := known.question.FindStringSubmatch(sql); groups != nil {
			answer, _ := sqltext.Bind(known.answer, func(string) (string, error) { return sqltext.Quote(groups[1]), nil }) // cannot fail
			return s.askCatalog(ctx, answer)
		}
	}
	if !informationSchema.MatchString(sql) {
		return nil, nil
	}
	sql = informationSchema.ReplaceAllString(sql, "information_schema_$1")
	names, err := plan.Tables(ctx, s.pool, sql) // which refuses all that a job may not do
	ours := func(name string) bool {
		return name == "information_schema_tables" || name == "information_schema_columns"
	}
	switch {
	case err != nil, !slices.ContainsFunc(names, ours):
		return nil, err
	case len(slices.DeleteFunc(names, ours)) > 0:
		return nil, errors.New("a query on information_schema can read only its tables and columns")
	}
	return s.askCatalog(ctx, sql)
}

func (s *session) askCatalog(ctx context.Context, sql string) (r *result, err error) {
	var tables []*api.Table
	if strings.Contains(strings.ToLower(sql), "information_schema_") {
		if tables, err = s.client.Tables(ctx); err != nil {
			return nil, err
		}
	}
	err = s.pool.Session(ctx, func(duck *kernel.Session) error {
		if err := duck.Exec(ctx, catalogScript(tables)); err != nil {
			return err
		}
		columns, err := duck.Describe(ctx, sql)
		if err != nil {
			return err
		}
		for i, c := range columns {
			if typeOf(c.Type).readAs != "" {
				columns[i].Type = "VARCHAR" // as a session gives it
			}
		}
		rows, err := duck.Query(ctx, fmt.Sprintf("FROM (%s) LIMIT %d", sql, maxCatalogRows+1))
		if r = listed("", columns, rows...); len(rows) > maxCatalogRows {
			return fmt.Errorf("a query on the catalog may give %d rows", maxCatalogRows)
		}
		return err
	})
	return r, err
}

const maxCatalogRows = 100_000

func catalogScript(tables []*api.Table) string {
	var script strings.Builder
	script.WriteString(`CREATE TABLE information_schema_columns (table_schema VARCHAR, table_name VARCHAR, column_name VARCHAR,
		ordinal_position INTEGER, data_type VARCHAR, is_nullable VARCHAR, oid UINTEGER);
		CREATE VIEW information_schema_tables AS SELECT DISTINCT table_schema, table_name, 'BASE TABLE' AS table_type, oid FROM information_schema_columns;`)
	var rows []string
	for _, table := range tables {
		for i, c := range table.Columns {
			rows = append(rows, fmt.Sprintf("('public', %s, %s, %d, %s, 'YES', %d)",
				sqltext.Quote(table.Name), sqltext.Quote(c.Name), i+1, sqltext.Quote(c.Type), crc32.ChecksumIEEE([]byte(table.Name))))
		}
	}
	if len(rows) > 0 {
		script.WriteString("INSERT INTO information_schema_columns VALUES " + strings.Join(rows, ", "))
	}
	return script.String()
}
