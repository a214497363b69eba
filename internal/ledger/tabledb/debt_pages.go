package tabledb

// This file divides a loader's debt into pages, so that a failure or a payment writes only the pages that it changes.
// Otherwise a loader that has failed for weeks would rewrite all that it owes with each command.

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// partsPerPage is a day of hourly partitions, or a month of daily ones.
const partsPerPage = 32

// A debtPage is one record: some consecutive parts of a loader's debt.
type debtPage struct {
	Debt
	// number counts from 1, and orders the loader's pages.
	number int
	// written is the revision of the record.
	written int64
}

// pageKey gives the first page no suffix, since disk format 13 had a loader's whole debt under that key.
func pageKey(table, loader string, number int) string {
	name := piece.Name(loader)
	key := loadersPrefix(table) + hex.EncodeToString(name[:])
	if number > 1 {
		key += fmt.Sprint("/", number)
	}
	return key
}

func newDebtMirror(table string) *core.Mirror[debtPage] {
	return core.NewMirror(loadersPrefix(table), func(stored *mvccpb.KeyValue) (page debtPage, err error) {
		page.number, page.written = 1, stored.ModRevision
		if _, suffix, found := strings.Cut(strings.TrimPrefix(string(stored.Key), loadersPrefix(table)), "/"); found {
			page.number, err = strconv.Atoi(suffix)
		}
		err = cmp.Or(err, kv.Decode(stored.Value, &page.Debt))
		for i := range page.Parts {
			page.Parts[i].page = page.number
		}
		return page, err
	})
}

// debtPages are one loader's, by their numbers.
type debtPages map[int]debtPage

func (pages debtPages) joined() (d Debt) {
	size := 0
	for _, page := range pages {
		d.Loader, size = page.Loader, size+len(page.Parts)
	}
	d.Parts = make([]OwedPart, 0, size)
	for _, number := range slices.Sorted(maps.Keys(pages)) {
		d.Parts = append(d.Parts, pages[number].Parts...)
	}
	return d
}

// written is the revision of the newest.
func (pages debtPages) written() (revision int64) {
	for _, page := range pages {
		revision = max(revision, page.written)
	}
	return revision
}

// save writes the pages that differ from a debt.
func (pages debtPages) save(t *LogTxn, loader string, d Debt) {
	changed := pages.changedIn(d)
	for _, number := range slices.Sorted(maps.Keys(changed)) {
		key := pageKey(t.log.Id, loader, number)
		if t.Guard(key, pages[number].written); len(changed[number]) > 0 {
			t.Put(key, Debt{Loader: loader, Parts: changed[number]})
		} else {
			t.Delete(key)
		}
	}
}

// changedIn gives the parts of each page that a debt changes. Each part stays on its page, and new ones fill the last page and then begin another.
func (pages debtPages) changedIn(d Debt) map[int][]OwedPart {
	now := map[int][]OwedPart{}
	for number := range pages {
		now[number] = nil
	}
	lastStored := -1
	for i, part := range d.Parts {
		if part.page > 0 {
			lastStored = i
		}
	}
	number := 1
	for i, part := range d.Parts {
		if number = max(number, part.page); i > lastStored && len(now[number]) >= partsPerPage {
			number++
		}
		now[number] = append(now[number], part)
	}
	maps.DeleteFunc(now, func(number int, parts []OwedPart) bool {
		return slices.EqualFunc(parts, pages[number].Parts, OwedPart.isStill)
	})
	return now
}

// isStill reports whether a part is as it was stored. A stored part changes only by owing less, or by giving up detail.
func (p OwedPart) isStill(stored OwedPart) bool {
	return p.page == stored.page && p.size() == stored.size() && slices.Equal(p.Files, stored.Files)
}
