package tabledb

// This file keeps decoded lists of sources, and reads many short ones from the ledger in one request.

import (
	"context"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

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
