package intact

import (
	"path"
	"slices"

	"braid/internal/base/period"
)

// mostFiles keeps a record to about a megabyte, since it is in the ledger.
const mostFiles = 20_000

// A Record is what a location has lost. It is stored, and has no path, because every site has a copy of the ledger.
type Record struct {
	Gaps []Gap `cbor:"1,keyasint,omitempty"`
	// Unlisted are partitions that lack files of which there is no list, so only rule 4 releases them.
	Unlisted []string `cbor:"2,keyasint,omitempty"`
	// Awaited are the folders of those files whose markers have yet to come back.
	Awaited []uint64 `cbor:"3,keyasint,omitempty"`
	// Old takes the oldest dates out of Unlisted.
	Old Spans `cbor:"4,keyasint,omitempty"`
	// Unread is in the order of the places.
	Unread []Unread `cbor:"5,keyasint,omitempty"`
}

// An Unread is a file that a listing has shown, and whose store would not give it since it was archived.
type Unread struct {
	Partition string `cbor:"1,keyasint,omitempty"`
	Place     uint64 `cbor:"2,keyasint,omitempty"`
	Version   uint64 `cbor:"3,keyasint,omitempty"`
}

// A Gap is what a partition has lost of the files that had the same nearest marker.
type Gap struct {
	Partition string `cbor:"1,keyasint,omitempty"`
	// Folder is the key of that marker's folder, or zero for files without one.
	Folder  uint64    `cbor:"2,keyasint,omitempty"`
	Missing []Missing `cbor:"3,keyasint,omitempty"`
	// Versions and Contents are those of all the files when they were last whole. Only rule 3 needs them.
	Versions []uint64 `cbor:"4,keyasint,omitempty"`
	Contents []uint64 `cbor:"5,keyasint,omitempty"`
	// Judged is the time of the last marker that did not meet rule 3.
	Judged int64 `cbor:"6,keyasint,omitempty"`
}

// A Missing is a file with rows that has gone or changed, and that nothing has accounted for.
type Missing struct {
	Content uint64 `cbor:"1,keyasint,omitempty"`
	Place   uint64 `cbor:"2,keyasint,omitempty"`
	Size    int64  `cbor:"3,keyasint,omitempty"`
	// Vacant says that a listing found no file with rows at its path, so whatever is there later did not replace it in one step.
	Vacant bool `cbor:"5,keyasint,omitempty"`

	FirstRow uint64 `cbor:"6,keyasint,omitempty"`

	_ struct{} `retired:"4,7,8"`
}

// IsZero reports whether nothing is lost.
func (r Record) IsZero() bool {
	return len(r.Gaps)+len(r.Unlisted)+len(r.Awaited)+len(r.Old)+len(r.Unread) == 0
}

// Equal reports whether two records say the same.
func (r Record) Equal(other Record) bool {
	same := slices.Equal(r.Unlisted, other.Unlisted) && slices.Equal(r.Awaited, other.Awaited) && slices.Equal(r.Old, other.Old)
	return same && slices.Equal(r.Unread, other.Unread) && slices.EqualFunc(r.Gaps, other.Gaps, func(a, b Gap) bool {
		return a.Partition == b.Partition && a.Folder == b.Folder && a.Judged == b.Judged &&
			slices.Equal(a.Missing, b.Missing) && slices.Equal(a.Versions, b.Versions) && slices.Equal(a.Contents, b.Contents)
	})
}

func (g Gap) files() int { return max(len(g.Missing), len(g.Versions)) }

// scope names what must wait once a gap has no list. If its marker's folder lies within its date, the name covers all that
// a writer may put there. That marker then need not be awaited, which matters since each removed date takes its own markers along.
func (g Gap) scope(top string) (name string, coversFolder bool) {
	date, dated := dateOf(g.Partition)
	for name = g.Partition; dated && name != "."; name = path.Dir(name) {
		if own, _ := dateOf(name); own.Name == date.Name && Key(top+"/"+name+"/") == g.Folder {
			return name, true
		}
	}
	return g.Partition, false
}

// bounded takes the lists from the oldest dates, which a store's lifecycle rule removes and which are the least likely to come back.
func (r Record) bounded(top string) Record {
	files, starts := 0, map[string]int64{}
	for _, gap := range r.Gaps {
		p, _ := period.Parse(gap.Partition)
		files, starts[gap.Partition] = files+gap.files(), p.Start.Unix()
	}
	slices.SortStableFunc(r.Gaps, func(a, b Gap) int { return int(starts[a.Partition] - starts[b.Partition]) })
	r.Unlisted = slices.Clone(r.Unlisted)
	if len(r.Unread) > mostFiles {
		for _, u := range r.Unread {
			r.Unlisted = append(r.Unlisted, u.Partition)
		}
		r.Unread = nil
	}
	for ; files > mostFiles; r.Gaps = r.Gaps[1:] {
		oldest := r.Gaps[0]
		name, coversFolder := oldest.scope(top)
		files, r.Unlisted = files-oldest.files(), append(r.Unlisted, name)
		if oldest.Folder != 0 && !coversFolder {
			r.Awaited = append(r.Awaited, oldest.Folder)
		}
	}
	r.Old, r.Unlisted = r.Old.Absorb(sortedSet(r.Unlisted))
	if r.Awaited = sortedSet(r.Awaited); len(r.Unlisted)+len(r.Awaited) > mostFiles {
		return Record{Unlisted: []string{""}}
	}
	return r
}
