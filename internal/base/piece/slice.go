package piece

// A Unit is one partition of one load, as it is read. Its rows never change, and load ids are never used again.
type Unit struct {
	Load      Owner  `cbor:"1,keyasint"`
	Partition string `cbor:"2,keyasint,omitempty"`
	// Hidden names the set of columns that were dropped after the load, and so read as NULL. It is zero if there are none.
	Hidden ID `cbor:"3,keyasint,omitzero"`
}

// A Slice is one side of a stage over a fixed set of units, already exchanged and combined. It is the output of a hidden job.
// A job that has pinned all of those units may read the slice's parts in their place.
type Slice struct {
	// Recipe names all that decides what the side makes of a unit.
	Recipe ID `cbor:"1,keyasint"`
	// Attempt is the one that published it, and holds its parts.
	Attempt Owner  `cbor:"2,keyasint"`
	Units   []Unit `cbor:"3,keyasint"`
	// Rows and Bytes are those of its parts.
	Rows  int64 `cbor:"4,keyasint"`
	Bytes int64 `cbor:"5,keyasint"`
}

// Homes gives each range of keys the two sites that keep its rows in every slice of a series.
// They are hints: a wrong home costs only bytes.
type Homes struct {
	Bounds Bounds `cbor:"1,keyasint,omitempty"`
	// Sites has the sites of each of the bounds' ranges. It is empty until the homes have been chosen.
	// A range in which no keys have been seen has none, and borrows a neighbour's.
	Sites [][]Site `cbor:"2,keyasint,omitempty"`
	// Rows is the size of the slice for which they were first chosen, and Among is how many sites there were to choose from.
	Rows  int64 `cbor:"3,keyasint,omitempty"`
	Among int   `cbor:"4,keyasint,omitempty"`
	// Grid has the keys at which the slices' parts begin, as far as their sizes allow.
	Grid Bounds `cbor:"5,keyasint,omitempty"`
}

// A Copy describes a series whose slices hold a table's own rows, in ranges of one column. No user's SQL is in it,
// so any job that groups or joins by that column can read the rows at their homes.
type Copy struct {
	// Columns are the table's, with the types that it had when the series began. The first is the key.
	// A slice's parts name them by position, as c0, c1 and so on.
	Columns []Column `cbor:"1,keyasint"`
}

// Key is the column by which the rows are divided.
func (c Copy) Key() Column { return c.Columns[0] }

// Stored says under which names some parts hold a table's rows. It has one name for each of a scan's Columns, and an empty one
// for a column that is NULL in all those rows. The parts' types may be narrower than the scan's.
type Stored []string

// A StoredRun is so many consecutive parts of slices that are read alike. Stored is nil unless they hold a table's rows.
type StoredRun struct {
	Parts  int
	Stored Stored `cbor:",omitempty"`
	Masks  Masks  `cbor:",omitempty"` // if they are segments of a SQL table
}
