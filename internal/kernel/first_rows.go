package kernel

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/fileformat"
	"braid/internal/base/sqltext"
)

const (
	// firstRows is one of DuckDB's vectors, which is the least that it decodes.
	firstRows = 2048
	// firstRowChars keeps the answer for a file of very wide rows to some megabytes.
	firstRowChars = 4096
)

// A typedFile is one of Parquet or Avro.
type typedFile struct {
	Path   string
	Format fileformat.Format
}

// FirstRows gives the first rows of a Parquet or Avro file as lines, with commas between the values as in CSV. If Parquet has more, and
// some column's values differ, the outline spells their number and each column's bounds, which do not depend on their order.
func (p *Pool) FirstRows(ctx context.Context, path string, format fileformat.Format) (lines []string, outline string, err error) {
	rep, err := p.ask(ctx, request{FirstRows: &typedFile{path, format}}, nil)
	if err != nil {
		return nil, "", err
	}
	lines = slices.Concat(rep.Rows...)
	if len(lines) > firstRows {
		lines, outline = lines[:firstRows], lines[firstRows]
	}
	return lines, outline, nil
}

func asLines(query string) string {
	return fmt.Sprintf("SELECT left(concat_ws(',', UNPACK(coalesce(COLUMNS(*)::VARCHAR, ''))), %d) FROM (%s LIMIT %d)", firstRowChars, query, firstRows)
}

func (c clerk) firstRows(f *typedFile) ([][]string, error) {
	if isBlankAvro(f.Path, f.Format) {
		return nil, nil
	} else if f.Format == fileformat.Avro {
		scan, err := c.scanAvro(f.Path)
		if err != nil {
			return nil, err
		}
		defer scan.Close()
		return c.db.Select(asLines(scan.query), scan.source)
	}
	file := sqltext.List(literally([]string{f.Path}))
	rows, err := c.db.Script(asLines(ownRows(f.Path)))
	if err != nil || len(rows) < firstRows {
		return rows, err
	}
	// The footer has each row group's bounds as text, so numbers must be told from other values.
	outline, err := c.db.Script(`SELECT string_agg(concat_ws(' ', path_in_schema, n, least, greatest), ',' ORDER BY path_in_schema) FROM (
		SELECT path_in_schema, sum(num_values) AS n,
			first(stats_min_value ORDER BY try_cast(stats_min_value AS DOUBLE), stats_min_value) AS least,
			first(stats_max_value ORDER BY try_cast(stats_max_value AS DOUBLE) DESC, stats_max_value DESC) AS greatest
		FROM parquet_metadata(` + file + `) GROUP BY ALL) HAVING bool_or(least <> greatest)`)
	return append(rows, outline...), err
}
