package tabledb

// This file stores the list of a load's source files, at about 120 bytes for each.
//
// Unlike the list of splits, it must outlive its site's disks: it is how a restored folder is recognised,
// so that it heals the load and is not added to it. A digest would not do, since an offer may hold several
// loads' files and some new ones, and must be matched file by file. Every site reads it too, to refuse a file that
// is offered at the wrong site, and must not be held up when another is dark.
//
// So a short list is in the ledger. A longer one is a file, which is synced at its own site and at one more
// before the commit. The other sites then fetch it (package lists). All of them keep it for as long as the load
// lives, so no record has to say which do.

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// longestInLedger, in bytes, is some 30 files. It is about what the rest of a load's record takes at 30 columns.
const longestInLedger = 4 << 10

// A SourceList points to a load's sources.
type SourceList core.Blob

// File gives the list's file, unless it is short enough to be in the ledger.
func (s SourceList) File() (_ piece.File, isFile bool) {
	return piece.File{Hash: s.Hash, Size: int64(s.Size)}, s.Size > longestInLedger
}

// A sourceDraft is a list that has yet to be stored.
type SourceDraft struct {
	SourceList
	owner piece.Owner
	value []byte
}

func DraftSources(owner piece.Owner, sources []Source) SourceDraft {
	value := kv.Encode(sources)
	return SourceDraft{SourceList{Hash: FileOf(value).Hash, Size: len(value)}, owner, value}
}

// Writes must be part of the write that points to the list.
func (d SourceDraft) Writes() []clientv3.Op {
	if _, isFile := d.File(); isFile {
		return nil
	}
	return []clientv3.Op{kv.Storing(core.Blob(d.SourceList).Key(d.owner, 0), d.value)}
}

// listing gives the value of Load.Listing.
func (d SourceDraft) listing() []byte {
	if _, isFile := d.File(); isFile {
		return nil
	}
	return d.value
}

// put stores the list at this site, if it is a file.
func (d SourceDraft) put(ctx context.Context, files Files) error {
	if _, isFile := d.File(); !isFile {
		return nil
	}
	if err := files.Put(ctx, d.owner, d.value); err != nil {
		return fmt.Errorf("store the list of the files of %s: %w", d.owner, err)
	}
	return nil
}

// Secure must come before the commit that points to the list.
func (d SourceDraft) Secure(ctx context.Context, files Files) error {
	file, isFile := d.File()
	if err := d.put(ctx, files); err != nil || !isFile {
		return err
	}
	if err := files.Mirror(ctx, d.owner, file); err != nil {
		return fmt.Errorf("copy the list of the files of %s to a second site: %w", d.owner, err)
	}
	return nil
}

// Sources lists the input files of a load's partitions, and their tombstones.
func (l *Ledger) Sources(ctx context.Context, load Load) ([]Source, error) {
	if err := l.CheckLoad(load); err != nil {
		return nil, err
	}
	sources, err := l.readSources(ctx, load)
	return slices.DeleteFunc(sources, func(s Source) bool { return !load.Has(s.Partition) }), err
}

func (l *Ledger) readSources(ctx context.Context, load Load) (sources []Source, err error) {
	if cached, found := l.decoded.lists.Get(load.Sources.Hash); found {
		return slices.Clone(cached), nil
	}
	err = DecodeSources(ctx, l, load, &sources)
	return sources, err
}

func DecodeSources(ctx context.Context, l *Ledger, load Load, into any) (err error) {
	if len(load.Listing) > 0 && FileOf(load.Listing).Hash == load.Sources.Hash {
		err = kv.Decode(load.Listing, into)
	} else if file, isFile := load.Sources.File(); !isFile {
		err = l.ReadBlob(ctx, load.ID, core.Blob(load.Sources), into)
	} else if value, failed := l.Files.GetAnywhere(ctx, load.ID, file, load.Site); failed != nil {
		err = unreadSources{failed, load.ID}
	} else {
		err = kv.Decode(value, into)
	}
	if err != nil {
		return fmt.Errorf("read the list of the files of %s: %w", load.ID, err)
	}
	return nil
}

// unreadSources marks the failure to get a list's file from any site.
type unreadSources struct {
	error
	load piece.Owner
}

func (u unreadSources) Unwrap() error { return u.error }

func (u unreadSources) Error() string {
	return fmt.Sprintf("%v; bring back the nodes or sites that are down or, if they are gone for good and you still have all of that load's files, `braid drop --table TABLE --load %s` and load them again", u.error, u.load)
}
