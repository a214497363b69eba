package lake

// This file fits an output's columns to a table's, or makes a schema for them. No value may change on the way.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/iceberg-go"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
)

var (
	primitives = iceberg.PrimitiveTypes
	// writtenAs has the narrowest of Iceberg's types that holds each of DuckDB's. The cast of a HUGEINT of 39 digits fails.
	writtenAs = map[string]iceberg.Type{
		"BOOLEAN": primitives.Bool, "TINYINT": primitives.Int32, "UTINYINT": primitives.Int32, "SMALLINT": primitives.Int32,
		"USMALLINT": primitives.Int32, "INTEGER": primitives.Int32, "UINTEGER": primitives.Int64, "BIGINT": primitives.Int64,
		"UBIGINT": iceberg.DecimalTypeOf(20, 0), "HUGEINT": iceberg.DecimalTypeOf(38, 0), "UHUGEINT": iceberg.DecimalTypeOf(38, 0),
		"FLOAT": primitives.Float32, "DOUBLE": primitives.Float64, "VARCHAR": primitives.String, "JSON": primitives.String,
		"UUID": primitives.UUID, "BLOB": primitives.Binary, "DATE": primitives.Date, "TIME": primitives.Time, withZone: primitives.TimestampTz,
		"TIMESTAMP": primitives.Timestamp, "TIMESTAMP_S": primitives.Timestamp, "TIMESTAMP_MS": primitives.Timestamp,
	}
	enumType = lazy.Regexp(`(?s)^ENUM\(.*\)$`)
)

// structOf gives Iceberg's fields for columns, without IDs.
func structOf(columns []piece.Column) (*iceberg.StructType, error) {
	all := new(iceberg.StructType)
	for i, c := range columns {
		if slices.ContainsFunc(columns[:i], func(other piece.Column) bool { return strings.EqualFold(c.Name, other.Name) }) {
			return nil, fmt.Errorf("the output has two columns named %q; rename one in the job", c.Name)
		}
		typ, err := typeFor(c.Name, c.Type)
		if err != nil {
			return nil, err
		}
		all.FieldList = append(all.FieldList, iceberg.NestedField{Name: c.Name, Type: typ})
	}
	return all, nil
}

func typeFor(name, typ string) (iceberg.Type, error) {
	if element, ok := sqltext.Element(typ); ok {
		inner, err := typeFor(name, element)
		return &iceberg.ListType{Element: inner}, err
	}
	if key, value, ok := sqltext.MapOf(typ); ok {
		keys, err := typeFor(name, key)
		if err != nil {
			return nil, err
		}
		values, err := typeFor(name, value)
		return &iceberg.MapType{KeyType: keys, ValueType: values}, err
	}
	var members []piece.Column
	for _, f := range sqltext.Fields(typ) {
		members = append(members, piece.Column{Name: f.Name, Type: f.Type})
	}
	switch digits := decimalType.FindStringSubmatch(typ); {
	case len(members) > 0:
		return structOf(members)
	case digits != nil && isDecimal(typ):
		width, _ := strconv.Atoi(digits[1])
		scale, _ := strconv.Atoi(digits[2])
		return iceberg.DecimalTypeOf(width, scale), nil
	case enumType.MatchString(typ):
		return primitives.String, nil
	case writtenAs[typ] == nil:
		return nil, fmt.Errorf("the output's %q has the type %s, which Iceberg's format version %d lacks; cast it in the job", name, typ, writtenFormat)
	}
	return writtenAs[typ], nil
}

// schemaFor is the schema of a new table. All its fields are optional.
func schemaFor(columns []piece.Column) (*iceberg.Schema, error) {
	all, err := structOf(columns)
	if err != nil {
		return nil, err
	}
	return iceberg.AssignFreshSchemaIDs(iceberg.NewSchema(0, all.FieldList...), nil)
}

// scaleOf is how many digits an exact number has after its point.
func scaleOf(typ iceberg.Type) (scale int, isExact bool) {
	if decimal, ok := typ.(iceberg.DecimalType); ok {
		return decimal.Scale(), true
	}
	return 0, typ.Equals(primitives.Int32) || typ.Equals(primitives.Int64)
}

// fits reports whether a cast keeps every value or else fails. So a sum, which is a HUGEINT, may go to a long.
func fits(from, to iceberg.Type) bool {
	if own, isExact := scaleOf(from); isExact {
		its, isExact := scaleOf(to)
		return isExact && own <= its
	}
	own, isNested := from.(iceberg.NestedType)
	if !isNested || from.Type() != to.Type() {
		return from.Equals(to) || from.Equals(primitives.Float32) && to.Equals(primitives.Float64)
	}
	its := to.(iceberg.NestedType).Fields()
	return !slices.ContainsFunc(own.Fields(), func(f iceberg.NestedField) bool {
		i := placeOf(f.Name, its)
		return i < 0 || !fits(f.Type, its[i].Type)
	})
}

func placeOf(name string, fields []iceberg.NestedField) int {
	return slices.IndexFunc(fields, func(f iceberg.NestedField) bool { return sqltext.SameName(f.Name, name) })
}

// exportTo matches the output's columns with the table's by name. It lacks the parts and the folder.
func (w *Write) exportTo(t *target) (x kernel.TableExport, err error) {
	own, err := structOf(w.Columns)
	if err != nil {
		return x, err
	}
	schema, err := t.schema(w.Location)
	if err != nil {
		return x, err
	}
	x = kernel.TableExport{Columns: w.Columns, Required: map[int]bool{}}
	its := t.present.Fields()
	for place, f := range own.FieldList {
		i := placeOf(f.Name, its)
		if i < 0 {
			return x, fmt.Errorf("the table has no column %q; add it to the table, or leave it out of the job", f.Name)
		} else if !fits(f.Type, its[i].Type) {
			return x, fmt.Errorf("the output has %q as %s, and the table as %s; cast it in the job", f.Name, w.Columns[place].Type, kernel.TypeOf(schema.Fields[i]))
		}
		x.Fields = append(x.Fields, schema.Fields[i])
	}
	for i, f := range its {
		if placeOf(f.Name, own.FieldList) >= 0 {
			continue
		} else if f.Required {
			return x, fmt.Errorf("the table requires the column %q; add it to the job", f.Name)
		}
		x.Fields = append(x.Fields, schema.Fields[i])
	}
	noteRequired(its, x.Required)
	for _, p := range t.spec.Fields() {
		transform := kernel.Transform{Name: p.Transform.String(), Field: slices.IndexFunc(x.Fields, func(f piece.Field) bool { return f.ID == p.SourceID() })}
		if !slices.Contains([]string{"identity", "year", "month", "day", "hour"}, transform.Name) || transform.Field < 0 || !kernel.IsBounded(x.Fields[transform.Field].Type) {
			return x, fmt.Errorf("braid cannot compute the table's partition field %q (%s); write to a table that is partitioned only by "+
				"top-level strings, exact numbers, booleans, dates and timestamps, or by their year, month, day or hour", p.Name, transform.Name)
		}
		x.Partitions = append(x.Partitions, transform)
	}
	return x, nil
}

func noteRequired(fields []iceberg.NestedField, required map[int]bool) {
	for _, f := range fields {
		required[f.ID] = f.Required
		if nested, ok := f.Type.(iceberg.NestedType); ok {
			noteRequired(nested.Fields(), required)
		}
	}
}
