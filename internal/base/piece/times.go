package piece

import "strings"

// SecondLatest gives a time that at least two of so many rows reach, or "" if none is known.
func (s Stats) SecondLatest(rows int64) string {
	if s.Second == "" && rows-s.Nulls >= 2 && !s.Inexact {
		return s.Min
	}
	return s.Second
}

// IsTimeType reports whether a column's type is a date or a timestamp of any kind.
func IsTimeType(typ string) bool {
	return typ == "DATE" || strings.HasPrefix(typ, "TIMESTAMP") && !strings.HasSuffix(typ, "]")
}

// IsInstantType reports whether a type's values are instants, whatever their precision. Text without an offset is cast to one in the
// session's zone.
func IsInstantType(typ string) bool {
	return typ == "TIMESTAMP WITH TIME ZONE" || typ == "TIMESTAMPTZ_NS"
}

// A Cutoff leaves out a table's rows whose time in a column is Before or later. Rows without a time stay. The zero value leaves out nothing.
type Cutoff struct {
	Column string `cbor:"1,keyasint,omitempty"`
	// Before casts to the column's type.
	Before string `cbor:"2,keyasint,omitempty"`
}
