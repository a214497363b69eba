package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
)

// dateNotes asks for a declaration if a table has two dates, counting the files that a site is about to add.
// It is only advice, so a ledger that cannot be read gives none.
func dateNotes(ctx context.Context, l *ledger.Ledger, name string, site piece.Site, adding []tabledb.Source) []string {
	added := tabledb.Load{Site: site, Partitions: each(adding, func(s tabledb.Source) tabledb.Partition { return tabledb.Partition{Name: s.Partition} })}
	hasSeveral := slices.ContainsFunc(adding, func(s tabledb.Source) bool {
		return s.Partition != adding[0].Partition || strings.Contains(s.Partition, "/")
	})
	if len(adding) > 0 && (!hasSeveral || driver.UndeclaredDate(tabledb.Table{Loads: []tabledb.Load{added}}, time.Now()) == "") {
		return nil // so a load with one date does not read the table
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	table, err := l.Local().Table(ctx, name)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return nil
	}
	table.Name, table.Loads = cmp.Or(table.Name, name), append(slices.Clip(table.Loads), added)
	if note := driver.UndeclaredDate(table, time.Now()); note != "" {
		return []string{note}
	}
	return nil
}
