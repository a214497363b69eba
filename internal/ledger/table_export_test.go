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
	"braid/internal/ledger/tabledb"
)

// Age adds copies of a committed load under new ids, without the cost of real loads. They are five-minute batches of seven sites.
func Age(ctx context.Context, l *Ledger, table string, like tabledb.Load, from, to int) (err error) {
	id := tabledb.TableID(table)
	for ; from < to && err == nil; from += 500 {
		err = l.update(ctx, func(t *txn) error {
			for i := from; i < min(to, from+500); i++ {
				load, hash := like, xxh3.HashString128(fmt.Sprint("aged", i))
				load.ID, load.Since, load.Files = tabledb.LoadID(id, 1), tabledb.SinceItsWrite, piece.Name(i)
				load.Site, load.Loader = piece.Site(fmt.Sprint("s", i%7)), piece.Node(fmt.Sprint("s", i%7, "/0"))
				load.Marks, load.RowMarks = []uint32{uint32(hash.Lo), uint32(hash.Lo >> 32)}, []uint32{uint32(hash.Hi), uint32(hash.Hi >> 32)}
				load.Partitions = slices.Clone(like.Partitions)
				load.Partitions[0].Name = "day=" + time.Date(2024, 1, 1+i/(7*288), 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
				t.PutCommitted(id, load)
			}
			return nil
		})
	}
	return err
}

// TreatAsLarge has a node follow a table's changes, and not list its keys, whenever it can.
func TreatAsLarge(l *Ledger, table string) { l.MirrorOf(tabledb.TableID(table)).LeastKeys = 1 << 30 }

// FromScratch makes a version of a table from all of its records. It uses neither the mirror nor the index.
func FromScratch(ctx context.Context, l *Ledger, table string, version int64) (tabledb.Table, error) {
	return view(ctx, l, func(t *txn) (tabledb.Table, error) {
		var h tabledb.History
		id := tabledb.TableID(table)
		_, err := t.Get(tabledb.TablePrefix+id, &h.Head)
		loads, failed := t.List(tabledb.LoadPrefix + id + "/")
		seals, failedToo := t.List(tabledb.SealPrefix + id + "/")
		var all []tabledb.Load
		for _, stored := range loads {
			load, _ := tabledb.DecodeLoad(stored)
			for _, a := range h.Amendments {
				if a.Load == load.ID && stored.ModRevision <= a.Version {
					load.Partitions = a.Partitions
				}
			}
			all = append(all, load)
		}
		slices.SortFunc(all, func(a, b tabledb.Load) int { return tabledb.BySince(&a, &b) })
		made := h.At(version)
		for _, stored := range seals {
			seal, _ := tabledb.DecodeSeal(stored)
			made.Seals = append(made.Seals, seal)
		}
		for _, load := range all {
			if replaced := load.Only(tabledb.Partition.IsReplaced); len(replaced.Partitions) > 0 {
				made.Replaced = append(made.Replaced, replaced)
			}
			if load.Since == 0 {
				made.Loading = append(made.Loading, load)
			} else if load = load.In(version); len(load.Partitions) > 0 {
				made.Loads = append(made.Loads, h.HideDropped(load, version))
			}
		}
		made.Retention = h.Retention.Given(made.Loads)
		return made, errors.Join(err, failed, failedToo)
	})
}

// Difference names a part of two tables that differs, or an answer that a loader with an offer would get otherwise.
func Difference(ctx context.Context, l *Ledger, got, want tabledb.Table, site piece.Site, offer tabledb.Offer, since int64) string {
	answers := func(t tabledb.Table) map[string]any {
		related, err := l.RelatedFiles(ctx, tabledb.LoadsLike(t, offer), site, offer)
		load := tabledb.Load{Site: site, Partitions: tabledb.PartitionsOf(offer.Sources, nil)}
		partitions := tabledb.ScopeOf(tabledb.PartitionNames(load.Partitions))
		inventory, _ := tabledb.InventoryOf(ctx, &l.TableDB, tabledb.LoadsIn(t, partitions), site, partitions.Has)
		own, others := t.PartitionNames(site)
		return map[string]any{
			"loads": append([]tabledb.Load{}, t.Loads...), "open": append([]tabledb.Load{}, t.Loading...), "replaced": append([]tabledb.Load{}, t.Replaced...),
			"seals": append([]tabledb.Seal{}, t.Seals...), "columns": t.Columns, "setbacks": tabledb.OutlineOf(t).Table.OpenFailedLoads(),
			"related files": []any{related, err}, "inventory": inventory, "gained": t.GainedSince(since),
			"partitions": []any{own, others, t.PartitionColumns(), t.Periods(), t.Begun(), t.CorrectedBy(load, &tabledb.Pending{Intent: offer.Intent})},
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
		h, err := t.History(tabledb.TableID(table))
		t.Rewritten = tabledb.RewrittenAtOnce + 1
		for _, load := range h.Committed {
			t.DropFrom(h, load, func(p tabledb.Partition) bool { return p.Name == partition })
		}
		t.Advance(h.Head)
		return err
	})
}
