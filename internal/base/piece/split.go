package piece

// A Split is an immutable Parquet file of input rows. It stays at its site. It
// holds the partition's columns too, but may lack columns that the table
// gained later, or hold them in a narrower type.
type Split struct {
	File
	Rows      int64   `cbor:"Rows"`
	Partition string  `cbor:"Partition"`        // such as "day=2027-01-04/region=eu", or empty
	Stats     []Stats `cbor:"Stats"`            // for the columns that have them
	Origin    *Origin `cbor:"Origin,omitempty"` // if it is from an attached file
	// Home stands for the first node that it was dealt to, or is zero. Splits of one home are mapped together, so
	// that one node has all of a task's input. It never changes, and says nothing of where the copies are now.
	Home uint32 `cbor:"Home,omitempty" json:",omitempty"`
	// Owner holds it on its site's nodes: its load, or the attempt whose output it is a part of.
	// Whoever gives a lead the split sets this, so that the lead can ask its nodes where it lies.
	Owner Owner `cbor:"-" json:"-"`
	// Hidden names, in lower case, the columns that were dropped after it was loaded. They read as NULL.
	Hidden []string `cbor:"-" json:"-"`
	// Mask is set if it is a segment of a SQL table that has other rows too.
	Mask *Mask `cbor:"-" json:"-"`
	// Part is its index in that output's manifest, and Place is as in RowColumn.
	Part, Place int `cbor:"-" json:"-"`
	// DividedBy is that of the output which it is a part of; see Manifest.
	DividedBy string `cbor:"-" json:"-"`
	// Meets has a bit for each of one scan's Terms that all its rows meet. Pruning sets it.
	Meets uint64 `cbor:"-" json:"-"`
}

// A ByteRange is a stretch of a file.
type ByteRange struct{ From, Before int64 }

// An Origin is one version of a file in a site's own store or shared folder.
type Origin struct {
	Name    string `cbor:"Name"`
	Version string `cbor:"Version"`
	// InPlace says that the split is that very file, and no node holds it.
	InPlace bool `cbor:"InPlace,omitempty"`
	// Fixed then has SQL for the partition's columns, by their names in lower case.
	Fixed map[string]string `cbor:"Fixed,omitempty"`
	// Table is set instead if the file is one of an Iceberg or Delta table.
	Table *TableFile `cbor:"Table,omitempty"`
}

// InPlace reports whether the split is read where it lies.
func (s Split) InPlace() bool { return s.Origin != nil && s.Origin.InPlace }

// Stats bound one column's values. Min and Max cast to the column's type.
type Stats struct {
	Column   string `cbor:"Column"`
	Min      string `cbor:"Min"`
	Max      string `cbor:"Max"`
	Nulls    int64  `cbor:"Nulls"`
	Distinct int64  `cbor:"Distinct"` // an estimate
	Bytes    int64  `cbor:"Bytes"`    // as stored
	// Sketch tells how Distinct adds up. The ledger keeps it only for a whole load.
	Sketch Sketch `cbor:"Sketch,omitempty"`
	// Inexact says that Min, Max and Nulls, merged from several splits or cut short, are good only for estimates.
	Inexact bool `cbor:"Inexact,omitempty"`
	// Withheld says that a residency rule keeps Min and Max out of this record, which is Inexact too.
	Withheld bool `cbor:"230,keyasint,omitempty" json:",omitzero"`
	// Second is a time that at least two rows reach, if one after Min is known. Unlike Max, it cannot come from a single wrong clock reading.
	Second string `cbor:"300,keyasint,omitempty" json:",omitzero"`
}

// A FilterMatch is what a split's statistics say of a scan's filter.
type FilterMatch struct {
	Skip  bool   // no row passes
	Meets uint64 // as in Split
}
