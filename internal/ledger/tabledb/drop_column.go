package tabledb

// This file drops a column. Splits never change (rule 3), so its values stay in them. Instead
// the table remembers the drop, and every split from before it reads as NULL in that column. So a
// later load may bring a column of the same name, of any type, without the old values returning.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A droppedColumn is hidden, from a version of the table on, in the rows that came before it.
type droppedColumn struct {
	Name  string `cbor:"Name"` // in lower case
	Since int64  `cbor:"Since"`
}

// DropColumn removes a column that a version of the table had. Zero is the latest.
// Jobs that have pinned an earlier version still read it.
func (l *Ledger) DropColumn(ctx context.Context, table, column string, version int64) error {
	name := strings.ToLower(column)
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if err != nil {
			return err
		}
		seen := cmp.Or(version, h.Version)
		if slices.ContainsFunc(h.DroppedColumns, func(d droppedColumn) bool { return d.Name == name && d.Since > seen }) {
			return nil
		}
		now := h.Latest()
		left := without(now.Columns, []string{name})
		switch {
		case len(left) == len(now.Columns) && t.Unsure:
			return nil
		case len(left) == len(now.Columns), piece.IsRejectColumn(piece.Column{Name: name}):
			return fmt.Errorf("column %q of table %s: %w; `braid tables %[2]s` lists its columns", column, table, core.ErrNotFound)
		case len(left) < len(now.Columns)-1: // a stored table may have both, though no load adds such a pair
			return fmt.Errorf("%w: table %s has another column that is named like %q in lower case, and both would go; load its files into a new table without one of them", core.ErrInvalid, table, column)
		case len(piece.Visible(left)) == 0:
			return fmt.Errorf("%w: %q is the only column of table %s; drop the table instead", core.ErrInvalid, column, table)
		case len(h.Attachments) > 0:
			return fmt.Errorf("%w: the next listing of %s would bring the column back; first `braid detach %s --site %s`", core.ErrInvalid, h.Attachments[0].Location, table, h.Attachments[0].Site)
		case now.PartitionColumns()[name]:
			return fmt.Errorf("%w: table %s is partitioned by %q; drop those partitions first", core.ErrInvalid, table, column)
		}
		if _, err := h.Whole(); err != nil {
			return err
		}
		h.DroppedColumns = append(slices.Clone(h.DroppedColumns), droppedColumn{name, h.Version + 1})
		if piece.MayHaveRejects(left) { // or the texts of rejected lines would still show its values
			h.DroppedColumns = append(h.DroppedColumns, droppedColumn{piece.RejectedDetail, h.Version + 1})
		}
		t.Advance(h.reshaped(left))
		return t.CheckSentAfter(h.lastLoad()) // a column goes from all loads, and not only from those of the version
	})
}

// PartitionColumns has, in lower case, the columns in the names of partitions that the table has or can have back.
func (t Table) PartitionColumns() map[string]bool {
	names, columns := map[string]bool{}, map[string]bool{}
	for _, load := range slices.Concat(typicalLoads(t), t.Replaced) {
		for _, p := range load.Partitions {
			names[p.Name] = true
		}
	}
	for name := range names {
		for column := range strings.SplitSeq(layout(name), "/") {
			columns[column] = true
		}
	}
	return columns
}

// EmptiedRows counts, by column, a site's rows from before that column was dropped and loaded anew.
func (t Table) EmptiedRows(site piece.Site) map[string]int64 {
	rows := map[string]int64{}
	for _, load := range t.Loads {
		for i := 0; i < len(t.Columns) && load.Site == site && len(load.Hidden) > 0; i++ {
			if name, n := t.Columns[i].Name, load.Sum().Rows; n > 0 && !piece.IsRejectColumn(t.Columns[i]) && slices.Contains(load.Hidden, strings.ToLower(name)) {
				rows[name] += n
			}
		}
	}
	return rows
}

// EmptiedIn lists, by column, the partitions that have such rows.
func (t Table) EmptiedIn() map[string][]string {
	partitions := map[string][]string{}
	for _, load := range t.Loads {
		for i := 0; i < len(t.Columns) && len(load.Hidden) > 0; i++ {
			if name := t.Columns[i].Name; !piece.IsRejectColumn(t.Columns[i]) && slices.Contains(load.Hidden, strings.ToLower(name)) {
				partitions[name] = append(partitions[name], PartitionNames(load.Only(func(p Partition) bool { return p.Rows > 0 }).Partitions)...)
			}
		}
	}
	return partitions
}

// HideDropped gives a load as a version of the table reads it.
func (h Head) HideDropped(load Load, version int64) Load {
	for _, d := range h.DroppedColumns {
		if load.FirstVersion() < d.Since && d.Since <= version {
			load.Hidden = append(slices.Clip(load.Hidden), d.Name)
		}
	}
	load.Stats = withoutStats(load.Stats, load.Hidden)
	return load
}

func without(columns []piece.Column, hidden []string) []piece.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool { return slices.Contains(hidden, strings.ToLower(c.Name)) })
}

// withoutStats keeps the bounds of hidden values from settling a filter.
func withoutStats(stats []piece.Stats, hidden []string) []piece.Stats {
	if len(hidden) == 0 {
		return stats
	}
	return slices.DeleteFunc(slices.Clone(stats), func(s piece.Stats) bool { return slices.Contains(hidden, strings.ToLower(s.Column)) })
}
