package ledger

// This file finds whether a load is alive, which takes both the ledger and its site's log. The log has a load before the
// ledger does, and a job may read it there after the ledger has dropped it.

import (
	"cmp"
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A lifeOfLoad is one question.
type lifeOfLoad struct {
	ledger *Ledger
	table  string
	id     piece.Owner

	trace tabledb.Trace
	// needed has the partitions that the ledger keeps. isWhole says that those are all, and isInCut that a job may read the rest in the log.
	needed           tabledb.Load
	isWhole, isInCut bool
	// isPastLog says that it has been published, and that no job may read it in the log. The log then need not serve.
	isPastLog bool
}

// find reads the ledger again after the log, so that a load which passes from the one to the other is seen in either.
func (q *lifeOfLoad) find(ctx context.Context) (Fate, error) {
	l := q.ledger
	fate, err := l.viewLife(ctx, q.read)
	if err != nil || q.isWhole || q.isPastLog || l.Log == nil {
		return fate, err
	}
	if q.trace, err = l.Log.TraceOf(ctx, q.table, q.id); err != nil || q.trace.Kept && q.trace.Confirmed == 0 {
		return Fate{Life: Alive}, err
	}
	after := l.Local()
	after.Store.Floor = q.trace.Floor
	if fate, err = after.viewLife(ctx, q.read); err == nil && fate.Life == Unknown && q.trace.MayBeMerged {
		q.trace.Gone, after.Store.Floor = true, revisionOf(ctx, l.current().Store)
		fate, err = after.viewLife(ctx, q.read)
		err = cmp.Or(ctx.Err(), err)
	}
	if q.isInCut {
		return Fate{Life: Alive, Pinned: true}, err
	}
	return fate, err
}

func (q *lifeOfLoad) read(t *txn, backups *heldBackups) (life Life, err error) {
	h, err := t.History(q.table)
	if err != nil {
		return Unknown, err
	}
	record, found := h.Load(q.id)
	q.isWhole, q.isInCut = found && !slices.ContainsFunc(record.Partitions, tabledb.Partition.HasEnded), false
	if q.needed, life, err = t.needed(h, q.id); err != nil {
		return Unknown, err
	}
	site := q.ledger.Self.Node().Site()
	if !q.isWhole && life > Alive && q.trace == (tabledb.Trace{}) {
		if q.isPastLog, err = q.hasPassedLog(t, h, site); err != nil {
			return Unknown, err
		}
	}
	switch at := q.trace.Confirmed; {
	case at == 0 && life == Unknown && q.trace.Gone:
		life = Dead
	case at == 0 || q.isWhole:
	case life == Unknown || at > h.Grants.Of(site).Published: // it is in the tail, or in a batch that older pins lack
		return Alive, nil
	default: // a job that is recorded later cannot have a version from before the load was dropped
		open, err := t.openJobs(kv.PassOverNone)
		if q.isInCut = slices.ContainsFunc(open, func(j Job) bool { return j.readsLogAt(q.table, site, at) }); q.isInCut || err != nil {
			return Alive, err
		}
	}
	if life > Alive {
		*backups, err = readHeld(t)
	}
	return life, err
}

// hasPassedLog gives isPastLog. Without a record, only the load's own proof of death shows that the ledger has had it.
func (q *lifeOfLoad) hasPassedLog(t *txn, h tabledb.History, site piece.Site) (bool, error) {
	record, found := h.Load(q.id)
	last := record.Positions.Last
	if !found {
		if buried, err := t.Get(tabledb.GonePrefix+string(q.id), new(bool)); !buried || err != nil {
			return false, err
		}
		last = h.Grants.Of(site).Published
	}
	open, err := t.openJobs(kv.PassOverNone)
	return !slices.ContainsFunc(open, func(j Job) bool { return j.readsLogAt(q.table, site, last) }), err
}

// readsLogAt reports whether a position of a site's log is after what one of the job's pins has published.
func (j Job) readsLogAt(table string, site piece.Site, at piece.Position) bool {
	return slices.ContainsFunc(slices.Concat(j.Pin, j.Kept), func(pin tabledb.Pin) bool {
		after, granted := pin.Published[site]
		return granted && after < at && tabledb.TableID(pin.Table) == table
	})
}
