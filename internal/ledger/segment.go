package ledger

// This file works out which rows a SQL table has. It reads nothing.
//
// A table that has been written to, or is partitioned, has a log with one commit for each statement. A commit adds the parts of its
// job's output as segments, and names the partitions whose earlier rows it replaces. So a write is as large as its own change, however
// large the table is. A part may have rows of many partitions. If some of those are replaced the file stays, and readers mask them.
// They also mask the rows that a later commit has deleted one by one (segment_deletes.go).
//
// See journal/segments.md.

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Segment is one part of a job's output.
type Segment struct {
	// Part is its place in the job's manifest.
	Part int        `cbor:"1,keyasint"`
	File piece.File `cbor:"2,keyasint"`
	// FileRows and Bounds are of the whole file, with its markers.
	FileRows   int64           `cbor:"3,keyasint"`
	Bounds     []piece.Stats   `cbor:"4,keyasint,omitempty"`
	Partitions []PartitionRows `cbor:"5,keyasint"`
	// DividedBy is that manifest's.
	DividedBy string `cbor:"6,keyasint,omitempty"`
}

// PartitionRows counts a segment's rows of one partition.
type PartitionRows struct {
	Name string `cbor:"1,keyasint,omitempty"`
	Rows int64  `cbor:"2,keyasint"`
}

// A SegmentID names a segment within its table.
type SegmentID struct {
	Commit int64 `cbor:"1,keyasint"`
	Part   int   `cbor:"2,keyasint,omitempty"`
}

func (id SegmentID) compare(other SegmentID) int {
	return cmp.Or(cmp.Compare(id.Commit, other.Commit), cmp.Compare(id.Part, other.Part))
}

// An Edit is what one statement does to a table's segments.
type Edit struct {
	Adds []Segment `cbor:"1,keyasint,omitempty"`
	// Replaces ends the earlier rows of each partition whose name has all the terms of one of these. An empty one ends all rows.
	Replaces []string `cbor:"2,keyasint,omitempty"`
	// Absorbs lists the segments whose rows a compaction has moved into its own.
	Absorbs []SegmentID `cbor:"3,keyasint,omitempty"`
	// Deletes takes single rows out of earlier segments, in their order, and DeletesIn names those rows' partitions.
	Deletes   []Deletion `cbor:"4,keyasint,omitempty"`
	DeletesIn []string   `cbor:"5,keyasint,omitempty"`
}

// takesFrom selects the partitions that lose any rows.
func (e Edit) takesFrom() []string { return slices.Concat(e.Replaces, e.DeletesIn) }

// A commit is one record of a table's log. Its number is the version of the table that it makes.
type commit struct {
	// Attempt holds the files. It is empty once those have been dropped, and the edit then adds nothing.
	Attempt piece.Owner `cbor:"1,keyasint,omitempty"`
	Mode    WriteMode   `cbor:"2,keyasint"`
	// A large edit is stored as a Blob of the attempt's instead.
	Edit *Edit     `cbor:"3,keyasint,omitempty"`
	Blob core.Blob `cbor:"4,keyasint,omitzero"`

	number int64
}

// A LiveSegment is a segment as one version of its table has it. Its Partitions count only the rows that are still in the table.
type LiveSegment struct {
	Segment
	ID      SegmentID
	Attempt piece.Owner
	// Replaced names the file's partitions that have been overwritten.
	Replaced []string
	// Vectors have its deleted rows, the oldest first.
	Vectors []piece.Vector
	marked  bool
}

// Rows counts those that are in the table.
func (s LiveSegment) Rows() (rows int64) {
	for _, p := range s.Partitions {
		rows += p.Rows
	}
	return rows
}

// Bytes is those rows' share of the file.
func (s LiveSegment) Bytes() int64 {
	return int64(float64(s.File.Size) * float64(s.Rows()) / float64(max(s.FileRows, 1)))
}

// mask names whichever partitions are fewer.
func (s LiveSegment) mask(by []piece.Column) piece.Mask {
	m := piece.Mask{Markers: s.marked, Vectors: s.Vectors}
	for _, v := range s.Vectors {
		m.Deleted += v.Rows
	}
	if len(s.Replaced) > len(s.Partitions) {
		m.By, m.Only = by, true
		for _, p := range s.Partitions {
			m.Partitions = append(m.Partitions, p.Name)
		}
	} else if len(s.Replaced) > 0 {
		m.By, m.Partitions = by, s.Replaced
	}
	return m
}

// replay gives the segments of a version, the oldest first. It also gives the commits without which others would come back.
func replay(commits []commit, version int64) (live []LiveSegment, hiding map[int64]bool) {
	hiding = map[int64]bool{}
	absorbed, replaced, deleted := map[SegmentID]int64{}, selectors{}, deletionsUpTo(commits, version)
	for _, c := range slices.Backward(commits) {
		if c.number > version {
			continue
		}
		for _, added := range slices.Backward(c.Edit.Adds) {
			s := LiveSegment{Segment: added, ID: SegmentID{c.number, added.Part}, Attempt: c.Attempt, marked: c.Mode == Rewrite}
			for _, d := range deleted[s.ID] { // even an absorbed segment may still be downloaded
				s.Vectors, hiding[d.by.number] = append(s.Vectors, d.vector()), true
			}
			if by := absorbed[s.ID]; by != 0 {
				hiding[by] = true
				continue
			}
			s.Partitions = nil
			for _, p := range withoutDeleted(added.Partitions, deleted[s.ID]) {
				if by := replaced.newest(p.Name); by != 0 {
					s.Replaced, hiding[by] = append(s.Replaced, p.Name), true
				} else if p.Rows > 0 {
					s.Partitions = append(s.Partitions, p)
				}
			}
			if len(s.Partitions) > 0 {
				live = append(live, s)
			}
		}
		for _, id := range c.Edit.Absorbs {
			absorbed[id] = c.number
		}
		replaced.add(c.number, c.Edit.Replaces)
	}
	slices.Reverse(live)
	return live, hiding
}

// selectors indexes values of Edit.Replaces, so that a partition is looked up once for each set of columns that they name.
type selectors struct {
	columnSets [][]string
	commits    map[string]int64
}

// termsOf gives a name's terms and their columns, sorted.
func termsOf(name string) (terms, columns []string) {
	terms = strings.FieldsFunc(name, func(r rune) bool { return r == '/' })
	slices.Sort(terms)
	for _, term := range terms {
		columns = append(columns, term[:strings.IndexByte(term, '=')+1])
	}
	return terms, columns
}

func (s *selectors) add(commit int64, replaces []string) {
	for _, selector := range replaces {
		terms, columns := termsOf(selector)
		if s.commits == nil {
			s.commits = map[string]int64{}
		}
		if !slices.ContainsFunc(s.columnSets, func(set []string) bool { return slices.Equal(set, columns) }) {
			s.columnSets = append(s.columnSets, columns)
		}
		key := strings.Join(terms, "/")
		s.commits[key] = max(s.commits[key], commit)
	}
}

func (s *selectors) selects(partition string) bool { return s.newest(partition) != 0 }

// newest gives the last commit that selects a partition, or 0.
func (s *selectors) newest(partition string) (commit int64) {
	for _, set := range s.columnSets {
		terms, columns := termsOf(partition)
		var named []string
		for i, term := range terms {
			if slices.Contains(set, columns[i]) {
				named = append(named, term)
			}
		}
		commit = max(commit, s.commits[strings.Join(named, "/")])
	}
	return commit
}

// partitionStandIn is a split whose statistics hold for all rows of a partition.
func partitionStandIn(by []piece.Column, name string) piece.Split {
	split := piece.Split{Rows: 1}
	terms := strings.Split(name, "/")
	for i, column := range by[:min(len(by), len(terms))] {
		_, value, _ := strings.Cut(terms[i], "=")
		s := piece.Stats{Column: column.Name, Nulls: 1}
		if value != piece.NullInPartition {
			text, err := url.PathUnescape(value)
			s.Min, s.Max, s.Nulls, s.Inexact = text, text, 0, err != nil
		}
		split.Stats = append(split.Stats, s)
	}
	return split
}

func isAmong(columns []piece.Column, name string) bool {
	return slices.ContainsFunc(columns, func(c piece.Column) bool { return c.Name == name })
}
