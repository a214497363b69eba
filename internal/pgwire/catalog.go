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

// A stock question is one that a client's own code asks of Postgres's catalog. It is
// known by a pattern, and answered by SQL over the views that catalogScript makes, with
// the pattern's groups as $1, $2 and so on. A pattern must cover all of the question that
// chooses rows. A question that differs there is then an error, and not a wrong list.
type stock struct {
	question *regexp.Regexp
	answer   string
}

func asks(pattern, answer string) stock { return stock{regexp.MustCompile("(?i)" + pattern), answer} }

const (
	// psqlFilter is how psql chooses relations: by a pattern for the name, one for the schema, or neither.
	psqlFilter = `(?:n\.nspname <> 'pg_catalog' AND n\.nspname !~ '\^pg_toast' AND n\.nspname <> 'information_schema' )?` +
		`(?:c\.relname OPERATOR\(pg_catalog\.~\) E?'([^']*)' COLLATE pg_catalog\.default )?` +
		`(?:(?:AND )?n\.nspname OPERATOR\(pg_catalog\.~\) E?'([^']*)' COLLATE pg_catalog\.default )?` +
		`(?:(?:AND )?pg_catalog\.pg_table_is_visible\(c\.oid\) )?ORDER BY [\d, ]+$`
	psqlRelations = ` FROM pg_catalog\.pg_class c LEFT JOIN pg_catalog\.pg_namespace n ON n\.oid = c\.relnamespace ` +
		`(?:LEFT JOIN pg_catalog\.pg_am am ON am\.oid = c\.relam )?WHERE `
	noRows = `SELECT 1 WHERE false`
)

var stocks = []stock{
	// psql's \dt and \d. Its \dv and the like ask for other kinds than 'r', of which braid has none.
	asks(`^SELECT n\.nspname as "Schema", c\.relname as "Name",.*`+psqlRelations+`c\.relkind IN \(([\w',]*)\) AND `+psqlFilter,
		`SELECT table_schema AS "Schema", table_name AS "Name", 'table' AS "Type" FROM information_schema_tables
		WHERE contains($1, 'r') AND regexp_matches(table_name, $2, 'i') AND regexp_matches(table_schema, $3) ORDER BY 2`),
	// Its \d TABLE, step by step. A table has no policies, statistics, publications, parents or children.
	asks(`^SELECT c\.oid, n\.nspname, c\.relname`+psqlRelations+psqlFilter,
		`SELECT oid, table_schema, table_name FROM information_schema_tables WHERE regexp_matches(table_name, $1, 'i') AND regexp_matches(table_schema, $2) ORDER BY 3`),
	asks(`^SELECT c\.relchecks, c\.relkind,.* WHERE c\.oid = '\d+'$`, `SELECT 0, 'r', 'f', 'f', 'f', 'f', 'f', 'f', 'f', '', 0, '', 'p', 'd', ''`),
	asks(`^SELECT a\.attname, pg_catalog\.format_type.* a\.attgenerated FROM pg_catalog\.pg_attribute a WHERE a\.attrelid = '(\d+)' AND a\.attnum > 0 AND NOT a\.attisdropped ORDER BY a\.attnum$`,
		`SELECT column_name, data_type, '', 'f', '', '', '' FROM information_schema_columns WHERE oid = $1 ORDER BY ordinal_position`),
	asks(`^SELECT pol\.polname, .* FROM pg_catalog\.pg_policy pol WHERE pol\.polrelid = '\d+' ORDER BY 1$`, noRows),
	asks(`^SELECT oid, stxrelid::.* FROM pg_catalog\.pg_statistic_ext WHERE stxrelid = '\d+' ORDER BY nsp, stxname$`, noRows),
	asks(`^SELECT pubname .* FROM pg_catalog\.pg_publication p WHERE p\.puballtables AND pg_catalog\.pg_relation_is_publishable\('\d+'\) ORDER BY 1$`, noRows),
	asks(`^SELECT c\.oid::pg_catalog\.regclass[^']* FROM pg_catalog\.pg_class c, pg_catalog\.pg_inherits i WHERE c\.oid = i\.inh\w+ AND i\.inh\w+ = '\d+' `, noRows),
	// SQLAlchemy as it connects. The type that it looks for is an extension's, which braid lacks.
	asks(`^select (?:pg_catalog\.)?version\(\)$`, `SELECT 'PostgreSQL 15.0 (braid)' AS version`),
	asks(`^select current_schema\(\)$`, `SELECT 'public' AS current_schema`),
	asks(`^show standard_conforming_strings$`, `SELECT 'on' AS standard_conforming_strings`),
	asks(`^show transaction isolation level$`, `SELECT 'read committed' AS transaction_isolation`),
	asks(`^SELECT typname AS name, oid, typarray AS array_oid,.* FROM pg_type t WHERE t\.oid = to_regtype\(\('hstore'\)\) ORDER BY t\.oid$`, noRows),
}

var informationSchema = regexp.MustCompile(`(?i)\binformation_schema\.(tables|columns)\b`)

// aboutCatalog answers a stock question, or a SELECT on information_schema's
// tables and columns. For any other query it gives nil.
func (s *session) aboutCatalog(ctx context.Context, sql string) (*result, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogLimit)
	defer cancel()
	for _, known := range stocks {
		if groups := known.question.FindStringSubmatch(sql); groups != nil {
			answer, _ := sqltext.Bind(known.answer, func(digit string) (string, error) { return sqltext.Quote(groups[digit[0]-'0']), nil }) // cannot fail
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
		CREATE VIEW information_schema_tables AS SELECT DISTINCT table_schema, table_name, 'BASE TABLE' AS table_type, oid FROM information_schema_columns;
		CREATE MACRO current_schema() AS 'public';`) // DuckDB's own says main, in which no table lies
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
