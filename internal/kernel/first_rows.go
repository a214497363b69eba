package kernel

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/sqltext"
)

const (
	// firstRows is one of DuckDB's vectors, which is the least that it decodes.
	firstRows = 2048
	// firstRowChars keeps the answer for a file of very wide rows to some megabytes.
	firstRowChars = 4096
)

// FirstRows gives the first rows of a Parquet file as lines, with commas between the values as in CSV.
func (p *Pool) FirstRows(ctx context.Context, path string) ([]string, error) {
	rep, err := p.ask(ctx, request{FirstRows: path}, nil)
	if err != nil {
		return nil, err
	}
	return slices.Concat(rep.Rows...), nil
}

func (c clerk) firstRows(path string) ([][]string, error) {
	return c.db.Texts(fmt.Sprintf("SELECT left(concat_ws(',', UNPACK(coalesce(COLUMNS(*)::VARCHAR, ''))), %d) FROM (FROM read_parquet(%s, hive_partitioning = false) LIMIT %d)",
		firstRowChars, sqltext.List(literally([]string{path})), firstRows))
}
