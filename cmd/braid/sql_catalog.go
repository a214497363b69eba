package main

// This file answers DESCRIBE, SHOW TABLES and queries on information_schema, from the cluster's list of its tables.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/serve/pgwire"
	"braid/internal/serve/pgwire/catalog"
)

// askCatalog gives client.ErrNeedsJob for any other SQL.
func (q *querier) askCatalog(ctx context.Context, sql string) error {
	var words []string
	var offsets []int
	for offset, word := range sqltext.Words(sql) {
		words, offsets = append(words, sqltext.Fold(strings.Trim(word, `"`))), append(offsets, offset)
	}
	const listTables = "SELECT %s FROM information_schema.tables WHERE %s ORDER BY ALL"
	inSchemas := func(schemas ...string) string {
		return fmt.Sprintf(listTables, "table_name AS name", "lower(table_schema) IN "+sqltext.List(schemas))
	}
	answer := q.readCatalog
	switch phrase := strings.Join(words, " "); {
	case phrase == "show tables":
		sql = inSchemas(ddl.SearchPath(q.searchPath)...)
	case len(words) == 4 && strings.HasPrefix(phrase, "show tables from "):
		sql = inSchemas(ddl.KeyOf(ddl.Schema, words[3], "").Schema)
	case phrase == "show all tables":
		sql = fmt.Sprintf(listTables, "table_schema AS schema, table_name AS name, table_type AS type", "table_schema NOT IN ('pg_catalog', 'information_schema')")
	case len(words) > 1 && (words[0] == "describe" || words[0] == "desc"):
		if sql, answer = sql[offsets[1]:], q.describe; len(words) == 2 || words[2] == "." {
			sql = "FROM " + sql
		}
	case !slices.Contains(words, "information_schema"):
		return client.ErrNeedsJob
	}
	pool := kernel.NewPool(kernel.Config{})
	defer pool.Close()
	columns, rows, err := answer(ctx, pool, catalog.Query{SQL: sql, TimeZone: q.timeZone, SearchPath: q.searchPath, Now: time.Now()})
	if kernel.ClassOf(err) == kernel.Query {
		return exitError{exitRefused, err}
	} else if err != nil {
		return err
	}
	return q.printRows(ctx, pool, columns, rows)
}

func (q *querier) readCatalog(ctx context.Context, pool *kernel.Pool, query catalog.Query) ([]piece.Column, [][]*string, error) {
	reads, err := catalog.Inspect(ctx, pool, query.SQL)
	if err != nil {
		return nil, nil, err
	} else if reads.Source != catalog.Catalog {
		return nil, nil, client.ErrNeedsJob
	}
	if query, err = pgwire.WithRelations(ctx, q.Client, query, catalog.Catalog, true); err == nil {
		query, err = pgwire.WithHistory(ctx, q.Client, query, reads)
	}
	if err != nil {
		return nil, nil, err
	}
	return catalog.RunAsText(ctx, pool, query)
}

// describe gives DuckDB's six columns. Braid has no constraints or defaults to put in the last four.
func (q *querier) describe(ctx context.Context, pool *kernel.Pool, query catalog.Query) (columns []piece.Column, rows [][]*string, err error) {
	if query, err = pgwire.WithRelations(ctx, q.Client, query, catalog.Tables, true); err != nil {
		return nil, nil, err
	}
	description, err := catalog.Describe(ctx, pool, query, nil)
	for _, name := range strings.Fields("column_name column_type null key default extra") {
		columns = append(columns, piece.Column{Name: name, Type: "VARCHAR"})
	}
	for _, c := range description.Columns {
		rows = append(rows, []*string{&c.Name, &c.Type, new("YES"), nil, nil, nil})
	}
	return columns, rows, err
}

func (q *querier) printRows(ctx context.Context, pool *kernel.Pool, columns []piece.Column, rows [][]*string) error {
	dir, err := os.MkdirTemp("", "braid-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	part := filepath.Join(dir, "rows.parquet")
	if err := kernel.WritePart(ctx, pool, columns, rows, part); err != nil {
		return err
	}
	d := &download{Download: &client.Download{Dir: dir, Parts: []string{part}}, columns: columns, pool: pool}
	return q.print(ctx, d, int64(len(rows)), "from the catalog")
}
