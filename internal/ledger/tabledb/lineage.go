package tabledb

// A SourceColumn is one column of a table, or all of them if Column is empty.
type SourceColumn struct {
	Table  string `cbor:"1,keyasint"`
	Column string `cbor:"2,keyasint,omitempty"`
}

// AnyTable stands for the tables behind an input whose record has gone.
const AnyTable = "*"
