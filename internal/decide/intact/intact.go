// Package intact decides which partitions of an attached location have lost rows, so that jobs must wait for them.
//
// A listing takes new files as they come. If a file with rows, or the _SUCCESS marker nearest above it, has gone or changed,
// its partition is incomplete until that marker is back and one of these holds:
//
//  1. The file's bytes are in the partition again, under any name.
//  2. Its path has a file with rows that is no smaller, or a Whole one that replaced it in one step. Or it was rotated:
//     its path has a file, and a new one begins with all its bytes.
//  3. The writer has committed anew. That marker is no older than the partition's files below it, all of those are new
//     versions, and one has rows and bytes that the partition did not have. A marker that also stands over unchanged files
//     of other partitions may be another job's, so it does not vouch for a file at a lost one's path unless that is Whole.
//  4. The user repeats `braid attach`. The caller then starts again from an empty Record.
//
// A file that is archived before it could be read holds its partition too, until its path has been read or rule 4 holds.
//
// Whatever a Record has no room for holds more jobs, and never fewer. See journal/attached-rows.md.
package intact

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// Key hashes the path of a file, or that of a folder with its final slash.
func Key(path string) uint64 { return xxh3.HashString(path) }

// A File is one version of a file. In Content, Place and FirstRow, zero means unknown, and matches nothing.
type File struct {
	Partition string
	// Version is a hash of the path and the version, Content of the bytes, and Place of the path.
	Version, Content, Place uint64
	Size                    int64
	// FirstRow is a hash of its first row. It finds the files that may be a log which has grown and then been rotated.
	FirstRow uint64
	// Empty says that it has no rows.
	Empty bool
	// MarkedIn is the key of the nearest folder above it that has a marker, or zero.
	MarkedIn uint64
	// Whole says that it could not be read unless its writer had finished it, as with an object in a store or a Parquet file.
	// A text file in a folder is never known to be: one that was deleted and is half written again lists like one that a rename replaced.
	Whole bool
	// Whole, Path and Changed, the time of its last change by the storage's clock, are needed only in a Listing's Files.
	Path    string
	Changed int64
}

// Markers has the time of each marker's last change, by its folder's key.
type Markers map[uint64]int64

// Nearest gives the key of the nearest folder above a path that has a marker, or zero.
func (m Markers) Nearest(path string) uint64 { return nearest(path, m.Has) }

// Has reports whether a folder has a marker.
func (m Markers) Has(folder uint64) bool {
	_, found := m[folder]
	return found
}

// Lacks reports whether a file's marker has gone, given its MarkedIn.
func (m Markers) Lacks(folder uint64) bool { return folder != 0 && !m.Has(folder) }

func nearest(path string, wanted func(folder uint64) bool) uint64 {
	for i := len(path) - 1; i >= 0; i-- {
		if path[i] == '/' && wanted(Key(path[:i+1])) {
			return Key(path[:i+1])
		}
	}
	return 0
}

// A Listing is what a location has now, beside what it had.
type Listing struct {
	// Top is the folder at which the names of partitions begin, without a final slash.
	Top string
	// Before are the files that the last listing took. One whose marker has gone keeps its MarkedIn until that is back.
	Before []File
	// Files has each version once. Judge needs the Content and Empty of all but the new files of unfinished partitions.
	Files   []File
	Markers Markers
	// Archived are listed, but cannot be read, and are not among Files.
	Archived []Unread
	// Vacated says that the location has been seen without any file since Before, so nothing has been replaced in one step.
	Vacated bool
	// BeginsWith reports whether a file, once decompressed, begins with the bytes of a missing one. It is false if that cannot be read.
	BeginsWith func(File, Missing) bool
}

// Unfinished gives the partitions that wait for a marker. Their new files may be half written, and must not be read.
func (r Record) Unfinished(l Listing) map[string]bool {
	unfinished, awaited := map[string]bool{}, map[uint64]bool{}
	for _, folder := range r.Awaited {
		awaited[folder] = true
	}
	await := func(partition string, folder uint64) {
		if l.Markers.Lacks(folder) {
			unfinished[partition], awaited[folder] = true, true
		}
	}
	for _, gap := range r.Gaps {
		await(gap.Partition, gap.Folder)
	}
	for _, f := range l.Before {
		await(f.Partition, f.MarkedIn)
	}
	for i := 0; i < len(l.Files) && len(awaited) > 0; i++ { // the writer may be adding partitions too
		await(l.Files[i].Partition, nearest(l.Files[i].Path, func(folder uint64) bool { return awaited[folder] || l.Markers.Has(folder) }))
	}
	return unfinished
}

// Judge gives the next record, and the partitions that jobs must wait for besides its Old. The one without a name stands for all.
func (r Record) Judge(l Listing) (next Record, incomplete []string) {
	partitions := map[string]*partition{}
	of := func(name string) *partition {
		if partitions[name] == nil {
			partitions[name] = &partition{name: name, gaps: map[uint64]*Gap{}}
		}
		return partitions[name]
	}
	for _, gap := range r.Gaps {
		gap.Missing = slices.Clone(gap.Missing)
		of(gap.Partition).gaps[gap.Folder] = &gap
	}
	for _, f := range l.Before {
		of(f.Partition).before = append(of(f.Partition).before, f)
	}
	known, unchanged := versionsOf(l.Before), unchangedBelow{}
	for _, f := range l.Files {
		if of(f.Partition).now = append(of(f.Partition).now, f); known[f.Version] {
			unchanged.add(f)
		}
	}
	unfinished := r.Unfinished(l)
	next = Record{Unlisted: r.Unlisted, Old: r.Old, Awaited: slices.DeleteFunc(slices.Clone(r.Awaited), l.Markers.Has)}
	for _, name := range slices.Sorted(maps.Keys(partitions)) {
		next.Gaps = append(next.Gaps, partitions[name].judge(l, unchanged, unfinished[name])...)
	}
	next.Unread = r.stillUnread(l, unfinished)
	next = next.bounded(l.Top)
	incomplete = slices.AppendSeq(slices.Clone(next.Unlisted), maps.Keys(unfinished))
	for _, gap := range next.Gaps {
		incomplete = append(incomplete, gap.Partition)
	}
	for _, u := range next.Unread {
		incomplete = append(incomplete, u.Partition)
	}
	return next, sortedSet(incomplete)
}

// stillUnread keeps a file that has gone while it was archived, since a listing has shown it and no job has had its rows.
func (r Record) stillUnread(l Listing, unfinished map[string]bool) []Unread {
	byPlace := map[uint64]Unread{}
	for _, u := range slices.Concat(r.Unread, l.Archived) {
		byPlace[u.Place] = u
	}
	for _, f := range l.Files {
		if u, found := byPlace[f.Place]; found && !unfinished[f.Partition] && (!f.Empty || f.Version == u.Version) {
			delete(byPlace, f.Place)
		}
	}
	return slices.SortedFunc(maps.Values(byPlace), func(a, b Unread) int { return cmp.Compare(a.Place, b.Place) })
}

func sortedSet[T cmp.Ordered](all []T) []T { return slices.Compact(slices.Sorted(slices.Values(all))) }
