package tabledb

// This file keeps decoded lists of sources, and reads many short ones from the ledger in one request.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// decodedFiles bounds the sources that a node keeps decoded, at some 400 bytes each. A loader that
// offers its whole folder every time needs those of all its files.
const decodedFiles = 200_000

// decodedLists are by their hashes. Do not change them.
type decodedLists struct {
	lists *lru.Cache[piece.Hash, []Source]
	// reading has the lists that are being read for a sieve.
	reading singleflight.Group

	mu    sync.Mutex
	files int
}

func newDecodedLists() *decodedLists {
	lists, _ := lru.New[piece.Hash, []Source](decodedFiles + 1) // fails only for a size below 1
	return &decodedLists{lists: lists}
}

func (d *decodedLists) add(hash piece.Hash, sources []Source) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if found, _ := d.lists.ContainsOrAdd(hash, sources); !found {
		d.files += len(sources)
	}
	for d.files > decodedFiles {
		_, oldest, _ := d.lists.RemoveOldest()
		d.files -= len(oldest)
	}
}

// A sourceReader reads many loads' lists through that cache.
type sourceReader struct{ l *Ledger }

// markedWithin is ample for the longest list of a fold over the slowest link.
const markedWithin = 2 * time.Minute

// marked gives all of a load's sources, which must not be changed, and notes their marks. Offers share the work, and it outlasts one that gives up.
// When a site publishes an outage's batches, every open command meets them at once, and would otherwise run out of time decoding them beside the others.
func (r sourceReader) marked(ctx context.Context, load Load, beside bool) ([]Source, error) {
	l := r.l
	read := l.decoded.reading.DoChan(fmt.Sprint(load.ID, beside), func() (_ any, err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), markedWithin)
		defer cancel()
		all, isCached := l.decoded.lists.Get(load.Sources.Hash)
		if !isCached {
			if all, err = l.readSources(ctx, load); err != nil {
				return all, err
			}
		}
		known := &l.MirrorOf(TableOfLoad(load.ID)).contents
		if load.Members > 0 {
			known.noteMarks(load.ID, all, false)
		}
		if beside {
			known.noteMarks(load.ID, all, true)
		}
		return all, nil
	})
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("read the list of the files of %s: %w: %w", load.ID, core.ErrUnavailable, ctx.Err())
	case result := <-read:
		return result.Val.([]Source), result.Err
	}
}

// readShort brings those of some loads' lists that are in the ledger into the cache, hundreds with each request.
// One that it cannot read is left to readSources, which says why.
func (r sourceReader) readShort(ctx context.Context, loads []Load) {
	l, keys := r.l, []string(nil)
	for i := range loads {
		load := &loads[i]
		if _, isFile := load.Sources.File(); !isFile && len(load.Listing) == 0 && !l.decoded.lists.Contains(load.Sources.Hash) {
			keys = append(keys, core.Blob(load.Sources).Key(load.ID, 0))
		}
	}
	for some := range slices.Chunk(keys, kv.RecordsPerRead) {
		if _, err := view(ctx, l.Local(), func(t *Txn) (none struct{}, _ error) {
			kvs, err := t.Peek(some...)
			for _, stored := range kvs {
				var sources []Source
				if stored != nil && kv.Decode(kv.Content(stored.Value), &sources) == nil {
					l.decoded.add(FileOf(kv.Content(stored.Value)).Hash, sources)
				}
			}
			return none, err
		}); err != nil {
			return
		}
	}
}

// inFolders gives each load's sources, or none if this node knows that none of them is in one of the folders. Do not change them.
func (r sourceReader) inFolders(ctx context.Context, loads []Load, folders []uint32) ([][]Source, error) {
	l := r.l
	r.readShort(ctx, loads)
	return InParallel(ctx, loads, func(ctx context.Context, load Load) ([]Source, error) {
		if marks, known := l.MirrorOf(TableOfLoad(load.ID)).contents.marksOf(load.ID, true); known && !(&sieve{marks: folders}).meets(marks) {
			return nil, nil
		} else if err := l.CheckLoad(load); err != nil {
			return nil, err
		} else if cached, found := l.decoded.lists.Get(load.Sources.Hash); found {
			return cached, nil
		}
		sources, err := l.readSources(ctx, load)
		if err == nil {
			l.decoded.add(load.Sources.Hash, sources)
		}
		return sources, err
	})
}
