package piece

// This file says how a statement's output records the rows that it takes out of a SQL table, and how a reader leaves them out.

import (
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/sqltext"
)

// RowColumn is a BIGINT that a statement's query can read beside its table's columns. Its lower RowBits are the row's number in its
// file. The others are the file's place among the segments of the version that the statement has pinned.
const RowColumn, RowBits = "braid_row", 32

// The query of a DELETE, UPDATE or MERGE gives these columns after the table's. One that deletes whole partitions gives only the first two.
const (
	// MarkerColumn is a BOOLEAN. A row in which it is true is no row of the table. Without a DeadColumn, it says that its partition is replaced.
	MarkerColumn = "braid_marker"
	// ChangedColumn is a BIGINT. Its sum over all rows, markers included, is the statement's count of rows.
	ChangedColumn = "braid_changed"
	// DeadColumn has the RowColumn of the row that this one deletes or replaces, if any, and DeadPartitionColumn names that row's partition.
	DeadColumn, DeadPartitionColumn = "braid_dead", "braid_dead_partition"
)

// A Mask says which rows of a file are not in its table. A nil or zero one leaves all.
type Mask struct {
	// Markers leaves out those in which MarkerColumn is true.
	Markers bool `cbor:",omitempty"`
	// Partitions are left out or, with Only, all others are.
	Partitions []string `cbor:",omitempty"`
	Only       bool     `cbor:",omitempty"`
	By         []Column `cbor:",omitempty"`
	// Rows, if it has any, leaves out all other rows of the file. It divides a fold between slices and a scan.
	Rows []RowRange `cbor:",omitempty"`
	// Deleted counts the rows that the Vectors leave out.
	Deleted int64    `cbor:",omitempty"`
	Vectors []Vector `cbor:",omitempty"`
	// Bitmap replaces them by their union, in Roaring's portable form, once they have been fetched. A task refuses a mask that lacks it.
	Bitmap []byte `cbor:",omitempty"`
	// Place is the file's, and is set with Numbered for a scan that reads RowColumn.
	Place    int  `cbor:",omitempty"`
	Numbered bool `cbor:",omitempty"`
}

// A Vector is a deletion vector: the rows that one statement took out of one file.
type Vector struct {
	Rows int64
	// Bitmap has a small one. Any other is in the DeadColumn of the Owner's parts from First to Last, where the file has this Place.
	Bitmap             []byte
	Owner              Owner
	First, Last, Place int
}

// OrNil gives nil if the mask leaves all rows.
func (m Mask) OrNil() *Mask {
	if !m.Markers && len(m.Partitions)+len(m.Rows) == 0 && m.Deleted == 0 && !m.Numbered {
		return nil
	}
	return &m
}

// Condition is SQL that is true of the rows which are left, but for the deleted ones and its Rows. It also gives the columns that it reads.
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
	return sql, columns
}

// Compare orders the masks of one table by their Conditions and Rows. One task can read all files whose masks have the same.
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

// Masks has one for each of some files, or is empty if all would be zero.
type Masks []Mask

// With adds the mask of a file that follows so many others.
func (all Masks) With(others int, m *Mask) Masks {
	if m == nil && len(all) == 0 {
		return nil
	}
	return append(append(all, make(Masks, others-len(all))...), *cmp.Or(m, new(Mask)))
}

// First gives nil if there is none.
func (all Masks) First() *Mask {
	if len(all) == 0 {
		return nil
	}
	return &all[0]
}
