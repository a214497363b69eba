package kernel

// DuckDB changes some Parquet values as it reads them, before any cast of braid's. This file finds those by the file's own
// schema. Each is refused unless the user has named the column's type.

import (
	"fmt"

	"braid/internal/base/sqltext"
)

// declare is the flag that accepts a column as DuckDB reads it.
func (v converter) declare(column string) string {
	typ := "TYPE"
	if i := find(v.Columns, column); i >= 0 {
		typ = v.Columns[i].Type
	}
	return "--type " + sqltext.Quote(column+"="+typ)
}

// checkStoredTypes finds decimals of over 38 digits, such as BigQuery's BIGNUMERIC, INT96 timestamps with nanoseconds, and
// lists whose structs DuckDB would drop. It gives the columns' names as the file has them.
func (v converter) checkStoredTypes(path string) (names []string, _ error) {
	const maxDigits = 38
	nodes, err := v.footerOf(path)
	if err != nil {
		return nil, err
	}
	var column string
	var within int64 // how many of the next nodes are parts of that column
	for i, node := range nodes {
		nested := within > 0
		if !nested {
			column, within, names = node[0], 1, append(names, node[0])
		}
		switch within += number(node[1]) - 1; {
		case v.declares(column):
		case number(node[2]) > maxDigits:
			return nil, errorf(Input, "%s: column %q has decimals of %s digits, which braid can read only as DOUBLE; write them with %d digits or as text, or allow rounding with %s",
				path, column, node[2], maxDigits, v.declare(column))
		case i > 0 && isLoneStruct(nodes[i-1], node):
			return nil, errorf(Input, "%s: column %q has a list of structs of one field in Parquet's old layout, which braid can read only as a list of that field; "+
				"write it without spark.sql.parquet.writeLegacyFormat, or allow that with %s", path, column, v.declare(column))
		case node[3] == "INT96":
			if err := v.refuseNanoseconds(path, column, nested); err != nil {
				return nil, err
			}
		}
	}
	return names, nil
}

// isLoneStruct reports whether a list's repeated group is a struct of one field that DuckDB takes for the wrapper of an element.
func isLoneStruct(list, group []string) bool {
	return list[4] == "LIST" && number(group[1]) == 1 && isElement(list[0], group[0]) && group[4] == ""
}

// isElement reports whether a list's repeated group of one field is itself the element, which Parquet tells by its name.
func isElement(list, group string) bool { return group == "array" || group == list+"_tuple" }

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
