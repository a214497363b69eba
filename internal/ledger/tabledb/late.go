package tabledb

import (
	"bytes"
	"slices"

	"braid/internal/base/piece"
)

// A Shortfall says that a site was behind with a table.
type Shortfall struct {
	Table string     `cbor:"Table"`
	Site  piece.Site `cbor:"Site"`
	// Why is a sentence, such as "site c has not loaded day=2027-01-05 of table scans".
	Why string `cbor:"Why"`
	// LeftOut says that the site was dark too, so that this job reads none of its rows.
	LeftOut bool `cbor:"LeftOut,omitempty"`
}

// digestOf gives Load.Files.
func digestOf(sources []Source) piece.ID {
	names := make([]piece.ID, len(sources))
	for i, s := range sources {
		names[i] = piece.Name(s.ID, s.Partition)
	}
	slices.SortFunc(names, func(a, b piece.ID) int { return bytes.Compare(a[:], b[:]) })
	return piece.Name(names)
}
