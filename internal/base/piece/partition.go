package piece

// This file names the partitions of tables that are made in SQL. A name such as "day=2027-01-04/region=eu" is computed from
// a row by SQL, and is the same in every time zone. Two rows have the same name exactly if their values are not distinct.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/sqltext"
)

// The query of a DELETE, UPDATE or MERGE gives these two columns after the table's.
const (
	// MarkerColumn is a BOOLEAN. A row in which it is true is no row of the table. It says that the statement replaces the row's partition
	// with the other rows that it gives of that partition, if any. Rows of a partition without a marker are added to it.
	MarkerColumn = "braid_marker"
	// ChangedColumn is a BIGINT. Its sum over all rows, markers included, is the statement's count of rows.
	ChangedColumn = "braid_changed"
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

// A Mask says which rows of a file are not in its table. A nil or zero one leaves all.
type Mask struct {
	// Markers leaves out those in which MarkerColumn is true.
	Markers bool `cbor:",omitempty"`
	// Partitions are left out or, with Only, all others are.
	Partitions []string `cbor:",omitempty"`
	Only       bool     `cbor:",omitempty"`
	By         []Column `cbor:",omitempty"`
	// Rows, if it has any, leaves out all other rows of each file. It divides a fold between slices and a scan.
	Rows []RowRange `cbor:",omitempty"`
}

// OrNil gives nil if the mask leaves all rows.
func (m Mask) OrNil() *Mask {
	if !m.Markers && len(m.Partitions)+len(m.Rows) == 0 {
		return nil
	}
	return &m
}

// Condition is SQL that is true of the rows which are left. It also gives the columns that it reads.
func (m *Mask) Condition() (sql string, columns []Column) {
	if sql = "true"; m == nil {
		return sql, nil
	}
	if m.Markers {
		sql, columns = MarkerColumn+" IS NOT TRUE", []Column{{Name: MarkerColumn, Type: "BOOLEAN"}}
	}
	if len(m.Partitions) > 0 {
		list := sqltext.List(m.Partitions)
		sql += fmt.Sprintf(" AND (%s IN (%s)) = %v", PartitionSQL(m.By), list[1:len(list)-1], m.Only)
		columns = append(columns, m.By...)
	}
	if len(m.Rows) > 0 {
		sql, columns = sql+" AND "+AmongRows(m.Rows), append(columns, Column{Name: RowNumberColumn, Type: RowNumberType})
	}
	return sql, columns
}

// Compare orders the masks of one table.
func (m *Mask) Compare(other *Mask) int {
	rank := func(m *Mask) (rank int, partitions []string) {
		if m == nil {
			return 0, nil
		} else if m.Markers {
			rank = 1
		}
		if m.Only {
			rank += 2
		}
		return rank, m.Partitions
	}
	a, p := rank(m)
	b, q := rank(other)
	return cmp.Or(a-b, slices.Compare(p, q), slices.CompareFunc(cmp.Or(m, new(Mask)).Rows, cmp.Or(other, new(Mask)).Rows, RowRange.compare))
}

// A Census is what one part of a statement's output holds.
type Census struct {
	// Partitions are in the order of their names.
	Partitions []PartitionCount
	// Bounds are of all rows, markers too.
	Bounds []Stats
}

// A PartitionCount counts a part's rows of one partition.
type PartitionCount struct {
	Name string
	// Rows leaves out the Markers. Changed is the sum of ChangedColumn, or Rows if there is none.
	Rows, Markers, Changed int64
}

// One statement may write MostPartitions. Each name may have MostPartitionBytes, and all of them together MostNameBytes.
const MostPartitions, MostPartitionBytes, MostNameBytes = 100_000, 1 << 10, 4 << 20
