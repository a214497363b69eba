// Package access decides who may read what.
//
// A grant is on a name: that of a table, a view or a named job. Whatever is computed from tables has Sources, and a
// user may read it only with the right to all of those. All names here are in lower case.
package access

import (
	"cmp"
	"slices"
	"strings"
)

// Sources says what some rows were computed from, through any chain of views, tables and outputs.
// It has each name once, so that it does not grow when a job reads its own last output every night.
type Sources struct {
	// Reads has the names that were read directly, sorted.
	Reads []string `cbor:"1,keyasint,omitempty"`
	// All has those and what they were computed from, sorted by name.
	All []Source `cbor:"2,keyasint,omitempty"`
	// Unknown says that the rows may also come from any other table.
	Unknown bool `cbor:"3,keyasint,omitempty"`
}

// A Source is a table, a view or a named output that was read.
type Source struct {
	Name string `cbor:"1,keyasint"`
	// Reads and Unknown say what it was computed from in turn.
	Reads   []string `cbor:"2,keyasint,omitempty"`
	Unknown bool     `cbor:"3,keyasint,omitempty"`
	// Version identifies the rows of a created table or an output. It is 0 for anything else, and if several versions were read.
	Version int64 `cbor:"4,keyasint,omitempty"`
	// Since is the ledger's revision at which it was first read under this name, which tells the renames that came later. Zero is now.
	Since int64 `cbor:"5,keyasint,omitempty"`
}

// Table gives the sources of rows that are read straight from a loaded or attached table.
func Table(name string) Sources { return Sources{}.Named(name, 0) }

// Named gives the sources of whoever reads these rows under a name.
func (s Sources) Named(name string, version int64) Sources {
	name = strings.ToLower(name)
	named := Sources{Reads: []string{name}, All: []Source{{Name: name, Reads: s.Reads, Unknown: s.Unknown}}}.And(Sources{All: s.All})
	i, _ := named.find(name)
	named.All[i].Version = version // an earlier version of the name is reached only through this one
	return named
}

// And gives the sources of rows that are computed from both.
func (s Sources) And(other Sources) Sources {
	both := Sources{Reads: union(s.Reads, other.Reads), All: slices.Clone(s.All), Unknown: s.Unknown || other.Unknown}
	for _, source := range other.All {
		i, found := both.find(source.Name)
		if !found {
			both.All = slices.Insert(both.All, i, source)
			continue
		}
		same := &both.All[i]
		same.Reads, same.Unknown = union(same.Reads, source.Reads), same.Unknown || source.Unknown
		same.Since = min(cmp.Or(same.Since, source.Since), cmp.Or(source.Since, same.Since))
		if same.Version != source.Version {
			same.Version = 0
		}
	}
	return both
}

// ReadAt says that "now" was a certain revision. A job's record cannot say so itself, since it is written at that revision.
func (s Sources) ReadAt(revision int64) Sources {
	s.All = slices.Clone(s.All)
	for i := range s.All {
		s.All[i].Since = cmp.Or(s.All[i].Since, revision)
	}
	return s
}

// Unopened forgets the versions of the names that are read directly, so that no administrator's grant of those counts.
func (s Sources) Unopened() Sources {
	s.All = slices.Clone(s.All)
	for i, source := range s.All {
		if slices.Contains(s.Reads, source.Name) {
			s.All[i].Version = 0
		}
	}
	return s
}

// Incomplete reports whether the rows may come from any table, directly or not.
func (s Sources) Incomplete() bool {
	return s.Unknown || slices.ContainsFunc(s.All, func(source Source) bool { return source.Unknown })
}

func (s Sources) find(name string) (int, bool) {
	return slices.BinarySearchFunc(s.All, name, func(source Source, name string) int { return strings.Compare(source.Name, name) })
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
