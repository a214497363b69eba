package piece

// This file names the partitions of tables that are made in SQL. A name such as "day=2027-01-04/region=eu" is computed from
// a row by SQL, and is the same in every time zone. Two rows have the same name exactly if their values are not distinct.

import (
	"fmt"
	"regexp"
	"strings"

	"braid/internal/base/sqltext"
)

// NullInPartition stands for NULL in a name. Any other value is escaped as in a URL's path.
const NullInPartition = "NULL"

var separators = strings.NewReplacer("/", "%2F", "=", "%3D")

var partitionType = regexp.MustCompile(`^(BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL\([\d,]+\)|DATE|TIME|TIMESTAMP(_[MN]?S|TZ_NS| WITH TIME ZONE)?|UUID|VARCHAR)$`)

// PartitionColumns finds the columns that a table is partitioned by. It refuses one in which equal values can have different texts.
func PartitionColumns(columns []Column, names []string) (by []Column, _ error) {
	for i, name := range names {
		for _, c := range columns {
			if sqltext.SameName(c.Name, name) {
				by = append(by, c)
			}
		}
		switch {
		case len(by) != i+1:
			return nil, fmt.Errorf("the table cannot be partitioned by %s, which is not one of its columns", name)
		case by[i].Collation != "":
			return nil, fmt.Errorf("the table cannot be partitioned by %s, which has a collation; use a column without one", name)
		case !partitionType.MatchString(by[i].Type):
			return nil, fmt.Errorf("the table cannot be partitioned by %s, which is a %s; cast it to a date, a time, text or an exact number", name, by[i].Type)
		}
		for _, earlier := range by[:i] {
			if earlier.Name == by[i].Name {
				return nil, fmt.Errorf("the table cannot be partitioned by %s twice", name)
			}
		}
	}
	return by, nil
}

// PartitionTermPrefix is what precedes the value in a column's term.
func PartitionTermPrefix(c Column) string { return separators.Replace(c.Name) + "=" }

// PartitionTermSQL is SQL for one column's term in a partition's name, such as day=2027-01-04. The value is SQL, and is cast to the column's type.
func PartitionTermSQL(c Column, value string) string {
	form := "CAST(%s AS VARCHAR)"
	switch c.Type {
	case "VARCHAR":
		form = "CASE WHEN %s = 'NULL' THEN '%%4EULL' ELSE url_encode(%[1]s) END"
	case "TIMESTAMP WITH TIME ZONE":
		form = "CAST(timezone('UTC', %s) AS VARCHAR) || CASE WHEN isfinite(%[1]s) THEN '+00' ELSE '' END"
	case "TIMESTAMPTZ_NS":
		form = "CASE WHEN isfinite(CAST(%s AS TIMESTAMPTZ)) THEN CAST(make_timestamp_ns(epoch_ns(%[1]s)) AS VARCHAR) || '+00' ELSE CAST(%[1]s AS VARCHAR) END"
	}
	text := fmt.Sprintf(form, "CAST("+value+" AS "+c.Type+")")
	return fmt.Sprintf("%s || coalesce(%s, '%s')", sqltext.Quote(PartitionTermPrefix(c)), text, NullInPartition)
}

// PartitionSQL is SQL for the name of a row's partition. A table that is not partitioned has one, with an empty name.
func PartitionSQL(by []Column) string {
	if len(by) == 0 {
		return "''"
	}
	terms := make([]string, len(by))
	for i, c := range by {
		terms[i] = PartitionTermSQL(c, sqltext.Name(c.Name))
	}
	return "(" + strings.Join(terms, " || '/' || ") + ")"
}

// A Census is what one part of a statement's output holds.
type Census struct {
	// Partitions are in the order of their names.
	Partitions []PartitionCount
	// Bounds are of all rows, markers too.
	Bounds []Stats
	// Deletes are the rows that it takes out of the table, in the order of their segments.
	Deletes []DeadRows
}

// DeadRows are those that one part takes out of one segment.
type DeadRows struct {
	// Place is the segment's; see RowColumn.
	Place      int
	Partitions []PartitionCount `cbor:",omitempty"`
	// Bitmap has their numbers, as Mask.Bitmap does.
	Bitmap []byte `cbor:",omitempty"`
}

// A PartitionCount counts a part's rows of one partition.
type PartitionCount struct {
	Name string
	// Rows leaves out the Markers. Changed is the sum of ChangedColumn, or Rows if there is none.
	Rows, Markers, Changed int64
}

// One statement may write MostPartitions. Each name may have MostPartitionBytes, and all of them together MostNameBytes.
const MostPartitions, MostPartitionBytes, MostNameBytes = 100_000, 1 << 10, 4 << 20
