package kernel

// This file finds the partitions and bounds of a part that is to be a segment of a SQL table, and the rows that it deletes.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A CensusRequest says what to find out about a part.
type CensusRequest struct {
	File        piece.File
	PartitionBy []piece.Column
	// Bounded are the columns that may get bounds. Only the first mostBounded that have an order do.
	Bounded []piece.Column
	// Marked says that the part has piece.MarkerColumn and piece.ChangedColumn.
	Marked bool
	// Deletes says that it has piece.DeadColumn and piece.DeadPartitionColumn too. OnlyDeletes asks for nothing but their bitmaps.
	Deletes, OnlyDeletes bool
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
	if req.Deletes {
		if c.Deletes, err = (deadReader{e}).read(paths, !req.OnlyDeletes); err != nil || req.OnlyDeletes {
			return c, err
		}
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

// A deadReader finds the rows that a part deletes.
type deadReader struct{ *engine }

// read gives their bitmaps. It may also count them by partition.
func (e deadReader) read(part []string, counted bool) (all []piece.DeadRows, _ error) {
	dead := readParquet(part, []piece.Column{{Name: piece.DeadColumn, Type: "BIGINT"}, {Name: piece.DeadPartitionColumn, Type: "VARCHAR"}}) +
		" WHERE " + piece.DeadColumn + " IS NOT NULL"
	bitmaps, err := e.bitmapsOf("SELECT " + piece.DeadColumn + " " + dead + " ORDER BY 1")
	if err != nil {
		return nil, err
	}
	var counts [][]string
	if counted {
		counts, err = e.db.Select(fmt.Sprintf("SELECT %s >> %d, %s, count(*) %s GROUP BY 1, 2 ORDER BY 1, 2", piece.DeadColumn, piece.RowBits, piece.DeadPartitionColumn, dead))
	}
	for _, place := range slices.Sorted(maps.Keys(bitmaps)) {
		d, rows := piece.DeadRows{Place: place}, int64(0)
		for ; len(counts) > 0 && number(counts[0][0]) == int64(place); counts = counts[1:] {
			d.Partitions, rows = append(d.Partitions, piece.PartitionCount{Name: counts[0][1], Rows: number(counts[0][2])}), rows+number(counts[0][2])
		}
		if counted && err == nil && rows != int64(bitmaps[place].GetCardinality()) {
			return nil, errorf(Query, "a bug in braid: the statement changes a row twice")
		}
		bitmaps[place].RunOptimize()
		d.Bitmap, _ = bitmaps[place].ToBytes() // it writes to memory
		all = append(all, d)
	}
	return all, err
}

// bitmapsOf gathers the values of piece.RowColumn that a query gives, by their places.
func (e deadReader) bitmapsOf(query string) (map[int]*roaring.Bitmap, error) {
	types, err := e.db.Types([]string{"BIGINT"})
	if err != nil {
		return nil, err
	}
	bitmaps, block := map[int]*roaring.Bitmap{}, lane.NewBlock(duck.Kinds(types...))
	return bitmaps, (&scope{engine: e.engine}).stream(query, types, block, func() error {
		defer block.Reset()
		for _, row := range block.Lanes[1].Ints[:block.Rows] { // the first lane marks NULLs
			place := int(row >> piece.RowBits)
			if bitmaps[place] == nil {
				bitmaps[place] = roaring.New()
			}
			bitmaps[place].Add(uint32(row))
		}
		return nil
	})
}
