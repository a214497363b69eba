package kernel

// Some writers say what a Parquet file's values mean in notes in its footer, which DuckDB does not read. This file reads them.

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// notes are a footer's keys and values. One that cannot be parsed says nothing against the file.
type notes map[string]string

const (
	arrowSchemaNote = "ARROW:schema"
	sparkSchemaNote = "org.apache.spark.sql.parquet.row.metadata"
	pandasNote      = "pandas"
)

// notesOf takes the path as DuckDB should have it. It passes over keys and values that are not text.
func (f *footers) notesOf(path string) (notes, error) {
	rows, err := f.ask(path, question{"try(decode(key)), try(decode(value))", "parquet_kv_metadata", "true"})
	all := notes{}
	for _, row := range rows {
		all[row[0]] = row[1]
	}
	return all, err
}

func (n notes) has(key string) bool {
	_, ok := n[key]
	return ok
}

// arrowColumns gives the columns as Arrow had them, if it wrote the file.
func (n notes) arrowColumns() []arrow.Field {
	columns, _ := n.parseArrow()
	return columns
}

// hasWideIntegers finds Polars' Int128, which Parquet has only as bytes. Arrow has no such type, so its refusal is the only sign.
func (n notes) hasWideIntegers() bool {
	_, err := n.parseArrow()
	return err != nil && strings.Contains(err.Error(), "integers with more than 64 bits")
}

func (n notes) parseArrow() ([]arrow.Field, error) {
	encoded, _ := base64.StdEncoding.DecodeString(n[arrowSchemaNote])
	reader, err := ipc.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema().Fields(), nil
}

// arrowParts lists a field and all that lie within it.
func arrowParts(f arrow.Field) []arrow.Field {
	parts := []arrow.Field{f}
	switch typ := f.Type.(type) {
	case *arrow.DictionaryType:
		parts = append(parts, arrowParts(arrow.Field{Type: typ.ValueType})...)
	case arrow.NestedType:
		for _, inner := range typ.Fields() {
			parts = append(parts, arrowParts(inner)...)
		}
	}
	return parts
}

// units says, for each column that has a bare integer whose unit is only in a note, what the note calls it.
func (n notes) units() map[string]string {
	units := map[string]string{}
	var spark struct {
		Fields []struct {
			Name string
			Type any
		}
	}
	_ = json.Unmarshal([]byte(n[sparkSchemaNote]), &spark)
	for _, column := range spark.Fields {
		if interval := sparkIntervalIn(column.Type); interval != "" {
			units[column.Name] = "Spark's " + interval
		}
	}
	var pandas struct {
		Columns []struct {
			Name string `json:"field_name"`
			Type string `json:"numpy_type"`
		}
	}
	_ = json.Unmarshal([]byte(n[pandasNote]), &pandas)
	for _, column := range pandas.Columns {
		if strings.HasPrefix(column.Type, "period[") {
			units[column.Name] = "pandas' " + column.Type
		}
	}
	for _, column := range n.arrowColumns() {
		for _, part := range arrowParts(column) {
			if duration, ok := part.Type.(*arrow.DurationType); ok {
				units[column.Name] = fmt.Sprint("a duration in ", duration.Unit)
			} else if extension, _ := part.Metadata.GetValue(ipc.ExtensionTypeKeyName); extension == "pandas.period" && units[column.Name] == "" {
				units[column.Name] = "pandas' period"
			}
		}
	}
	return units
}

// rangeIndex names an index of evenly spaced integers, which pandas keeps only in its note. One without a name merely counts the rows.
func (n notes) rangeIndex() string {
	var pandas struct {
		Index []struct{ Kind, Name any } `json:"index_columns"`
	}
	_ = json.Unmarshal([]byte(n[pandasNote]), &pandas) // an index that is stored as a column is a string here
	for _, index := range pandas.Index {
		if index.Kind == "range" && index.Name != nil {
			return fmt.Sprint(index.Name)
		}
	}
	return ""
}

// sparkIntervalIn searches a type as Spark writes it in JSON: a name, or an object for a struct, a field, an array or a map.
func sparkIntervalIn(typ any) string {
	var within []any
	switch typ := typ.(type) {
	case string:
		if strings.HasPrefix(typ, "interval") {
			return typ
		}
	case []any:
		within = typ
	case map[string]any:
		within = []any{typ["type"], typ["fields"], typ["elementType"], typ["keyType"], typ["valueType"], typ["sqlType"]}
	}
	for _, inner := range within {
		if found := sparkIntervalIn(inner); found != "" {
			return found
		}
	}
	return ""
}

// refuseUnits finds durations, intervals and periods. Files in microseconds and in nanoseconds would mix in one column, and so
// would months and days.
func (v converter) refuseUnits(path string, n notes) error {
	units := n.units()
	for _, column := range slices.Sorted(maps.Keys(units)) {
		if find(v.Columns, column) >= 0 && !v.declares(column) {
			return errorf(Input, "%s: column %q is %s, which braid would read as a number without its unit; if all the table's files have that unit, say so with %s",
				path, column, units[column], v.declare(column))
		}
	}
	return nil
}
