package tabledb

// This file stores what an attached location has lost. Only the site's lister reads that, so it is a blob, and the table's
// head, which every job reads, has only the names of the partitions.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/core"
)

const lostPrefix = "lost-"

// LostFiles points to an attachment's intact.Record. It is zero while nothing is lost.
type LostFiles struct {
	// Listing is the load of the listing that stored it. The blob outlives that load, and so has an owner of its own.
	Listing piece.Owner `cbor:"1,keyasint"`
	Blob    core.Blob   `cbor:"2,keyasint"`
}

func (f LostFiles) owner() piece.Owner { return lostPrefix + f.Listing }

// ReadLost gives what the attachment had lost at its last listing.
func (a Attachment) ReadLost(ctx context.Context, l *Ledger) (lost intact.Record, err error) {
	if a.Lost == (LostFiles{}) {
		return a.Waits.record(), nil
	}
	if err := l.ReadBlob(ctx, a.Lost.owner(), a.Lost.Blob, &lost); err != nil {
		return lost, fmt.Errorf("read which files %s has lost: %w; if that lasts and its files are complete, repeat `braid attach`", a.Location, err)
	}
	return lost, nil
}

// Lacks gives the partitions that jobs must wait for. The one without a name stands for all.
func (a Attachment) Lacks() []string {
	return slices.Concat(a.Incomplete, a.Waits.record().Unlisted, a.OldIncomplete.Names())
}

// NoteVacated sets Vacated until a listing that has read it is recorded. It is no listing itself, so the table keeps its files.
func (a Attachment) NoteVacated(ctx context.Context, l *Ledger, table string) error {
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if i := slices.IndexFunc(h.Attachments, func(now Attachment) bool { return now.Since == a.Since && !now.Vacated }); i >= 0 {
			h.Attachments = slices.Clone(h.Attachments)
			h.Attachments[i].Vacated = true
			t.extend(h.Head)
		}
		return err
	})
}

// SetLost notes what the location has lost, or with nil that this is as it was, and the partitions and dates that jobs must wait for.
// It reports whether there is anything to write.
func (listing *Listing) SetLost(lost *intact.Record, incomplete []string, old ...intact.Span) (changed bool) {
	old, incomplete = intact.Spans(old).Absorb(incomplete)
	incomplete = Brief(incomplete)
	hadLost := listing.Lost != LostFiles{} || !listing.Waits.record().IsZero()
	changed = !slices.Equal(listing.Incomplete, incomplete) || !slices.Equal(listing.OldIncomplete, old) ||
		lost != nil && (hadLost || !lost.IsZero())
	listing.lost, listing.Incomplete, listing.OldIncomplete = lost, incomplete, old
	return changed
}

// stageLost points the listing's attachment to what SetLost was given, and gives the writes that its commit must include.
func (listing *Listing) stageLost(ctx context.Context, l *Ledger) (writes []clientv3.Op, err error) {
	if listing.lost == nil {
		return nil, nil
	}
	if listing.Lost != (LostFiles{}) {
		writes = append(writes, clientv3.OpDelete(listing.Lost.Blob.Prefix(listing.Lost.owner()), clientv3.WithPrefix()))
	}
	if listing.Lost, listing.Waits = (LostFiles{}), (Waits{}); listing.lost.IsZero() {
		return writes, nil
	}
	var last clientv3.Op
	listing.Lost.Listing = listing.Load
	listing.Lost.Blob, last, err = l.Stage(ctx, listing.Lost.owner(), *listing.lost)
	return append(writes, last), err
}

// ParseLost gives the table of an owner of LostFiles, and the load of its listing.
func ParseLost(owner piece.Owner) (table string, listing piece.Owner, ok bool) {
	load, isLost := strings.CutPrefix(string(owner), lostPrefix)
	table, ok = ParseLoad(piece.Owner(load))
	return table, piece.Owner(load), ok && isLost
}

// IsDoneWithLost reports whether no attachment points to what a listing has stored, or ever will.
func IsDoneWithLost(h History, listing piece.Owner) bool {
	load, found := h.Load(listing)
	ended := found && load.Since != 0 || !found && versionIn(listing) < h.Version
	return ended && !slices.ContainsFunc(h.Attachments, func(a Attachment) bool { return a.Lost.Listing == listing })
}

// Waits is what a ledger that commit 571efa79 wrote may have in the place of Incomplete and Lost. The next listing converts it.
// It does not say which files are missing, so the partitions that it names wait until `braid attach` is repeated.
type Waits struct {
	Unfinished []string             `cbor:"Unfinished,omitempty"`
	Emptied    []string             `cbor:"Emptied,omitempty"`
	Vanished   []string             `cbor:"Vanished,omitempty"`
	Thinned    map[string]int       `cbor:"Thinned,omitempty"`
	Had        map[string]Partition `cbor:"Had,omitempty"`
	Folders    map[string][]uint64  `cbor:"Folders,omitempty"`
	// Awaited has the keys of folders whose _SUCCESS files have gone. Zero stands for more than it could hold.
	Awaited map[uint64]uint8 `cbor:"Awaited,omitempty"`
}

func (w Waits) record() intact.Record {
	names := slices.Concat(w.Unfinished, w.Emptied, w.Vanished,
		slices.Collect(maps.Keys(w.Thinned)), slices.Collect(maps.Keys(w.Had)), slices.Collect(maps.Keys(w.Folders)))
	if w.Awaited[0] > 0 {
		names = append(names, "")
	}
	slices.Sort(names)
	return intact.Record{Unlisted: slices.Compact(names), Awaited: slices.Sorted(maps.Keys(w.Awaited))}
}
