package ledger

// This file records backups, so that the files which a backup names stay for as long as it may be restored.
//
// A backup goes through three writes. The first comes before the copy is taken, and stops all deletions. The second stores
// a list of the jobs and loads whose files the copy names, and only those stay from then on. The third says that the
// client has saved the copy, and only that releases the earlier backups.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	backupOwnerPrefix = "backup-"
	// unlistedFor is how long a backup may stop all deletions before its node is taken for dead. It usually takes a second.
	unlistedFor = 10 * time.Minute
	// withdrawWithin bounds the write that removes a failed backup's record. If it fails too, the record expires.
	withdrawWithin = 10 * time.Second
)

// errBackupOvertaken has the client try again.
var errBackupOvertaken = fmt.Errorf("%w: the backup took too long, or a later one was saved meanwhile", core.ErrUnavailable)

// A backup is the record of one copy of the ledger.
type backup struct {
	ID    piece.Owner `cbor:"1,keyasint"`
	Began time.Time   `cbor:"2,keyasint"`
	// Revision is one that the ledger had before the copy was taken.
	Revision int64 `cbor:"3,keyasint"`
	// List has the sorted hashes of what the copy names; see hashOfNames. While it is zero, the copy may name any file.
	List core.Blob `cbor:"4,keyasint,omitzero"`
	// Taken is set by the second write, and Saved by the third.
	Taken bool `cbor:"5,keyasint,omitempty"`
	Saved bool `cbor:"6,keyasint,omitempty"`
	// Outputs counts the files of outputs that each site had. No site repairs another's copy of a dropped output, so the doctor goes by these.
	Outputs map[piece.Site]int `cbor:"7,keyasint,omitempty"`
	// BySite says that List also has each output's share of those counts. It is unset before disk format 11.
	BySite bool `cbor:"8,keyasint,omitempty"`
}

// wasRestored reports whether the ledger at a revision may go on from this copy, which has only the first of its own three writes.
// A member's own copy can have such a record too. Nothing tells whether that backup was saved, so it also holds its files.
func (b backup) wasRestored(revision int64) bool {
	return !b.Taken && b.Revision/RevisionJump < revision/RevisionJump
}

// backupRecord is stored under backupsKey.
type backupRecord struct {
	// Holding has the backups that hold files, the oldest first.
	Holding []backup `cbor:"1,keyasint,omitempty"`
	// Expired is when the last saved backup to expire was begun.
	Expired time.Time `cbor:"2,keyasint,omitzero"`
}

func (r backupRecord) index(id piece.Owner) int {
	return slices.IndexFunc(r.Holding, func(b backup) bool { return b.ID == id })
}

// Backups records the copies of the ledger that operators take.
type Backups struct{ l *Ledger }

// BackupsOf goes by a handle.
func BackupsOf(l *Ledger) Backups { return Backups{l} }

// JustRestored reports whether this node still spares all files because of a restore.
func (bs Backups) JustRestored() bool { return bs.l.Voters.GraceLeft() > 0 }

// AboveForgotten makes a table's version greater than any that a restore has forgotten, for those who keep it outside the ledger.
func (bs Backups) AboveForgotten(version int64) int64 { return int64(bs.l.Voters.Era())<<32 + version }

// NewBackupID names a backup that is about to be taken.
func NewBackupID() piece.Owner { return piece.Owner(backupOwnerPrefix + tabledb.Nonce()) }

// Gather comes before Take, since a backup has no site's log. It has the ledger take in all confirmed loads, and gives the sites that did not answer.
func (bs Backups) Gather(ctx context.Context) (silent []piece.Site, _ error) {
	ctx, cancel := context.WithTimeout(ctx, beginPatience)
	defer cancel()
	return tabledb.Barriers{Ledger: &bs.l.TableDB}.Flush(ctx)
}

// Take writes a copy of the ledger, and holds the files that it names. The copy that snapshot writes
// must have every write that ended before its call, and none that began after it wrote its first byte.
func (bs Backups) Take(ctx context.Context, id piece.Owner, to io.Writer, snapshot func(context.Context, io.Writer) error) (err error) {
	defer func() {
		if err != nil {
			bs.withdraw(ctx, id)
		}
	}()
	began, err := bs.begin(ctx, id)
	if err != nil {
		return err
	}
	list, unlisted := view(ctx, bs.l.current(), listNamed)
	if unlisted != nil && !errors.Is(unlisted, core.ErrUndecodable) {
		return unlisted
	}
	listed, err := listedOutputs(ctx, bs.l, slices.Sorted(slices.Values(list)))
	if err != nil {
		return err
	}
	fixed := make(chan struct{})
	both, taking := errgroup.WithContext(ctx)
	both.Go(func() error {
		w := noticingWriter{to, sync.OnceFunc(func() { close(fixed) })}
		defer w.notice()
		return snapshot(taking, w)
	})
	both.Go(func() error {
		<-fixed
		if unlisted != nil { // nobody can tell what that record names, so the backup holds every file
			return bs.setList(taking, id, nil, nil)
		}
		more, err := listNamedSince(taking, bs.l, began)
		if err != nil {
			return err
		}
		return bs.setList(taking, id, new(slices.Compact(slices.Sorted(slices.Values(append(list, more...))))), countFiles(listed))
	})
	return both.Wait()
}

type noticingWriter struct {
	to     io.Writer
	notice func()
}

func (w noticingWriter) Write(data []byte) (int, error) {
	w.notice()
	return w.to.Write(data)
}

// changeBackups makes a change of the record, which writes nothing if that stays as it is.
func changeBackups(change func(*txn, *backupRecord) error) func(*txn) error {
	return func(t *txn) error {
		var r backupRecord
		if _, err := t.Get(backupsKey, &r); err != nil {
			return err
		}
		before := kv.Encode(r)
		err := change(t, &r)
		if !slices.Equal(before, kv.Encode(r)) {
			t.Put(backupsKey, r)
		}
		return err
	}
}

// beginPatience hands a backup that finds no quorum back to its client, which knows how long to go on trying.
const beginPatience = 15 * time.Second

func (bs Backups) begin(ctx context.Context, id piece.Owner) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, beginPatience)
	defer cancel()
	checked, _ := core.CheckedTime(ctx, &bs.l.Core)
	err = bs.l.update(ctx, changeBackups(func(t *txn, r *backupRecord) error {
		now, err := t.Stamp(checked)
		if revision = t.Revision; r.index(id) < 0 {
			r.Holding = append(r.Holding, backup{ID: id, Began: now, Revision: revision})
		}
		return err
	}))
	return revision, err
}

func (bs Backups) setList(ctx context.Context, id piece.Owner, list *[]uint64, outputs map[piece.Site]int) (err error) {
	var blob core.Blob
	var last clientv3.Op
	if list != nil {
		if blob, last, err = bs.l.Stage(ctx, id, *list); err != nil {
			return err
		}
	}
	return bs.l.update(ctx, changeBackups(func(t *txn, r *backupRecord) error {
		i := r.index(id)
		if i < 0 {
			return errBackupOvertaken
		}
		b := &r.Holding[i]
		if b.BySite { // another keeper came first, and nodes may have cached its list
			return nil
		}
		// A list that is made after a restore may lack what was dropped first, so it must not decide which files stay.
		b.List, b.Outputs, b.BySite, b.Taken = blob, outputs, true, !b.wasRestored(t.Revision)
		if list != nil {
			t.Writes = append(t.Writes, last)
		}
		return nil
	}))
}

func (bs Backups) withdraw(ctx context.Context, id piece.Owner) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
	defer cancel()
	if err := bs.l.update(ctx, changeBackups(func(_ *txn, r *backupRecord) error {
		r.Holding = slices.DeleteFunc(r.Holding, func(b backup) bool { return b.ID == id })
		return nil
	})); err != nil {
		slog.Warn("ledger: a backup that failed may hold files until the next one is saved", "err", err)
	}
}

// Saved records that a backup is whole on its client's disk, and releases the files that only earlier backups name.
// It gives ErrNotFound if the backup no longer holds its files, as when a later one has been saved first.
func (bs Backups) Saved(ctx context.Context, id piece.Owner) error {
	return bs.l.update(ctx, changeBackups(func(_ *txn, r *backupRecord) error {
		i := r.index(id)
		if i < 0 || !r.Holding[i].Taken {
			return fmt.Errorf("the backup's hold on its files: %w; a later backup was saved meanwhile", core.ErrNotFound)
		}
		r.Holding = r.Holding[i:]
		r.Holding[0].Saved = true
		return nil
	}))
}

// Expire ends the holds of the backups that have reached an age, at a time that most clocks agree on.
func (bs Backups) Expire(ctx context.Context, agreed time.Time, age time.Duration) error {
	return bs.l.updateIfDue(ctx, changeBackups(func(t *txn, r *backupRecord) error {
		unlisted := func(b backup) bool { return !b.Taken && !b.wasRestored(t.Revision) }
		for i, b := range r.Holding {
			r.Holding[i].Saved = bs.isSaved(b, t.Revision) // which a later restore could not tell
			// A clock that was ahead must not prolong the stop of all deletions.
			if unlisted(b) && !agreed.IsZero() && b.Began.Sub(agreed) > unlistedFor {
				r.Holding[i].Began = agreed
			}
		}
		r.Holding = slices.DeleteFunc(r.Holding, func(b backup) bool {
			if unlisted(b) {
				return agreed.Sub(b.Began) >= unlistedFor
			}
			expired := agreed.Sub(b.Began) >= age
			if expired && b.Saved {
				r.Expired = b.Began
			}
			return expired
		})
		return nil
	}))
}

// isSaved reports whether a backup is known to have reached its client's disk, as one has that was restored.
func (bs Backups) isSaved(b backup, revision int64) bool {
	return b.Saved || b.wasRestored(revision) && !bs.l.Voters.FromOwnCopy()
}

// Newest says when the newest saved backup was begun, which is zero if there is none, and whether it still holds its files.
func (bs Backups) Newest(ctx context.Context) (began time.Time, holds bool, err error) {
	held, err := view(ctx, bs.l, readHeld)
	if err != nil {
		return began, false, err
	}
	if b := bs.newestSaved(held); b.ID != "" {
		return b.Began, true, nil
	}
	return held.Expired, false, nil
}

// hashOfNames makes an entry of a backup's list, which has two for each owner: one of its id alone, and one of its id
// with what decides its files. An owner that has the first and no longer matches the second may have given up files that the backup names.
func hashOfNames(owner piece.Owner, more ...any) uint64 {
	id := piece.Name(string(owner), more)
	return binary.BigEndian.Uint64(id[:])
}

func hashOfOutput(j Job) uint64 { return hashOfNames(j.Attempt, j.Output.Manifest.Hash[:]) }

func hashOfPartitions(needed tabledb.Load) uint64 {
	sources, _ := needed.Sources.File()
	names := []any{needed.Splits.Index.Hash[:], sources.Hash[:]}
	for _, p := range needed.Partitions {
		names = append(names, p.Name)
	}
	return hashOfNames(needed.ID, names...)
}

// listNamed lists all that the ledger keeps files for. Segments, compacted or not, are jobs' outputs.
func listNamed(t *txn) (list []uint64, _ error) {
	tables, err := t.PeekHistories(kv.PassOverNone)
	if err != nil {
		return nil, err
	}
	open, err := t.openJobs(kv.PassOverNone)
	if err != nil {
		return nil, err
	}
	for _, h := range tables {
		versions := append(pinnedVersions(h, open...), h.Version)
		for _, load := range h.Committed {
			if needed := load.NeededBy(versions); len(needed.Partitions) > 0 || len(load.Partitions) == 0 {
				list = append(list, hashOfNames(load.ID), hashOfPartitions(needed))
			}
		}
	}
	builds, err := Environments{}.live(t)
	if err != nil {
		return nil, err
	}
	for _, b := range builds {
		list = append(list, hashOfNames(b.ID))
	}
	kept, err := t.Ledger.kept.read(t)
	if err != nil {
		return nil, err
	}
	for _, j := range kept.jobs {
		if j.Life(j.Attempt) == Kept {
			list = append(list, hashOfNames(j.Attempt), hashOfOutput(j))
			list = append(list, hashesOfCounts(j)...)
		}
	}
	return list, kept.unread
}

// listNamedSince lists the outputs and loads whose records have been written after a revision. It goes through
// the writes, since a second listing would miss an owner that came just before the copy was taken and went just after.
func listNamedSince(ctx context.Context, l *Ledger, seen int64) (list []uint64, _ error) {
	now, err := view(ctx, l.current(), readHeld)
	if err != nil {
		return nil, err
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for ; seen < now.readAt && ctx.Err() == nil; ctxtime.Sleep(watching, kv.RewatchPause) {
		if compacted := watchFrom(watching, l.Store, "", &seen, func(e *clientv3.Event) {
			switch key := string(e.Kv.Key); {
			case e.Type != mvccpb.PUT:
			case strings.HasPrefix(key, tabledb.LoadPrefix), strings.HasPrefix(key, buildPrefix):
				list = append(list, hashOfNames(piece.Owner(path.Base(key))))
			case strings.HasPrefix(key, keptPrefix):
				j, unread := decodeJob(e.Kv)
				list, err = append(list, hashOfNames(j.Attempt)), errors.Join(err, unread)
			}
			if e.Kv.ModRevision >= now.readAt {
				stop()
			}
		}); compacted {
			return nil, errBackupOvertaken
		}
	}
	return list, errors.Join(err, ctx.Err())
}
