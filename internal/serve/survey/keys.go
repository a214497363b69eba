package survey

// This file reports on tables' copies by key: those that there are, and those that would be worth an administrator's word.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/keep"
)

const keysCheck = "keys"

// findKeys gives nothing if the ledger cannot be read, of which the picture's Unread tells.
func findKeys(ctx context.Context, l *ledger.Ledger) map[string][]Finding {
	policy, badPolicy := keep.ReadPolicy(ctx, l)
	keys, badKeys := keep.ReadKeys(ctx, l, l.Now())
	series, badSeries := ledger.SlicesOf(l).AllSeries(ctx)
	all, badSlices := ledger.SlicesOf(l).All(ctx)
	if badPolicy != nil || badKeys != nil || badSeries != nil || badSlices != nil || policy.SlicesOff() {
		return nil
	}
	found := map[string][]Finding{}
	for _, name := range keys.Tables() {
		table, err := l.Table(ctx, name)
		if err != nil || len(table.Columns) == 0 {
			if declared, is := keys.Declared[tabledb.TableID(name)]; is && (err == nil || errors.Is(err, core.ErrNotFound)) {
				found[name] = []Finding{{Check: keysCheck, Level: OK, Text: fmt.Sprintf("%s will be copied once a site has loaded or attached a table of that name", declared.Table)}}
			}
			continue
		}
		found[table.Name] = slices.Concat(impossibleCopies(table, keys), copiesMade(table, series, all))
		if !policy.ChoosesCopies() {
			found[table.Name] = append(found[table.Name], copiesWorthMaking(table, keys)...)
		}
	}
	return found
}

func impossibleCopies(table tabledb.Table, keys keep.Keys) (found []Finding) {
	for _, key := range keys.Declared[tabledb.TableID(table.Name)].Columns {
		if _, why := slicing.CopyOf(table.Columns, key, keys.Rules.OfTable(table.Name)); why != "" {
			found = append(found, Finding{keysCheck, Warning, fmt.Sprintf("%s cannot be copied by %s, as was declared: %s", table.Name, key, why),
				fmt.Sprintf("name other keys with `braid declare %s --copy-by`, or none with --end-copy-by", table.Name)})
		}
	}
	return found
}

func copiesMade(table tabledb.Table, series []ledger.Series, all []ledger.Slice) (found []Finding) {
	series = tabledb.Except(series, func(s ledger.Series) bool { return s.Copy == nil || !sqltext.SameName(s.Table, table.Name) })
	for len(series) > 0 {
		key, count, size, advice := series[0].Copy.Key().Name, 0, int64(0), ""
		series = slices.DeleteFunc(series, func(s ledger.Series) bool {
			if s.Copy.Key().Name != key {
				return false
			}
			for _, slice := range all {
				if slice.Recipe == s.Recipe && slice.Published() {
					count, size = count+1, size+slice.Bytes
				}
			}
			if site := max(s.Evicted.Site, s.Room.Site); site != "" {
				advice = fmt.Sprintf("%s has no space for all that jobs read of it; add disks there, or raise `braid policy --slice-disk`", site)
			}
			return true
		})
		found = append(found, Finding{keysCheck, OK, fmt.Sprintf("%s is copied by %s: %s in %s", table.Name, key, sizeText(size), english.Plural(count, "slice", "")), advice})
	}
	return found
}

// copiesWorthMaking counts on each row going to two sites, and on two nodes holding it at each.
func copiesWorthMaking(table tabledb.Table, keys keep.Keys) (found []Finding) {
	daily := keys.Uses[tabledb.TableID(table.Name)].Daily
	for _, choice := range keys.Choose(table, nil) {
		text := fmt.Sprintf("a copy of %s by %s would spare jobs about %s of shuffles for each day's loads; it would send up to %s of raw rows as those arrive, and take %s of disk",
			table.Name, choice.Column, sizeText(int64(choice.Share*float64(daily))), sizeText(2*daily), sizeText(4*daily))
		found = append(found, Finding{keysCheck, OK, text, "if the rows may leave their sites, run `braid policy --copies auto`; see docs/slices.md"})
	}
	return found
}

func sizeText(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
