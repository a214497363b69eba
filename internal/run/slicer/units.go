package slicer

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// unitsOf lists a table's units in their order of arrival. One whose partition has no date is dated by the bounds of the clock column.
func unitsOf(table tabledb.Table, clock string) (units []waves.Unit) {
	table.Loads = tabledb.Unfolded(table.Loads)
	spans := map[string]waves.Span{}
	for _, load := range table.Loads {
		for _, p := range load.Partitions {
			spans[p.Name] = waves.Span{}
		}
	}
	dated := period.ColumnsOf(slices.Sorted(maps.Keys(spans)))
	for name := range spans {
		if p, ok := dated.Parse(name); ok {
			spans[name] = waves.Span{From: p.Start.Unix(), To: p.End.Unix()}
		}
	}
	sealed := map[tabledb.Seal]bool{}
	for _, seal := range table.Seals {
		sealed[seal] = true
	}
	for _, load := range table.Loads {
		for _, p := range load.Partitions {
			u := waves.Unit{Unit: ledger.UnitOf(load, p.Name), Span: spans[p.Name], Site: load.Site, Bytes: p.Bytes, Since: load.Since, Arrived: load.Committed}
			u.Sealed = sealed[tabledb.Seal{Site: load.Site, Partition: dateOf(p.Name, u.Span)}]
			if u.Span == (waves.Span{}) {
				u.Span = spanOf(load.Stats, clock)
			}
			units = append(units, u)
		}
	}
	slices.SortStableFunc(units, func(a, b waves.Unit) int { return cmp.Compare(a.Since, b.Since) })
	return units
}

// dateOf gives the partition of a whole date, for one of that date or of an hour.
func dateOf(partition string, span waves.Span) string {
	if time.Duration(span.To-span.From)*time.Second < 24*time.Hour {
		return path.Dir(partition)
	}
	return partition
}

// spanOf widens a column's bounds to whole hours, or to whole days if it has dates.
func spanOf(stats []piece.Stats, column string) waves.Span {
	i := slices.IndexFunc(stats, func(s piece.Stats) bool { return strings.EqualFold(s.Column, column) })
	if i < 0 {
		return waves.Span{}
	}
	layout, grain := "2006-01-02 15", time.Hour
	if len(stats[i].Min) == len(time.DateOnly) {
		layout, grain = time.DateOnly, 24*time.Hour
	}
	parse := func(text string) (time.Time, error) { return time.Parse(layout, text[:min(len(text), len(layout))]) }
	from, badFrom := parse(stats[i].Min)
	to, badTo := parse(stats[i].Max)
	if badFrom != nil || badTo != nil {
		return waves.Span{}
	}
	return waves.Span{From: from.Unix(), To: to.Add(grain).Unix()}
}

// clockOf names a column of dates or times by which a side chooses its window, if it has one. Terms has a bit for each of the scan's that counts.
func clockOf(scan *piece.Scan, terms uint64) string {
	for _, c := range scan.Columns {
		for i, term := range scan.Terms {
			if terms>>i&1 == 1 && strings.Contains(term.SQL, c.Name) && (c.Type == "DATE" || strings.HasPrefix(c.Type, "TIMESTAMP")) {
				return c.Name
			}
		}
	}
	return ""
}
