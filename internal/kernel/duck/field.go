package duck

import (
	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// Fields says where the columns of a row of these types lie in its lanes, and how their values are ordered.
func Fields(types ...*Type) (fields []lane.Field) {
	at := 0
	for _, t := range types {
		fields, at = append(fields, lane.Field{Lane: at, Lanes: len(t.kinds), Form: t.form(), Size: t.size}), at+len(t.kinds)
	}
	return fields
}

// form lists the types whose order is that of their stored values. Any other is left to DuckDB.
func (t *Type) form() lane.Form {
	switch t.id {
	case c.TypeBoolean, c.TypeUTinyInt, c.TypeUSmallInt, c.TypeUInteger, c.TypeUBigInt, c.TypeEnum:
		return lane.Unsigned
	case c.TypeTinyInt, c.TypeSmallInt, c.TypeInteger, c.TypeBigInt, c.TypeHugeInt, c.TypeDecimal, c.TypeUUID, c.TypeDate,
		c.TypeTime, c.TypeTimestamp, c.TypeTimestampS, c.TypeTimestampMS, c.TypeTimestampNS, c.TypeTimestampTZ:
		if t.layout == wide {
			return lane.Wide
		}
		return lane.Signed
	case c.TypeDouble:
		return lane.Double
	case c.TypeVarchar:
		return lane.Text
	case c.TypeBlob:
		return lane.Blob
	}
	return lane.Unordered
}

// LastField is that of a struct's last member, given the struct's own. It is Unordered for any other type.
func (t *Type) LastField(own lane.Field) lane.Field {
	if t.id != c.TypeStruct || len(t.children) == 0 {
		return lane.Field{}
	}
	last := Fields(t.children...)[len(t.children)-1]
	last.Lane += own.Lane + 1
	return last
}
