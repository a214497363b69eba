package piece

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// A Split is an immutable Parquet file of input rows. It stays at its site. It
// holds the partition's columns too, but may lack columns that the table
// gained later, or hold them in a narrower type.
type Split struct {
	File
	Rows      int64
	Partition string  // such as "day=2027-01-04/region=eu", or empty
	Stats     []Stats // for the columns that have them
	Origin    *Origin `cbor:",omitempty"` // if it is from an attached file
	// Meets has a bit for each of one scan's Terms that all its rows meet. Pruning sets it.
	Meets uint64 `cbor:"-" json:"-"`
}

// An Origin is one version of a file in a site's own store or shared folder.
type Origin struct {
	Name, Version string
	// InPlace says that the split is that very file, and no node holds it.
	InPlace bool `cbor:",omitempty"`
	// Fixed then has SQL for the partition's columns, by their names in lower case.
	Fixed map[string]string `cbor:",omitempty"`
}

// InPlace reports whether the split is read where it lies.
func (s Split) InPlace() bool { return s.Origin != nil && s.Origin.InPlace }

// Stats bound one column's values. Min and Max cast to the column's type.
type Stats struct {
	Column   string
	Min, Max string
	Nulls    int64
	Distinct int64 // an estimate
	Bytes    int64 // as stored
	// Sketch tells how Distinct adds up. The ledger keeps it only for a whole load.
	Sketch Sketch `cbor:",omitempty"`
}

// A Part is one group's final rows, as Parquet.
type Part struct {
	File
	Range Range
	Cover Cover
	Rows  int64
	Sites []Site // that hold it, synced
}

// A Manifest is a job's output. Its parts in order are its rows in order.
type Manifest struct {
	Columns []Column
	Shares  int
	Parts   []Part
}

// Check says why the manifest may not be published in a cluster of so many
// sites: its ranges must tile the key space, each part must cover every share,
// and two sites must hold it wherever there are two.
func (m Manifest) Check(sites int) error {
	if len(m.Parts) == 0 {
		return fmt.Errorf("manifest has no parts")
	}
	if m.Shares < 0 || m.Shares > MaxShares {
		return fmt.Errorf("manifest has %d shares", m.Shares)
	}
	var edge Key
	for i, p := range m.Parts {
		last := i == len(m.Parts)-1
		holders := slices.Compact(slices.Sorted(slices.Values(p.Sites)))
		switch {
		case !bytes.Equal(p.Range.From, edge), last != (len(p.Range.Before) == 0),
			!last && bytes.Compare(p.Range.From, p.Range.Before) >= 0:
			return fmt.Errorf("manifest: part %d leaves a gap or an overlap in the keys", i)
		case p.Cover != Whole(m.Shares):
			return fmt.Errorf("manifest: part %d covers shares %v of %d", i, p.Cover, m.Shares)
		case len(holders) < min(2, sites):
			return fmt.Errorf("manifest: part %d is held only at %v", i, holders)
		}
		edge = p.Range.Before
	}
	return nil
}

// A Rank orders work wherever it queues: for task slots and for links.
type Rank struct {
	Priority int   // higher goes first
	Deadline int64 // then earlier, in Unix seconds; 0 is none
	Work     int   // then less work left, as a power of two
	Seq      int64 // then older
	// Later counts the stages that wait for those under way. It is not compared,
	// but leads begin sooner on a large job that has some.
	Later int `cbor:",omitempty"`
}

// Compare is negative if r goes before s.
func (r Rank) Compare(s Rank) int {
	return cmp.Or(
		cmp.Compare(s.Priority, r.Priority),
		cmp.Compare(uint64(r.Deadline-1), uint64(s.Deadline-1)), // none wraps round to last
		cmp.Compare(r.Work, s.Work),
		cmp.Compare(r.Seq, s.Seq),
	)
}
