// Package value converts between DuckDB's values and Postgres's.
//
// Results go from the kernel's lanes straight into Postgres's text or binary form,
// with no allocation for each value, since that sets the speed of a large fetch.
// Parameters go the other way, into SQL literals, since a job's record is SQL.
package value

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
)

// A Type is one of Postgres's scalar types.
type Type struct {
	OID, ArrayOID uint32
	Name          string // as in pg_type
	SQLName       string // as in a table's definition
	Size          int16  // in bytes, or -1 if it varies
	Category      string // as in pg_type

	// duck is the DuckDB type in which the values leave the kernel, and in which parameters are written.
	duck         string
	text, binary encoder
}

// OIDType and CharType stand, in a piece.Column, for the two types that only Postgres's catalog has.
const OIDType, CharType = "OID", "PG_CHAR"

// Types lists every type that braid sends or takes.
var Types = []*Type{
	{pgtype.BoolOID, pgtype.BoolArrayOID, "bool", "boolean", 1, "B", "BOOLEAN", boolText, int1Binary},
	{pgtype.ByteaOID, pgtype.ByteaArrayOID, "bytea", "bytea", -1, "U", "BLOB", byteaText, verbatim},
	{pgtype.QCharOID, pgtype.QCharArrayOID, "char", `"char"`, 1, "Z", "VARCHAR", verbatim, charBinary},
	{pgtype.NameOID, pgtype.NameArrayOID, "name", "name", 64, "S", "VARCHAR", verbatim, verbatim},
	{pgtype.Int8OID, pgtype.Int8ArrayOID, "int8", "bigint", 8, "N", "BIGINT", intText, int8Binary},
	{pgtype.Int2OID, pgtype.Int2ArrayOID, "int2", "smallint", 2, "N", "INTEGER", intText, int2Binary},
	{pgtype.Int4OID, pgtype.Int4ArrayOID, "int4", "integer", 4, "N", "INTEGER", intText, int4Binary},
	{pgtype.TextOID, pgtype.TextArrayOID, "text", "text", -1, "S", "VARCHAR", verbatim, verbatim},
	{pgtype.OIDOID, pgtype.OIDArrayOID, "oid", "oid", 4, "N", "UINTEGER", intText, int4Binary},
	{pgtype.JSONOID, pgtype.JSONArrayOID, "json", "json", -1, "U", "JSON", verbatim, verbatim},
	{pgtype.Float4OID, pgtype.Float4ArrayOID, "float4", "real", 4, "N", "FLOAT", float4Text, int4Binary},
	{pgtype.Float8OID, pgtype.Float8ArrayOID, "float8", "double precision", 8, "N", "DOUBLE", float8Text, int8Binary},
	{pgtype.BPCharOID, pgtype.BPCharArrayOID, "bpchar", "character", -1, "S", "VARCHAR", verbatim, verbatim},
	{pgtype.VarcharOID, pgtype.VarcharArrayOID, "varchar", "character varying", -1, "S", "VARCHAR", verbatim, verbatim},
	{pgtype.DateOID, pgtype.DateArrayOID, "date", "date", 4, "D", "DATE", dateText, dateBinary},
	{pgtype.TimeOID, pgtype.TimeArrayOID, "time", "time without time zone", 8, "D", "TIME", timeText, int8Binary},
	{pgtype.TimestampOID, pgtype.TimestampArrayOID, "timestamp", "timestamp without time zone", 8, "D", "TIMESTAMP", timestampText, timestampBinary},
	{pgtype.TimestamptzOID, pgtype.TimestamptzArrayOID, "timestamptz", "timestamp with time zone", 8, "D", "TIMESTAMPTZ", timestamptzText, timestampBinary},
	{pgtype.IntervalOID, pgtype.IntervalArrayOID, "interval", "interval", 16, "T", "INTERVAL", intervalText, intervalBinary},
	{pgtype.TimetzOID, pgtype.TimetzArrayOID, "timetz", "time with time zone", 12, "D", "TIMETZ", timetzText, timetzBinary},
	{pgtype.NumericOID, pgtype.NumericArrayOID, "numeric", "numeric", -1, "N", "VARCHAR", numericText, numericBinary},
	{pgtype.UUIDOID, pgtype.UUIDArrayOID, "uuid", "uuid", 16, "U", "VARCHAR", verbatim, uuidBinary},
	{pgtype.JSONBOID, pgtype.JSONBArrayOID, "jsonb", "jsonb", -1, "U", "JSON", nil, nil}, // only for parameters
}

// holders gives, for DuckDB's types, the Postgres type that holds all their values. The rest are text.
// Postgres has no nanoseconds, so those are dropped.
var holders = map[string]uint32{
	"BOOLEAN": pgtype.BoolOID, "BLOB": pgtype.ByteaOID, "UUID": pgtype.UUIDOID,
	"TINYINT": pgtype.Int2OID, "UTINYINT": pgtype.Int2OID, "SMALLINT": pgtype.Int2OID,
	"USMALLINT": pgtype.Int4OID, "INTEGER": pgtype.Int4OID, `"NULL"`: pgtype.Int4OID, // as a job stores it
	"UINTEGER": pgtype.Int8OID, "BIGINT": pgtype.Int8OID, "FLOAT": pgtype.Float4OID, "DOUBLE": pgtype.Float8OID,
	"UBIGINT": pgtype.NumericOID, "HUGEINT": pgtype.NumericOID, "UHUGEINT": pgtype.NumericOID, "BIGNUM": pgtype.NumericOID, "DECIMAL": pgtype.NumericOID,
	"DATE": pgtype.DateOID, "TIME": pgtype.TimeOID, "TIME_NS": pgtype.TimeOID, "TIME WITH TIME ZONE": pgtype.TimetzOID, "INTERVAL": pgtype.IntervalOID,
	"TIMESTAMP": pgtype.TimestampOID, "TIMESTAMP_S": pgtype.TimestampOID, "TIMESTAMP_MS": pgtype.TimestampOID, "TIMESTAMP_NS": pgtype.TimestampOID,
	"TIMESTAMP WITH TIME ZONE": pgtype.TimestamptzOID, "TIMESTAMPTZ_NS": pgtype.TimestamptzOID,
	"JSON": pgtype.JSONOID, "STRUCT": pgtype.JSONOID, "TUPLE": pgtype.JSONOID, "MAP": pgtype.JSONOID,
	OIDType: pgtype.OIDOID, CharType: pgtype.QCharOID,
}

// A Kind is a scalar type or an array of one. The zero Kind is unknown.
type Kind struct {
	Element *Type
	Array   bool
}

// KindOf finds a type by its OID.
func KindOf(oid uint32) Kind {
	for _, t := range Types {
		if oid == t.OID || oid == t.ArrayOID {
			return Kind{t, oid == t.ArrayOID}
		}
	}
	return Kind{}
}

// Holding gives the Postgres type for one of DuckDB's. A list of scalars is an array.
// Other nested values are JSON, because Postgres's arrays cannot be ragged.
func Holding(duck string) Kind {
	element, isList := sqltext.Element(duck)
	if !isList {
		element = duck
	}
	name, _, _ := strings.Cut(element, "(")
	oid, known := holders[name]
	if strings.HasSuffix(element, "]") || oid == pgtype.JSONOID {
		return KindOf(pgtype.JSONOID)
	} else if !known {
		oid = pgtype.TextOID
	}
	return Kind{KindOf(oid).Element, isList}
}

// OID is the number by which clients know the type.
func (k Kind) OID() uint32 {
	if k.Array {
		return k.Element.ArrayOID
	}
	return k.Element.OID
}

// A Column is a column as Postgres clients see it.
type Column struct {
	Name string
	Kind
	// Modifier holds a numeric's precision and scale, or is -1.
	Modifier int32
}

// Columns describes DuckDB's columns in Postgres's terms.
func Columns(duck []piece.Column) []Column {
	columns := make([]Column, len(duck))
	for i, c := range duck {
		columns[i] = Column{c.Name, Holding(c.Type), -1}
		var precision, scale int32
		if _, err := fmt.Sscanf(c.Type, "DECIMAL(%d,%d)", &precision, &scale); err == nil && columns[i].Element.OID == pgtype.NumericOID {
			const header = 4 // which Postgres counts in every modifier
			columns[i].Modifier = (precision<<16 | scale) + header
		}
	}
	return columns
}

// Size is the bytes of each value, or -1 if that varies.
func (c Column) Size() int16 {
	if c.Array {
		return -1
	}
	return c.Element.Size
}

// ReadAs gives the types that the kernel must cast the columns to, for an Encoder to read its blocks.
func ReadAs(columns []Column) []piece.Column {
	read := make([]piece.Column, len(columns))
	for i, c := range columns {
		if read[i] = (piece.Column{Name: fmt.Sprint("c", i), Type: c.Element.duck}); c.Array {
			read[i].Type += "[]"
		}
	}
	return read
}

// lanes lists the lanes of one value: its flag for NULL, and then the value.
func (t *Type) lanes() []lane.Kind {
	switch t.duck {
	case "VARCHAR", "BLOB", "JSON":
		return []lane.Kind{lane.Flag, lane.Bytes}
	case "DOUBLE":
		return []lane.Kind{lane.Flag, lane.Float}
	case "INTERVAL":
		return []lane.Kind{lane.Flag, lane.Int, lane.Int}
	}
	return []lane.Kind{lane.Flag, lane.Int}
}
