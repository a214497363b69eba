package kernel

// This file finds the partitions and bounds of a part that is to be a segment of a SQL table, and reads such a part through its mask.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A CensusRequest says what to find out about a part.
type CensusRequest struct {
	File        piece.File
	PartitionBy []piece.Column
	// Bounded are the columns that may get bounds. Only the first mostBounded that have an order do.
	Bounded []piece.Column
	// Marked says that the part has piece.MarkerColumn and piece.ChangedColumn.
	Marked bool
}

// mostBounded keeps a wide table's segments small in the ledger.
const mostBounded = 32

type census struct {
	CensusRequest
	Path string
}

// TakeCensus reads a part, and checks it against its hash. It lists no more partitions, and no longer names, than show that a limit is passed.
func TakeCensus(ctx context.Context, p *Pool, path string, req CensusRequest) (piece.Census, error) {
	rep, err := p.askChecked(ctx, path, req.File, request{Census: &census{req, path}})
	if err != nil {
		return piece.Census{}, err
	}
	return rep.Census, nil
}

func takeCensus(e *engine, req *census) (c piece.Census, err error) {
	if err := e.setTimeZone(""); err != nil {
		return c, err
	}
	paths, err := e.admit([]string{req.Path})
	if err != nil {
		return c, err
	}
	bounded := withBounds(req.Bounded)
	whole, err := clerk{db: e.db}.measure(paths[0], bounded[:min(len(bounded), mostBounded)], nil)
	if err != nil {
		return c, err
	}
	for _, s := range whole.Stats {
		s.Sketch = nil
		c.Bounds = append(c.Bounds, s)
	}
	columns, marker, changed := req.PartitionBy, "false", "1"
	if req.Marked {
		marker, changed = piece.MarkerColumn, piece.ChangedColumn
		columns = append(slices.Clip(columns), piece.Column{Name: marker, Type: "BOOLEAN"}, piece.Column{Name: changed, Type: "BIGINT"})
	} else if len(columns) == 0 {
		c.Partitions = []piece.PartitionCount{{Rows: whole.Rows, Changed: whole.Rows}}
		return c, nil
	}
	rows, err := e.db.Select(fmt.Sprintf("SELECT left(%s, %d), count(*), count(*) FILTER (%s), coalesce(sum(%s), 0) %s GROUP BY 1 ORDER BY 1 LIMIT %d",
		piece.PartitionSQL(req.PartitionBy), piece.MostPartitionBytes+1, marker, changed, readParquet(paths, columns), piece.MostPartitions+1))
	for size := 0; len(rows) > 0 && size <= piece.MostNameBytes; rows = rows[1:] {
		row := rows[0]
		size += len(row[0])
		c.Partitions = append(c.Partitions, piece.PartitionCount{Name: row[0], Rows: number(row[1]) - number(row[2]), Markers: number(row[2]), Changed: number(row[3])})
	}
	return c, err
}

// masked is a query for the rows that a mask leaves of those that read gives.
func masked(mask *piece.Mask, columns []piece.Column, read func([]piece.Column) string) string {
	if mask == nil {
		return read(columns)
	}
	condition, needed := mask.Condition()
	needed = slices.DeleteFunc(needed, func(c piece.Column) bool {
		return c.Type != piece.RowNumberType && slices.ContainsFunc(columns, func(other piece.Column) bool { return sqltext.SameName(c.Name, other.Name) })
	})
	names := join(columns, func(_ int, c piece.Column) string { return sqltext.Name(c.Name) })
	return fmt.Sprintf("FROM (SELECT %s %s WHERE %s)", names, read(slices.Concat(columns, needed)), condition)
}
