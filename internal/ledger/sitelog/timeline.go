package sitelog

// This file proves that a site's log continues the history that the ledger has published from it.
//
// A load's position is its revision in the log, and all positions up to a grant's count as published. A log that has been put
// back from a snapshot hands those out again, so its new loads would never be read. Its revision shows that only until it has
// caught up, which it may do while the site is cut off. So each start of a voter begins a new timeline, with a random id,
// and each publication names the timeline that it was read from. The log must have followed that one as far as the grant says.

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	timelinesKey = "timelines"
	// timelinesKept is so many starts of a voter. What was published before them all is judged by its position alone.
	timelinesKept = 256
)

// ErrRolledBack is the error of a log that fails the proof. The log serves again once it has begun a new epoch.
var ErrRolledBack = fmt.Errorf("the site's log is older than what the ledger has from it, and begins a new epoch: %w",
	core.ErrUnavailable)

// A timeline lasts until the next begins.
type timeline struct {
	ID tabledb.TimelineID `cbor:"1,keyasint"`
	// From is not stored until the next timeline is. Until then it is the record's revision.
	From piece.Position `cbor:"2,keyasint,omitempty"`
}

// timelines are those of the log's present epoch, the oldest first.
type timelines []timeline

func readTimelines(t *kv.Txn) (all timelines, _ error) {
	stored, err := t.Peek(timelinesKey)
	if err != nil {
		return nil, err
	}
	t.Guard(timelinesKey, stored[0].GetModRevision())
	if stored[0] == nil {
		return nil, nil
	}
	if err := kv.Decode(stored[0].Value, &all); err != nil || len(all) == 0 {
		return nil, err
	}
	all[len(all)-1].From = piece.Position(stored[0].ModRevision)
	return all, nil
}

// begin writes these timelines and a new one.
func (all timelines) begin(t *kv.Txn) {
	kept := slices.Clip(all[max(0, len(all)+1-timelinesKept):])
	t.Put(timelinesKey, append(kept, timeline{ID: tabledb.TimelineID(rand.Uint64() | 1)}))
}

// BeginTimeline is for a node that has started with a seat in the log, before it uses the log.
func BeginTimeline(ctx context.Context, store kv.Store) error {
	return store.Update(core.ApartFromCall(ctx), func(t *kv.Txn) error {
		all, err := readTimelines(t)
		all.begin(t)
		return err
	})
}

// continues reports whether the log has every write that a grant relies on. The tail must have been read after the grant.
func (all timelines) continues(tail tabledb.Tail, g tabledb.Grant) bool {
	lacksClaim := tail.Gate.Claim < g.Claim && g.Claim.Epoch() == tail.Changed.Epoch()
	switch {
	case tail.Changed < max(g.Published, g.Claim) || lacksClaim:
		return false
	case g.Timeline == 0 || len(all) > 0 && g.Published < all[0].From:
		return true
	}
	i := slices.IndexFunc(all, func(line timeline) bool { return line.ID == g.Timeline })
	return i >= 0 && (i == len(all)-1 || g.Published < all[i+1].From)
}

// Prove gives ErrRolledBack, and has the log's voters stop, unless the log continues what a grant has of a table.
// It makes a request only if the grant is newer than the tail, or than the timelines that this node has read.
func (l *Log) Prove(ctx context.Context, tail tabledb.Tail, g tabledb.Grant) error {
	if known := l.timelines.Load(); known.continues(tail, g) {
		return nil
	}
	tail, err := l.Read(ctx, tail.ID)
	if err != nil {
		return err
	}
	all, err := l.readTimelines(ctx)
	if err != nil || all.continues(tail, g) {
		return err
	}
	slog.Warn("site log: it is older than what the ledger has from it, as after a machine was put back from a snapshot",
		"table", tail.Name, "position", tail.Changed, "published", g.Published)
	l.Disown(uint64(tail.Position.Epoch()))
	return ErrRolledBack
}

// ProveAt is Prove for the grant as of a version of the table, or later. It must come before a job's cut is made.
func (l *Log) ProveAt(ctx context.Context, tail tabledb.Tail, version int64) error {
	h, err := l.Publishing.ledger.Table(ctx, tail.ID, version)
	if err != nil {
		return err
	}
	return l.Prove(ctx, tail, h.Grants.Of(l.Site()))
}

// proveAll goes by the ledger's nearest member, so that a dark site can start.
func (l *Log) proveAll(ctx context.Context) error {
	grants, err := l.Publishing.ledger.Grants(ctx)
	if err != nil || len(grants) == 0 {
		return err
	}
	changed, _, err := l.Changes(ctx)
	if err != nil {
		return err
	}
	for table, g := range grants {
		// Each of a site's nodes does this, so it reads no table's records unless that fails. The publisher checks the claims.
		tail := tabledb.Tail{ID: table, Changed: changed[table]}
		tail.Gate.Claim = g.Claim
		if err := l.Prove(ctx, tail, g); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) readTimelines(ctx context.Context) (timelines, error) {
	all, err := kv.View(ctx, l.Log.Store, readTimelines)
	if err == nil {
		l.timelines.Store(&all)
	}
	return all, err
}

// currentTimeline is for a publication of what has been read before the call. It is 0 if the log has none.
func (l *Log) currentTimeline(ctx context.Context) (tabledb.TimelineID, error) {
	all, err := l.readTimelines(ctx)
	if len(all) == 0 {
		return 0, err
	}
	return all[len(all)-1].ID, err
}
