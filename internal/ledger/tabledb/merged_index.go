package tabledb

// This file finds, in a batch or a fold, the few files that resemble offered ones. It does for them what partition_index.go does for small loads.
//
// Their records cannot have a hash for each file. So a node reads each one's list once, and remembers some 50 bytes for each file. It
// reads the list again only if one of those hashes is offered.

import (
	"context"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"braid/internal/base/piece"
)

// decodedFiles bounds the merged loads' sources that a node keeps decoded, at some 400 bytes each. A loader that
// offers its whole folder every time needs those of all its files.
const decodedFiles = 200_000

// A sieve has the low halves of the hashes by which an offer's files and their other versions find each other. It never changes, since lists are sifted side by side.
type sieve struct {
	marks []uint32 // sorted
	// most is how many files with one mark, in one partition, a comparison would use.
	most int
}

// eachMark leaves out RealFolder, which every file of a shipper has.
func (s Source) eachMark(yield func(uint32) bool) {
	for _, hash := range append(s.signs(), s.Fingerprint.Folder) {
		if hash != 0 && !yield(uint32(hash)) {
			return
		}
	}
	yield(uint32(s.contentHash()))
}

// sieveOf gives none for an offer that must be compared with whole partitions.
func sieveOf(offer Offer) *sieve {
	if len(offer.Replace) > 0 {
		return nil
	}
	s := &sieve{most: mostCandidates + len(offer.Present) + len(offer.Sources)}
	hashes := slices.Clone(offer.Present)
	for _, source := range offer.Sources {
		s.marks, hashes = slices.AppendSeq(s.marks, source.eachMark), append(hashes, source.Fingerprint.Narrower...)
	}
	for _, hash := range hashes {
		s.marks = append(s.marks, uint32(hash))
	}
	slices.Sort(s.marks)
	return s
}

func (s *sieve) has(mark uint32) bool {
	_, found := slices.BinarySearch(s.marks, mark)
	return found
}

// meets reports whether it has one of some sorted marks.
func (s *sieve) meets(marks []uint32) bool {
	return slices.ContainsFunc(s.marks, func(mark uint32) bool {
		_, found := slices.BinarySearch(marks, mark)
		return found
	})
}

// sift keeps the order of a load's sources, which has the newest first.
func (s *sieve) sift(load Load, sources []Source) (kept []Source) {
	type use struct {
		mark      uint32
		partition string
	}
	used := map[use]int{}
	for _, source := range sources {
		keeps := false
		for mark := range source.eachMark {
			if s.has(mark) && load.Has(source.Partition) {
				u := use{mark, source.Partition}
				used[u]++
				keeps = keeps || used[u] <= s.most
			}
		}
		if keeps {
			kept = append(kept, source)
		}
	}
	return kept
}

// passesOver reports, without reading anything, whether a load surely has no file for the sieve.
func (s *sieve) passesOver(l *Ledger, load *Load) bool {
	if s == nil || load.Members == 0 {
		return false
	}
	marks, known := l.MirrorOf(TableOfLoad(load.ID)).contents.Load(contentsKey{load: load.ID, marks: true})
	return known && !s.meets(marks.([]uint32))
}

// sourcesOf is Ledger.Sources with only those of a merged load's files that the sieve keeps, if there is one.
func (s *sieve) sourcesOf(ctx context.Context, l *Ledger, load Load) ([]Source, error) {
	if s == nil || load.Members == 0 {
		return l.Sources(ctx, load)
	} else if err := l.CheckLoad(load); err != nil {
		return nil, err
	}
	all, isCached := l.decoded.lists.Get(load.Sources.Hash)
	if !isCached {
		var err error
		if all, err = l.readSources(ctx, load); err != nil {
			return nil, err
		}
	}
	known, key := &l.MirrorOf(TableOfLoad(load.ID)).contents, contentsKey{load: load.ID, marks: true}
	if _, found := known.Load(key); !found {
		var marks []uint32
		for _, source := range all {
			marks = slices.AppendSeq(marks, source.eachMark)
		}
		slices.Sort(marks)
		known.Store(key, slices.Clone(slices.Compact(marks)))
	}
	kept := s.sift(load, all)
	if len(kept) > 0 && !isCached {
		l.decoded.add(load.Sources.Hash, all)
	}
	return kept, nil
}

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
