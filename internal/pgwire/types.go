package pgwire

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/sqltext"
)

// A pgType is the Postgres type that holds all values of one of DuckDB's.
type pgType struct {
	oid    uint32
	readAs string              // the type to cast to first, if any
	spell  func(string) string // DuckDB's text as Postgres writes it, if that differs
}

var (
	floats = strings.NewReplacer("-nan", "NaN", "nan", "NaN", "inf", "Infinity").Replace
	months = strings.NewReplacer("month", "mon").Replace

	pgTypes = map[string]pgType{
		"BOOLEAN": {oid: pgtype.BoolOID, spell: func(s string) string { return s[:1] }},
		"TINYINT": {oid: pgtype.Int2OID}, "UTINYINT": {oid: pgtype.Int2OID}, "SMALLINT": {oid: pgtype.Int2OID},
		"USMALLINT": {oid: pgtype.Int4OID}, "INTEGER": {oid: pgtype.Int4OID},
		"UINTEGER": {oid: pgtype.Int8OID}, "BIGINT": {oid: pgtype.Int8OID},
		"UBIGINT": {oid: pgtype.NumericOID}, "HUGEINT": {oid: pgtype.NumericOID}, "UHUGEINT": {oid: pgtype.NumericOID},
		"BIGNUM": {oid: pgtype.NumericOID}, "DECIMAL": {oid: pgtype.NumericOID},
		"FLOAT": {oid: pgtype.Float4OID, spell: floats}, "DOUBLE": {oid: pgtype.Float8OID, spell: floats},
		"DATE": {oid: pgtype.DateOID}, "TIME": {oid: pgtype.TimeOID}, "TIME WITH TIME ZONE": {oid: pgtype.TimetzOID},
		"TIMESTAMP": {oid: pgtype.TimestampOID}, "TIMESTAMP_S": {oid: pgtype.TimestampOID}, "TIMESTAMP_MS": {oid: pgtype.TimestampOID},
		"TIMESTAMP_NS":             {oid: pgtype.TimestampOID, readAs: "TIMESTAMP"}, // Postgres has no nanoseconds
		"TIMESTAMP WITH TIME ZONE": {oid: pgtype.TimestamptzOID},
		"INTERVAL":                 {oid: pgtype.IntervalOID, spell: months},
		"UUID":                     {oid: pgtype.UUIDOID},
		"BLOB":                     {oid: pgtype.ByteaOID, spell: bytea},
		"JSON":                     {oid: pgtype.JSONOID},
	}
)

// typeOf gives lists, structs and maps as JSON, and what Postgres lacks as text.
func typeOf(duck string) pgType {
	name, _, _ := strings.Cut(duck, "(")
	if strings.HasSuffix(duck, "]") || name == "STRUCT" || name == "MAP" {
		return pgType{oid: pgtype.JSONOID, readAs: "JSON"}
	}
	if t, ok := pgTypes[name]; ok {
		return t
	}
	return pgType{oid: pgtype.TextOID}
}

func (t pgType) encode(value *string) []byte {
	switch {
	case value == nil:
		return nil
	case t.spell != nil:
		return []byte(t.spell(*value))
	}
	return []byte(*value)
}

var escapedByte = regexp.MustCompile(`\\x[0-9A-F]{2}|.`)

func bytea(blob string) string {
	return `\x` + escapedByte.ReplaceAllStringFunc(blob, func(b string) string {
		if len(b) > 1 {
			return b[2:]
		}
		return hex.EncodeToString([]byte(b))
	})
}

// withValues writes a statement's parameters into its SQL.
func withValues(statement *pgproto3.Parse, bind *pgproto3.Bind) (string, error) {
	types, total := pgtype.NewMap(), 0
	return sqltext.Bind(statement.Query, func(name string) (string, error) {
		n, err := strconv.Atoi(name)
		if err != nil || n < 1 || n > len(bind.Parameters) {
			return "", fmt.Errorf("no value was given for $%s", name)
		}
		var oid uint32
		if n <= len(statement.ParameterOIDs) {
			oid = statement.ParameterOIDs[n-1]
		}
		value, formats := bind.Parameters[n-1], bind.ParameterFormatCodes
		if value != nil && len(formats) > 0 && formats[min(n, len(formats))-1] == pgproto3.BinaryFormat {
			if value, err = asText(types, oid, value); err != nil {
				return "", fmt.Errorf("read $%d: %w", n, err)
			}
		}
		if total += len(value); total > maxMessage {
			return "", fmt.Errorf("the values have over %d bytes", maxMessage)
		}
		return literal(oid, value)
	})
}

func asText(types *pgtype.Map, oid uint32, binary []byte) ([]byte, error) {
	t, known := types.TypeForOID(oid)
	if _, err := literal(oid, []byte{}); err != nil || !known { // an array's header alone can ask for gigabytes
		return nil, cmp.Or(err, errors.New("a binary value needs a type"))
	}
	value, err := t.Codec.DecodeValue(types, oid, pgtype.BinaryFormatCode, binary)
	if err != nil {
		return nil, err
	}
	return types.Encode(oid, pgtype.TextFormatCode, value, []byte{})
}

// casts gives DuckDB's type for parameters that are neither text nor exact numbers.
var casts = map[uint32]string{
	pgtype.BoolOID: "BOOLEAN", pgtype.Float4OID: "FLOAT", pgtype.Float8OID: "DOUBLE", pgtype.DateOID: "DATE",
	pgtype.TimeOID: "TIME", pgtype.TimestampOID: "TIMESTAMP", pgtype.TimestamptzOID: "TIMESTAMPTZ",
	pgtype.IntervalOID: "INTERVAL", pgtype.UUIDOID: "UUID", pgtype.JSONOID: "JSON", pgtype.JSONBOID: "JSON",
}

func literal(oid uint32, value []byte) (string, error) {
	text := string(value)
	switch {
	case value == nil:
		return "NULL", nil
	case casts[oid] != "":
		return sqltext.Quote(text) + "::" + casts[oid], nil
	}
	switch oid {
	case 0, pgtype.UnknownOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.NameOID:
		return sqltext.Quote(text), nil
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID:
		return sqltext.Guess(text), nil
	case pgtype.ByteaOID:
		return "from_hex(" + sqltext.Quote(strings.TrimPrefix(text, `\x`)) + ")", nil
	}
	return "", fmt.Errorf("parameters of type %d are not supported; pass text, and cast it", oid)
}
