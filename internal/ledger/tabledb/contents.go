package tabledb

// This file finds the loads, however old, that may have an offered file's bytes, or its rows.
//
// The record of a small load has a short hash of each of its files. A larger load's list of files is read once by each node
// that needs it, which then remembers eight bytes for each file. So only a node's first search reads a table's whole history.
// Rows take sixteen bytes more, and are remembered only of the loads that may have an earlier version of an offered file.

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"braid/internal/base/piece"
)

// mostContents adds at most 500 bytes to a load's record. With so few files, reading a list costs far more than comparing it.
const mostContents = 100

// contentsOf gives the value of Load.Contents.
func contentsOf(sources []Source, marks []uint32) (contents []uint32) {
	for i := 0; i < len(sources) && len(marks) == mostMarks && len(sources) <= mostContents; i++ {
		contents = append(contents, sources[i].contentMark())
	}
	return contents
}

func (s Source) contentHash() uint64 {
	content := s.content()
	return binary.BigEndian.Uint64(content[:])
}

// knownContents has the sorted hashes of a table's larger loads, by contentsKey.
type knownContents struct{ sync.Map }

type contentsKey struct {
	load piece.Owner
	// Without either, it is for their files' contentHashes. Marks are those of merged_index.go.
	rows, marks, beside bool
	// paths is for the marks that debts have of their files' paths.
	paths bool
}

// keepOnly forgets the loads that no longer have a record.
func (k *knownContents) keepOnly(h History) {
	for key := range k.Range {
		if _, found := h.Load(key.(contentsKey).load); !found {
			k.Delete(key)
		}
	}
}

// loadsWithBytes has each of the loads that has the bytes of a source, and seldom another. That includes one whose list cannot be read.
func (l *Ledger) loadsWithBytes(ctx context.Context, loads []Load, sources []Source) map[piece.Owner]bool {
	var hashes []uint64
	marks, found := map[uint32]bool{}, map[piece.Owner]bool{}
	for _, s := range sources {
		if !s.Fingerprint.Empty {
			hashes, marks[s.contentMark()] = append(hashes, s.contentHash()), true
		}
	}
	slices.Sort(hashes)
	var larger []Load
	for _, load := range loads {
		found[load.ID] = slices.ContainsFunc(load.Contents, func(mark uint32) bool { return marks[mark] })
		if len(load.Marks) == mostMarks && len(load.Contents) == 0 && len(hashes) > 0 {
			larger = append(larger, load)
		}
	}
	has, _ := InParallel(ctx, larger, func(ctx context.Context, load Load) (bool, error) {
		own, err := l.knownHashes(ctx, load, false)
		return err != nil || intersect(own, hashes), nil // the caller reads the list again, and decides what its loss means
	})
	for i, load := range larger {
		found[load.ID] = has[i]
	}
	return found
}

// loadsWithRows has each of the loads with a file that most of a source's rows lead to (see rowMarks), and seldom another.
func (l *Ledger) loadsWithRows(ctx context.Context, loads []Load, sources []Source) map[piece.Owner]bool {
	var rows []uint64
	for _, s := range sources {
		rows = append(rows, s.Fingerprint.Sample...)
	}
	slices.Sort(rows)
	larger := slices.DeleteFunc(slices.Clone(loads), func(load Load) bool { return len(load.Marks) < mostMarks || len(load.RowMarks) > 0 || len(rows) == 0 })
	has, _ := InParallel(ctx, larger, func(ctx context.Context, load Load) (bool, error) {
		own, err := l.knownHashes(ctx, load, true)
		return err != nil || intersect(own, rows), nil // as in loadsWithBytes
	})
	found := sharingRows(loads, sources)
	for i, load := range larger {
		found[load.ID] = has[i]
	}
	return found
}

func (l *Ledger) knownHashes(ctx context.Context, load Load, ofRows bool) (hashes []uint64, _ error) {
	table, _ := ParseLoad(load.ID)
	known, key := &l.MirrorOf(table).contents, contentsKey{load: load.ID, rows: ofRows}
	if hashes, found := known.Load(key); found {
		return hashes.([]uint64), nil
	}
	sources, err := l.readSources(ctx, load) // of all its partitions, since those that are replaced may come back
	if err != nil {
		return nil, err
	}
	for _, s := range sources {
		if sample := s.Fingerprint.Sample; ofRows {
			hashes = append(hashes, sample[:min(len(sample), rowMarksOfFile)]...)
		} else {
			hashes = append(hashes, s.contentHash())
		}
	}
	hashes = slices.Clone(slices.Compact(slices.Sorted(slices.Values(hashes)))) // without room to grow
	known.Store(key, hashes)
	return hashes, nil
}

// withPaths leaves out the merged loads that surely have no file at any of a debt's paths. After an outage hundreds
// of commands may fail at once, and each would otherwise decode the lists of all the outage's batches.
func (r sourceReader) withPaths(ctx context.Context, loads []Load, d Debt) []Load {
	owed, lacksPath := d.pathMarks()
	sieve := sieve{marks: slices.Collect(maps.Keys(owed))}
	return Except(loads, func(load Load) bool {
		if load.Members == 0 || lacksPath {
			return false
		}
		marks, err := r.knownPaths(ctx, load)
		return err == nil && !sieve.meets(marks)
	})
}

// knownPaths gives the sorted marks of a load's paths. Callers share the one reading of its list, which outlasts them.
func (r sourceReader) knownPaths(ctx context.Context, load Load) ([]uint32, error) {
	l := r.l
	known, key := &l.MirrorOf(TableOfLoad(load.ID)).contents, contentsKey{load: load.ID, paths: true}
	read := l.decoded.reading.DoChan("paths of "+string(load.ID), func() (any, error) {
		if marks, found := known.Load(key); found {
			return marks, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), markedWithin)
		defer cancel()
		sources, err := l.readSources(ctx, load)
		var marks []uint32
		for _, s := range sources {
			for _, path := range s.Fingerprint.Paths {
				marks = append(marks, uint32(s.asFound(path).pathIn(s.Partition)))
			}
		}
		if marks = slices.Clone(slices.Compact(slices.Sorted(slices.Values(marks)))); err == nil {
			known.Store(key, marks)
		}
		return marks, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-read:
		return result.Val.([]uint32), result.Err
	}
}

// intersect reports whether two sorted lists have a value in common.
func intersect(a, b []uint64) bool {
	for len(a) > 0 && len(b) > 0 && a[0] != b[0] {
		if a[0] < b[0] {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return len(a) > 0 && len(b) > 0
}
