package ledger

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// Age adds copies of a committed load under new ids, without the cost of real loads. They are five-minute batches of seven sites.
func Age(ctx context.Context, l *Ledger, table string, like Load, from, to int) (err error) {
	id := tableID(table)
	for ; from < to && err == nil; from += 500 {
		err = l.update(ctx, func(t *txn) error {
			for i := from; i < min(to, from+500); i++ {
				load, hash := like, xxh3.HashString128(fmt.Sprint("aged", i))
				load.ID, load.Since, load.Files = loadID(id, 1), sinceItsWrite, piece.Name(i)
				load.Site, load.Loader = piece.Site(fmt.Sprint("s", i%7)), piece.Node(fmt.Sprint("s", i%7, "/0"))
				load.Marks, load.RowMarks = []uint32{uint32(hash.Lo), uint32(hash.Lo >> 32)}, []uint32{uint32(hash.Hi), uint32(hash.Hi >> 32)}
				load.Partitions = slices.Clone(like.Partitions)
				load.Partitions[0].Name = "day=" + time.Date(2024, 1, 1+i/(7*288), 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
				t.putCommitted(id, load)
			}
			return nil
		})
	}
	return err
}

// TreatAsLarge has a node follow a table's changes, and not list its keys, whenever it can.
func TreatAsLarge(l *Ledger, table string) { l.mirrorOf(tableID(table)).leastKeys = 1 << 30 }

// FromScratch makes a version of a table from all of its records. It uses neither the mirror nor the index.
func FromScratch(ctx context.Context, l *Ledger, table string, version int64) (Table, error) {
	return view(ctx, l, func(t *txn) (Table, error) {
		var h history
		id := tableID(table)
		_, err := t.Get(tablePrefix+id, &h.head)
		loads, failed := t.List(loadPrefix + id + "/")
		seals, failedToo := t.List(sealPrefix + id + "/")
		var all []Load
		for _, stored := range loads {
			load, _ := decodeLoad(stored)
			for _, a := range h.Amendments {
				if a.Load == load.ID && stored.ModRevision <= a.Version {
					load.Partitions = a.Partitions
				}
			}
			all = append(all, load)
		}
		slices.SortFunc(all, func(a, b Load) int { return bySince(&a, &b) })
		made := h.at(version)
		for _, stored := range seals {
			seal, _ := decodeSeal(stored)
			made.Seals = append(made.Seals, seal)
		}
		for _, load := range all {
			if replaced := load.Only(Partition.isReplaced); len(replaced.Partitions) > 0 {
				made.Replaced = append(made.Replaced, replaced)
			}
			if load.Since == 0 {
				made.Loading = append(made.Loading, load)
			} else if load = load.in(version); len(load.Partitions) > 0 {
				made.Loads = append(made.Loads, h.hideDropped(load, version))
			}
		}
		made.Retention = h.Retention.given(made.Loads)
		return made, errors.Join(err, failed, failedToo)
	})
}

// Difference names a part of two tables that differs, or an answer that a loader with an offer would get otherwise.
func Difference(ctx context.Context, l *Ledger, got, want Table, site piece.Site, offer Offer, since int64) string {
	answers := func(t Table) map[string]any {
		related, err := l.relatedFiles(ctx, loadsLike(t, offer), site, offer)
		load := Load{Site: site, Partitions: partitionsOf(offer.Sources, nil)}
		partitions := scopeOf(partitionNames(load.Partitions))
		inventory, _ := inventoryOf(ctx, l, loadsIn(t, partitions), site, partitions.has)
		own, others := t.partitionNames(site)
		return map[string]any{
			"loads": append([]Load{}, t.Loads...), "open": append([]Load{}, t.Loading...), "replaced": append([]Load{}, t.Replaced...),
			"seals": append([]Seal{}, t.Seals...), "columns": t.Columns, "setbacks": OutlineOf(t).Table.OpenFailedLoads(),
			"related files": []any{related, err}, "inventory": inventory, "gained": t.gainedSince(since),
			"partitions": []any{own, others, t.partitionColumns(), t.periods(), t.Begun(), t.correctedBy(load, &pending{Intent: offer.Intent})},
		}
	}
	wanted := answers(want)
	for name, answer := range answers(got) {
		if !reflect.DeepEqual(answer, wanted[name]) {
			return fmt.Sprintf("%s: got %.2000s, want %.2000s", name, fmt.Sprint(answer), fmt.Sprint(wanted[name]))
		}
	}
	return ""
}

// DropByAmendment drops a partition as a write does that has already rewritten too many records.
func DropByAmendment(ctx context.Context, l *Ledger, table, partition string) error {
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		t.rewritten = rewrittenAtOnce + 1
		for _, load := range h.committed {
			t.dropFrom(h, load, func(p Partition) bool { return p.Name == partition })
		}
		t.advance(h.head)
		return err
	})
}
