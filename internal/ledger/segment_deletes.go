package ledger

// This file keeps the deletion vectors of SQL tables. See journal/deletion-vectors.md.
//
// A statement's own parts list the rows that it deletes, so its vectors are replicated, repaired and kept as any output is. Its commit
// says which of those parts have rows of which segment. A statement that deletes few rows puts their bitmaps into the commit itself.
//
// A vector numbers the rows of one file. So a compaction, which moves rows to other files, gives way to any statement that may yet delete them.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// A Deletion takes rows out of one segment.
type Deletion struct {
	Segment SegmentID `cbor:"1,keyasint"`
	// Rows counts them by the index of their partition in the segment.
	Rows map[int]int64 `cbor:"2,keyasint"`
	// These are as in piece.Vector.
	Bitmap []byte `cbor:"3,keyasint,omitempty"`
	First  int    `cbor:"4,keyasint,omitempty"`
	Last   int    `cbor:"5,keyasint,omitempty"`
	Place  int    `cbor:"6,keyasint,omitempty"`
}

// Deleted is what a driver has found of one Deletion. It counts the rows by their partitions' names.
type Deleted struct {
	piece.Vector
	Partitions map[string]int64
}

// A deletion has the commit that made it.
type deletion struct {
	*Deletion
	by *commit
}

func (d deletion) vector() piece.Vector {
	v := piece.Vector{Bitmap: d.Bitmap, First: d.First, Last: d.Last, Place: d.Place}
	if d.Bitmap == nil {
		v.Owner = d.by.Attempt
	}
	for _, rows := range d.Rows {
		v.Rows += rows
	}
	return v
}

// deletionsUpTo lists each segment's, the oldest first.
func deletionsUpTo(commits []commit, version int64) map[SegmentID][]deletion {
	all := map[SegmentID][]deletion{}
	for i := 0; i < len(commits) && commits[i].number <= version; i++ {
		for at := range commits[i].Edit.Deletes {
			d := &commits[i].Edit.Deletes[at]
			all[d.Segment] = append(all[d.Segment], deletion{d, &commits[i]})
		}
	}
	return all
}

func withoutDeleted(partitions []PartitionRows, deletions []deletion) []PartitionRows {
	if len(deletions) > 0 {
		partitions = slices.Clone(partitions)
	}
	for _, d := range deletions {
		for i, rows := range d.Rows {
			partitions[i].Rows -= rows
		}
	}
	return partitions
}

// neededFor lists the attempts whose outputs a reader of some segments needs: those that wrote them, and those that hold their vectors.
func neededFor(segments ...LiveSegment) map[piece.Owner]bool {
	owners := map[piece.Owner]bool{}
	for _, s := range segments {
		owners[s.Attempt] = true
		for _, v := range s.Vectors {
			owners[v.Owner] = true
		}
	}
	delete(owners, "")
	return owners
}

// segment finds one as it was written, for as long as its files are kept.
func (g tableLog) segment(id SegmentID) (_ Segment, found bool) {
	i, found := slices.BinarySearchFunc(g.commits, id.Commit, func(c commit, number int64) int { return int(c.number - number) })
	if !found {
		return Segment{}, false
	}
	adds := g.commits[i].Edit.Adds
	if i, found = slices.BinarySearchFunc(adds, id.Part, func(s Segment, part int) int { return s.Part - part }); !found {
		return Segment{}, false
	}
	return adds[i], true
}

// numberedBy gives the version whose segments a job has numbered. It needs the table's first commit if it pinned no log.
func (s Segments) numberedBy(ctx context.Context, j Job, first *stagedCommit) (*TableSnapshot, error) {
	i := slices.IndexFunc(j.Pin, func(p tabledb.Pin) bool { return p.Table == j.Target() })
	if i < 0 {
		return nil, fmt.Errorf("the pin of job %s has %w", j.ID, core.ErrChanged)
	} else if pin := j.Pin[i].Segments(); pin != nil {
		return s.snapshotOf(ctx, pin)
	} else if first != nil {
		c := first.commit
		c.number = tabledb.FirstVersion
		return tableLog{commits: []commit{c}}.snapshot(c.number, 0), nil
	}
	return view(ctx, s.l.Local(), func(t *txn) (*TableSnapshot, error) {
		g, err := readLog(t, j.Writes.Table)
		return g.snapshot(tabledb.FirstVersion, t.Revision), err
	})
}

// withDeletes adds to an edit the rows that a job deletes from this version.
func (s *TableSnapshot) withDeletes(edit Edit, dead []Deleted) (Edit, error) {
	touched := map[string]bool{}
	for _, d := range dead {
		if d.Place >= len(s.Segments) {
			return edit, fmt.Errorf("version %d of a table has %w", s.Version, core.ErrChanged)
		}
		one := Deletion{Segment: s.Segments[d.Place].ID, Rows: map[int]int64{}, Bitmap: d.Bitmap}
		if d.Bitmap == nil {
			one.First, one.Last, one.Place = d.First, d.Last, d.Place
		}
		written, _ := s.log.segment(one.Segment)
		for i, p := range written.Partitions {
			if rows := d.Partitions[p.Name]; rows > 0 {
				one.Rows[i], touched[p.Name] = rows, true
			}
		}
		if len(one.Rows) != len(d.Partitions) {
			return edit, fmt.Errorf("%w: a bug in braid: the statement deletes rows that its table does not have; the table is as it was", core.ErrInvalid)
		}
		edit.Deletes = append(edit.Deletes, one)
	}
	edit.DeletesIn = slices.Sorted(maps.Keys(touched))
	return edit, nil
}

// hasMoved reports whether a segment from which an edit deletes rows has left the table. The two checks before it rule that out.
func (g tableLog) hasMoved(edit Edit) bool {
	return slices.ContainsFunc(edit.Deletes, func(d Deletion) bool { return len(placesOf(g.live, []SegmentID{d.Segment})) == 0 })
}

// mayYetDelete reports whether an open statement has pinned one of some segments. None that pins later can, once this write has absorbed them.
func (g tableLog) mayYetDelete(t *txn, ids []SegmentID) (bool, error) {
	open, err := guardPins(t, g.table)
	for _, j := range open {
		if !j.Does(Rewrite) || j.Writes.Table != g.table {
			continue
		}
		for _, pin := range j.Pin {
			if pin.Reads(g.table) && slices.ContainsFunc(ids, func(id SegmentID) bool { return id.Commit == tabledb.FirstVersion }) {
				return true, err
			} else if p := pin.Segments(); p != nil && p.Table == g.table {
				then, _ := g.at(p.Version)
				pinned := p.AllPlaces()
				if slices.ContainsFunc(placesOf(then, ids), func(place int) bool { _, found := slices.BinarySearch(pinned, place); return found }) {
					return true, err
				}
			}
		}
	}
	return false, err
}

// vectorsOf gives the first of a segment's vectors, which delete so many rows. So a reader names those of its version by one number.
func (g tableLog) vectorsOf(attempt piece.Owner, part int, deleted int64) (vectors []piece.Vector, found bool) {
	i := slices.IndexFunc(g.commits, func(c commit) bool { return c.Attempt == attempt })
	if i < 0 || deleted == 0 {
		return nil, deleted == 0
	}
	for id := (SegmentID{g.commits[i].number, part}); i < len(g.commits) && deleted > 0; i++ {
		c := &g.commits[i]
		if at, found := slices.BinarySearchFunc(c.Edit.Deletes, id, func(d Deletion, id SegmentID) int { return d.Segment.compare(id) }); found {
			vectors = append(vectors, deletion{&c.Edit.Deletes[at], c}.vector())
			deleted -= vectors[len(vectors)-1].Rows
		}
	}
	return vectors, deleted == 0
}
