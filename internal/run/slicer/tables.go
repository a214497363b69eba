package slicer

import (
	"context"
	"slices"
	"time"

	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// tables has each table as it was when one look first asked for it. Many series and jobs share one.
type tables struct {
	book   *ledger.Ledger
	byName map[string]*table
}

type table struct {
	tabledb.Table
	err   error
	bytes int64
	units map[string][]waves.Unit // by clock column
}

func (s *Slicer) newTables() *tables { return &tables{s.Ledger.Local(), map[string]*table{}} }

func (t *tables) get(ctx context.Context, name string) (*table, error) {
	if t.byName[name] == nil {
		read := &table{units: map[string][]waves.Unit{}}
		read.Table, read.err = t.book.Table(ctx, name)
		for _, load := range read.Loads {
			for _, p := range load.Partitions {
				read.bytes += p.Bytes
			}
		}
		t.byName[name] = read
	}
	return t.byName[name], t.byName[name].err
}

func (t *table) unitsBy(clock string) []waves.Unit {
	if t.units[clock] == nil {
		t.units[clock] = unitsOf(t.Table, clock)
	}
	return t.units[clock]
}

// lastArrival is zero for a table without loads.
func (t *table) lastArrival() (last time.Time) {
	if len(t.Loads) == 0 {
		return last
	}
	return slices.MaxFunc(t.Loads, func(a, b tabledb.Load) int { return a.Committed.Compare(b.Committed) }).Committed
}
