package ledger

// This file gives a SQL table the lineage of all that has been written to it.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// union is the lineage of a table with these columns, and with rows of both.
func (l Lineage) union(other Lineage, columns []piece.Column) Lineage {
	both := Lineage{Sources: l.Sources.And(other.Sources), Tables: slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Tables, other.Tables))))}
	if len(l.Columns)+len(other.Columns) == 0 || len(columns) == 0 {
		return both
	}
	both.Columns = map[string][]tabledb.SourceColumn{}
	for _, c := range columns {
		from := slices.Concat(l.OfColumn(c.Name), other.OfColumn(c.Name))
		slices.SortFunc(from, func(a, b tabledb.SourceColumn) int {
			return cmp.Or(strings.Compare(a.Table, b.Table), strings.Compare(a.Column, b.Column))
		})
		both.Columns[strings.ToLower(c.Name)] = slices.Compact(from)
	}
	return both
}

// sources changes when one of the table's columns gains a source.
func (s *TableSnapshot) sources() string {
	var sources [][]tabledb.SourceColumn
	for _, c := range s.Columns {
		sources = append(sources, s.log.Lineage.OfColumn(c.Name))
	}
	return fmt.Sprintf("%q", sources)
}

// asTable gives a job that has created a table with the lineage that the table has by now.
func asTable(t *txn, j Job) (Job, error) {
	if j.Creates == nil {
		return j, nil
	}
	head, err := readLogHead(t, j.ID)
	if head.Changed > tabledb.FirstVersion {
		j.Lineage, j.Output = &head.Lineage, Output{}
	}
	return j, err
}
