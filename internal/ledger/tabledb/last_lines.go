package tabledb

// This file remembers whether a site's CSV files end with a line break. A file that is cut inside its last value differs in
// nothing else from a whole one, and some writers never add that break (journal/bugs/M2357.md).

import (
	"slices"

	"braid/internal/base/piece"
)

// LastLines is the set of ways in which some files end.
type LastLines uint8

const (
	// Ended is for a file whose last line has a line break, and Unended for one whose last line lacks it.
	Ended LastLines = 1 << iota
	Unended
)

func lastLinesOf(sources []Source) (all LastLines) {
	for _, s := range sources {
		all |= s.Fingerprint.LastLine
	}
	return all
}

// EndsLines reports whether the table has CSV files from a site, and all of them ended with a line break.
func EndsLines(loads []Load, site piece.Site) bool {
	var all LastLines
	for i := range slices.Backward(loads) {
		if load := &loads[i]; load.Origin() == site {
			if all |= load.LastLines; all&Unended != 0 {
				break
			}
		}
	}
	return all == Ended
}
