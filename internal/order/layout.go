package order

import (
	"slices"

	"braid/internal/piece"
	"braid/internal/sample"
)

// A Layout cuts one run of a feed into groups.
//
// Its ID stands for one run of each share, so pieces of different runs never meet
// (rule 4). If all runs are known when it is cut, the ID is derived from them. If
// some are open, the ID is one that only its driver can have made. That driver
// names each run once, by sending the layout again, and no other driver ever does.
type Layout struct {
	ID     piece.ID
	Stage  piece.ID
	Feed   piece.ID
	Bounds piece.Bounds
	// Runs has, by share, the fingerprint of all that its map wrote.
	Runs []piece.Fingerprint
	// Open has the shares whose run is not named yet. They may be cut, but not combined.
	Open piece.Cover `cbor:",omitempty"`
	// Bands has, for each share, the first group of each combine task but the first.
	Bands    [][]int
	Overlaps []sample.Overlap `cbor:",omitempty"`
	// Again says that a rerun has differed. No file is then discarded early, or
	// making it again could change the layout for ever.
	Again bool `cbor:",omitempty"`
}

// Groups counts the groups.
func (l *Layout) Groups() int { return len(l.Bounds) + 1 }

// Cuts reports whether the layout is one of this feed.
func (l *Layout) Cuts(f *Feed) bool { return l.Feed == f.ID && len(l.Bands) == len(f.Sites) }

// HasFewGroups reports whether the stage is so small that a round trip costs it more
// than a poor route or a needless file would.
func (l *Layout) HasFewGroups() bool { return l.Groups() <= 4 }

// Whole is the cover of a final group.
func (l *Layout) Whole() piece.Cover { return piece.Whole(len(l.Runs)) }

// Bytes is the size of all shares' own pieces, by the sample.
func (l *Layout) Bytes() (size int64) {
	for _, o := range l.Overlaps {
		size += o.Bytes * int64(o.Cover.Len())
	}
	return size
}

// Names reports whether pieces of this run of a share belong to the layout.
func (l *Layout) Names(share int, run piece.Fingerprint) bool {
	return !l.Open.Contains(piece.Share(share)) && l.Runs[share] == run
}

// Band finds the combine task that makes a share's pieces of a group.
func (l *Layout) Band(share, group int) int {
	band, _ := slices.BinarySearch(l.Bands[share], group+1)
	return band
}

// Span returns the groups of a band: from lo, before hi.
func (l *Layout) Span(share, band int) (lo, hi int) {
	edges, hi := l.Bands[share], l.Groups()
	if band > 0 {
		lo = edges[band-1]
	}
	if band < len(edges) {
		hi = edges[band]
	}
	return lo, hi
}
