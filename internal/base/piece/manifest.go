package piece

import (
	"bytes"
	"fmt"
	"slices"
)

// A Part is one group's final rows, as Parquet.
type Part struct {
	File
	Range Range  `cbor:"Range"`
	Cover Cover  `cbor:"Cover"`
	Rows  int64  `cbor:"Rows"`
	Sites []Site `cbor:"Sites"` // that hold it, synced
}

// A Manifest is a job's output. Its parts in order are its rows in order.
type Manifest struct {
	Columns []Column `cbor:"Columns"`
	Shares  int      `cbor:"Shares"`
	Parts   []Part   `cbor:"Parts"`
	// DividedBy names the column whose values, in ascending order, lead the parts' ranges. It is empty if none does.
	// It is a hint: a job that groups or joins by that column sends less, and no row depends on it.
	DividedBy string `cbor:"DividedBy,omitempty"`
	// Detail is the driver's account of where each group went and why, for people. It may be empty.
	Detail []byte `cbor:"Detail,omitempty"`
	// Witnesses are the nodes on whose word the sites confirmed their files. They matter only to the write that publishes.
	Witnesses []Node `cbor:"-"`
	// Account is for the ledger to keep in the job's record.
	Account Account `cbor:"-"`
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
