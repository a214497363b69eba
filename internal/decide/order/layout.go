package order

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

// A Layout cuts a feed into groups, and names the run of each share that counts.
//
// Its ID is derived from the feed and the cuts alone, so it stays the same as runs are named or
// replaced. Runs are kept apart by the files themselves (rule 4): each piece and part carries
// the fingerprint of the mapped rows that it sums up, and leads and drivers pass over any that
// the layout does not accept. So any driver may take up any layout, and name any run in it.
type Layout struct {
	ID     piece.ID
	Stage  piece.ID
	Feed   piece.ID
	Bounds piece.Bounds
	// Runs has, by share, the fingerprint of all that its map wrote.
	Runs []piece.Fingerprint
	// Open has the shares whose run is not named yet. They may be mapped, but are combined only if Ahead is set.
	Open piece.Cover `cbor:",omitempty"`
	// Bands has, for each share, the first group of each combine task but the first.
	Bands    [][]int
	Overlaps []sample.Overlap `cbor:",omitempty"`
	// Again says that a rerun has differed. No file is then discarded early, or
	// making it again could change the layout for ever.
	Again bool `cbor:",omitempty"`
	// Ahead, unless it is 0, lets sites work on shares of up to so many bytes before any run is named, and
	// confirm the output without being asked (lead/short.go). There is then only one group.
	Ahead int64 `cbor:",omitempty"`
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
func (l *Layout) Bytes() int64 { return sample.Apart(l.Overlaps) }

// Run is the fingerprint of all that these shares' maps wrote, in the runs that the layout names.
func (l *Layout) Run(cover piece.Cover) (sum piece.Fingerprint) {
	for share := range (cover & l.Whole()).Shares() {
		sum += l.Runs[share]
	}
	return sum
}

// Accepts reports whether a file that sums up these shares, in this run, counts under the layout.
func (l *Layout) Accepts(cover piece.Cover, run piece.Fingerprint) bool {
	return (l.Whole() &^ l.Open).Contains(cover) && l.Run(cover) == run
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
