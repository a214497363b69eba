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

// A lister has each table's turn, by tabledb.TableID.
type lister struct {
	*Slicer
	turns map[string]listingTurn
}

type listingTurn struct {
	due time.Time
	// inVain is how long the last listing took that found nothing. One that reads and records new files takes
	// far longer, but the next job would have had to do that work anyway.
	inVain time.Duration
}

// list sees to the tables that have a copy, or a series for which slices are made.
func (l *lister) list(ctx context.Context, _ keep.Policy) (time.Duration, error) {
	all, err := ledger.SlicesOf(l.Ledger.Local()).AllSeries(ctx)
	turns, tables, pause := map[string]listingTurn{}, l.newTables(), idlePause
	for _, series := range tabledb.Except(all, func(s ledger.Series) bool { return s.Stopped != "" }) {
		id := tabledb.TableID(series.Table)
		if _, done := turns[id]; done {
			continue
		}
		turn := l.turns[id]
		if began := time.Now(); began.After(turn.due) {
			wait, recorded, failed := l.listTable(ctx, tables, series.Table)
			if err = errors.Join(err, failed); !recorded {
				turn.inVain = time.Since(began)
			}
			turn.due = time.Now().Add(min(max(wait, restFactor*turn.inVain), listLatest))
		}
		turns[id], pause = turn, min(pause, max(leastPause, time.Until(turn.due)))
	}
	l.turns = turns
	return pause, err
}

// listTable says how long to wait before the next listing.
func (l *lister) listTable(ctx context.Context, tables *tables, name string) (wait time.Duration, recorded bool, _ error) {
	site := l.Mesh.Self().Site()
	table, err := tables.get(ctx, name)
	at, attached := table.Attachment(site)
	if err != nil || !attached {
		return idlePause, false, err
	}
	own := slices.DeleteFunc(slices.Clone(table.unitsBy("")), func(u waves.Unit) bool { return u.Site != site })
	gap, least := waves.Pace(own, l.Ledger.Now())
	for question := (attach.Question{Table: name, Ahead: true, Least: least, Skip: attach.DatesOf(table.Table, at).Unread(nil)}); ; {
		answer, err := attach.Ask(ctx, l.Mesh, site, question)
		if question.Ticket = answer.Ticket; err != nil || answer.Ticket == 0 {
			return max(listSoonest, gap/listingsEachLoad), answer.Listings > at.Listings, err
		}
	}
}
