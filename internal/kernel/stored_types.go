package kernel

// DuckDB changes some Parquet values as it reads them, before any cast of braid's. This file finds those by the file's own
// schema. Each is refused unless the user has named the column's type.

import (
	"bytes"
	"encoding/base64"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"braid/internal/sqltext"
)

// declare is the flag that accepts a column as DuckDB reads it.
func (v converter) declare(column string) string {
	typ := "TYPE"
	if i := find(v.Columns, column); i >= 0 {
		typ = v.Columns[i].Type
	}
	return "--type " + sqltext.Quote(column+"="+typ)
}

// checkStoredTypes finds decimals of over 38 digits, such as BigQuery's BIGNUMERIC, and INT96 timestamps with nanoseconds.
// It gives the columns' names as the file has them.
func (v converter) checkStoredTypes(path string) (names []string, _ error) {
	const maxDigits = 38
	nodes, err := v.footerOf(path)
	if err != nil {
		return nil, err
	}
	var column string
	var within int64 // how many of the next nodes are parts of that column
	for _, node := range nodes {
		nested := within > 0
		if !nested {
			column, within, names = node[0], 1, append(names, node[0])
		}
		switch within += number(node[1]) - 1; {
		case v.declares(column):
		case number(node[2]) > maxDigits:
			return nil, errorf(Input, "%s: column %q has decimals of %s digits, which braid can read only as DOUBLE; write them with %d digits or as text, or allow rounding with %s",
				path, column, node[2], maxDigits, v.declare(column))
		case node[3] == "INT96":
			if err := v.refuseNanoseconds(path, column, nested); err != nil {
				return nil, err
			}
		}
	}
	return names, nil
}

// refuseNanoseconds looks at the values, since INT96 is also Spark's usual timestamp, and Spark has only microseconds.
func (v converter) refuseNanoseconds(path, column string, nested bool) error {
	hasThem := `nanosecond(value."time") % 1000 <> 0`
	if nested { // slower, but it suits any shape
		hasThem = "regexp_matches(value::VARCHAR, " + sqltext.Quote(`'time': '[\d:]{8}\.\d{7}`) + ")"
	}
	rows, err := v.db.Texts(fmt.Sprintf("SELECT place FROM (SELECT row_number() OVER () AS place, %s AS value FROM read_parquet(%s, hive_partitioning = false, int96_as = 'struct')) WHERE %s LIMIT 1",
		sqltext.Name(column), sqltext.List(literally([]string{path})), hasThem))
	if len(rows) > 0 {
		return errorf(Input, "%s: row %s: column %q has nanoseconds in the old INT96 form, which braid reads to the microsecond; write them as INT64 timestamps, or allow the loss with %s",
			path, rows[0][0], column, v.declare(column))
	}
	return err
}

// refuseDurations finds what pandas and Arrow call a duration. Parquet has only an integer for it, and the unit is in a note
// that DuckDB does not read. Files in microseconds and in nanoseconds would mix in one column.
func (v converter) refuseDurations(path string) error {
	notes, err := v.db.Texts("SELECT value FROM parquet_kv_metadata(" + sqltext.List(literally([]string{path})) + ") WHERE key = 'ARROW:schema'")
	if len(notes) == 0 {
		return err
	}
	// A note that cannot be read says nothing against the file.
	encoded, _ := base64.StdEncoding.DecodeString(notes[0][0])
	reader, err := ipc.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil
	}
	defer reader.Release()
	for _, field := range reader.Schema().Fields() {
		if duration := durationIn(field.Type); duration != nil && !v.declares(field.Name) {
			return errorf(Input, "%s: column %q is a duration in %s, which braid would read as a number without its unit; if all the table's files have that unit, say so with %s",
				path, field.Name, duration.Unit, v.declare(field.Name))
		}
	}
	return nil
}

func durationIn(t arrow.DataType) *arrow.DurationType {
	if nested, ok := t.(arrow.NestedType); ok {
		for _, field := range nested.Fields() {
			if found := durationIn(field.Type); found != nil {
				return found
			}
		}
	}
	duration, _ := t.(*arrow.DurationType)
	return duration
}
