package tabledb

// This file finds, in a batch, a fold or a large load, the few files that resemble offered ones. It does for them what partition_index.go does for small loads.
//
// Their records cannot have a hash for each file. So a node reads each one's list once, and remembers 20 bytes for each file, and 50 more once
// a file is offered for its partition. It reads the list again only if one of those hashes is offered.

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
)

// A sieve has the low halves of the hashes by which an offer's files and their other versions find each other. Lists may be sifted side by side.
type sieve struct {
	marks []uint32 // sorted
	// most is how many files with one mark, in one partition, a comparison would use.
	most int

	mu      sync.Mutex
	offered partition.Set
}

// appendMarks leaves out the folder, which every file of a shipper has. Beside says that the file is in one of an offer's partitions.
// Elsewhere its name and most of its rows mean nothing (comparison.index, indexRows), and a shipper may use the same names every hour.
func (s Source) appendMarks(marks []uint32, beside bool) []uint32 {
	f := s.Fingerprint
	hashes := slices.Concat([]uint64{binary.BigEndian.Uint64(s.ID[:])}, f.Paths, f.Sample[:min(len(f.Sample), rowMarksOfFile)])
	if beside {
		hashes = s.signs()
	}
	for _, hash := range hashes {
		if hash != 0 {
			marks = append(marks, uint32(hash))
		}
	}
	return append(marks, uint32(s.contentHash()))
}

// sieveOf gives none for an offer that must be compared with whole partitions.
func sieveOf(offer Offer) *sieve {
	if len(offer.Replace) > 0 {
		return nil
	}
	s := &sieve{most: mostCandidates + len(offer.shared) + len(offer.Sources), offered: offer.partitions()}
	hashes := slices.Clone(offer.shared)
	for _, source := range offer.Sources {
		s.marks, hashes = source.appendMarks(s.marks, true), append(hashes, source.sought()...)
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

// isBeside reports whether a load has one of the offer's partitions.
func (s *sieve) isBeside(load *Load) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(load.Partitions, func(p Partition) bool { return s.offered.Has(p.Name) })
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
	used, beside := map[use]int{}, s.isBeside(&load)
	var marks []uint32
	for _, source := range sources {
		keeps := false
		marks = source.appendMarks(marks[:0], beside)
		for _, mark := range marks {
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
	if s == nil || load.Members == 0 && len(load.FileMarks) > 0 {
		return false
	}
	marks, known := l.MirrorOf(TableOfLoad(load.ID)).contents.marksOf(load.ID, s.isBeside(load))
	return known && !s.meets(marks)
}

// marksOf gives the sorted marks of a load's files.
func (k *knownContents) marksOf(load piece.Owner, beside bool) (marks []uint32, known bool) {
	stored, known := k.Load(contentsKey{load: load, marks: true, beside: beside})
	marks, _ = stored.([]uint32)
	return marks, known
}

// noteMarks is given all of a load's sources.
func (k *knownContents) noteMarks(load piece.Owner, sources []Source, beside bool) []uint32 {
	marks, known := k.marksOf(load, beside)
	if known {
		return marks
	}
	for _, source := range sources {
		if marks = source.appendMarks(marks, beside); beside && source.Fingerprint.Folder != 0 { // for sourceReader.inFolders
			marks = append(marks, uint32(source.Fingerprint.Folder))
		}
	}
	slices.Sort(marks)
	marks = slices.Clone(slices.Compact(marks))
	k.Store(contentsKey{load: load, marks: true, beside: beside}, marks)
	return marks
}

// sourcesOf is Ledger.Sources with only those of a load's files that the sieve keeps, if there is one. It sifts
// merged loads, and the essential ones that the table's index cannot tell apart, which every offer to their partitions would read.
func (s *sieve) sourcesOf(ctx context.Context, l *Ledger, load Load, essential bool) ([]Source, error) {
	if s == nil || load.Members == 0 && (!essential || len(load.FileMarks) > 0) {
		return l.Sources(ctx, load)
	} else if err := l.CheckLoad(load); err != nil || s.passesOver(l, &load) { // another offer may have just read it
		return nil, err
	}
	all, err := sourceReader{l}.marked(ctx, load, s.isBeside(&load))
	if err != nil || s.passesOver(l, &load) {
		return nil, err
	}
	kept := s.sift(load, all)
	if len(kept) > 0 {
		l.decoded.add(load.Sources.Hash, all)
	}
	return kept, nil
}
