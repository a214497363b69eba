package tabledb

import (
	"bytes"
	"slices"
	"strings"

	"braid/internal/base/piece"
)

// A JobID is derived from the user and the request id, so a repeated submission
// finds its own record and no counter is needed.
type JobID string

// A Pin fixes one table's input.
type Pin struct {
	_       struct{} `was:"array"`
	Table   string   `cbor:"1,keyasint"`
	Version int64    `cbor:"2,keyasint"`
	Reading *Reading `cbor:"3,keyasint"` // if the table is a job's output
	// Cutoff is set if the job reads only up to the table's lowest watermark.
	Cutoff piece.Cutoff `cbor:"4,keyasint,omitzero"`
	// Published has, for each site with a grant, the position in its log up to which the version has its loads. The job reads on from there to a cut.
	Published map[piece.Site]piece.Position `cbor:"15,keyasint,omitempty"`
	// CutName is what the sites' logs have those cuts under. It stays when a new attempt reads the same input.
	CutName string `cbor:"16,keyasint,omitempty"`
}

func (p Pin) Reads(output JobID) bool {
	if p.Reading == nil {
		return false
	}
	id, _ := JobOf(p.Reading.Attempt)
	return id == output
}

// FirstVersion is a table as it was created. One that is not partitioned has no log until its first write.
const FirstVersion = 1

// IsOfWrittenTable reports whether the pin is of a SQL table, at a later version than its creator made.
func (p Pin) IsOfWrittenTable() bool {
	return p.Segments() != nil && p.Segments().Version > FirstVersion
}

const (
	// SliceMark begins the id of a slice's job, and is no hexadecimal digit.
	SliceMark = "s"
)

// IsSlice reports whether the id is that of a slice's job, which users must never be shown.
func (id JobID) IsSlice() bool { return strings.HasPrefix(string(id), SliceMark) }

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
