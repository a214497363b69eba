package slicer

// This file has a site list its attached tables by day, since nothing can be sliced or copied until the ledger has its files.

import (
	"context"
	"errors"
	"slices"
	"time"

	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/attach"
	"braid/internal/storage/keep"
)

// A table is listed so many times between two arrivals of files, within these bounds on the pause. A store charges for each listing.
const (
	listingsEachLoad        = 8
	listSoonest, listLatest = time.Second, 5 * time.Minute
)

// A lister has the time at which each table is next due, by tabledb.TableID.
type lister struct {
	*Slicer
	due map[string]time.Time
}

// list sees to the tables that have a copy, or a series for which slices are made.
func (l *lister) list(ctx context.Context, _ keep.Policy) (time.Duration, error) {
	all, err := ledger.SlicesOf(l.Ledger.Local()).AllSeries(ctx)
	due, tables, pause := map[string]time.Time{}, l.newTables(), idlePause
	for _, series := range tabledb.Except(all, func(s ledger.Series) bool { return s.Stopped != "" }) {
		id := tabledb.TableID(series.Table)
		if _, done := due[id]; done {
			continue
		}
		if due[id] = l.due[id]; time.Now().After(due[id]) {
			began := time.Now()
			wait, failed := l.listTable(ctx, tables, series.Table)
			due[id], err = time.Now().Add(min(max(wait, restFactor*time.Since(began)), listLatest)), errors.Join(err, failed)
		}
		pause = min(pause, max(leastPause, time.Until(due[id])))
	}
	l.due = due
	return pause, err
}

// listTable says how long to wait before the next listing.
func (l *lister) listTable(ctx context.Context, tables *tables, name string) (time.Duration, error) {
	site := l.Mesh.Self().Site()
	table, err := tables.get(ctx, name)
	if _, attached := table.Attachment(site); err != nil || !attached {
		return idlePause, err
	}
	own := slices.DeleteFunc(slices.Clone(table.unitsBy("")), func(u waves.Unit) bool { return u.Site != site })
	gap, least := waves.Pace(own, l.Ledger.Now())
	for question := (attach.Question{Table: name, Ahead: true, Least: least}); ; {
		answer, err := attach.Ask(ctx, l.Mesh, site, question)
		if question.Ticket = answer.Ticket; err != nil || answer.Ticket == 0 {
			return max(listSoonest, gap/listingsEachLoad), err
		}
	}
}
