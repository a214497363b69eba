package tabledb

// This file has a check that a site cannot make before it answers a loader, since it needs another site's word.
// The site makes it when it has heard from the ledger again. It leaves a debt, which holds jobs until the user has
// decided. The other such check is in twins.go.

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

const droppedMeanwhile = "this site passed over files as loaded while it was cut off, and their rows were dropped meanwhile; " +
	"load again those that should be there"

// A Reliance says that a site has passed over files as loaded while it could not hear of a drop.
type Reliance struct {
	// Version is the oldest of the table that it went by.
	Version    int64    `cbor:"1,keyasint,omitempty"`
	Partitions []string `cbor:"2,keyasint,omitempty"`
	// Listed says that the log has the files, as a Debt for each loader. Disk format 15 had only their partitions.
	Listed bool `cbor:"3,keyasint,omitempty"`
}

func reliedPrefix(table string) string { return "relied/" + table + "/" }

// publishedAmong gives the published files that some of the offered ones are taken to be.
func (d decision) publishedAmong() (files []Source) {
	if d.compared == nil {
		return nil
	}
	for i := range d.compared.Sources {
		if f := d.compared.same[&d.compared.Sources[i]]; f != nil && f.load.FirstVersion() < unpublished && !f.Fingerprint.Empty {
			stored := f.Source
			stored.Partition = cmp.Or(f.storedAs, f.Partition)
			files = append(files, stored)
		}
	}
	return files
}

// noteReliance comes before the loader hears that some of its files are loaded already.
func (e *errand) noteReliance(ctx context.Context, d decision) error {
	passed := filesAsDebt(d.compared.Run.LoaderName, d.publishedAmong())
	if len(passed.Parts) == 0 {
		return nil
	}
	loader := piece.Name(passed.Loader)
	key := reliedPrefix(e.id) + hex.EncodeToString(loader[:])
	return e.change(ctx, func(t *LogTxn) error {
		listed := Debt{Loader: passed.Loader}
		if _, err := t.Get(key, &listed); err != nil {
			return err
		}
		t.Put(key, listed.plus(passed))
		head := t.log.Log
		was := head.Relied
		head.Relied = Reliance{
			Version:    min(d.at.version, cmp.Or(was.Version, math.MaxInt64)),
			Partitions: Brief(slices.Concat(was.Partitions, passed.partitions())),
			Listed:     was.Listed || was.Version == 0,
		}
		if head.Relied.Version != was.Version || !slices.Equal(head.Relied.Partitions, was.Partitions) {
			t.PutHead(cmp.Or(t.log.Name, e.table), head)
		} else {
			t.commute()
		}
		return nil
	})
}

// hasReliedSince reports whether a loader has passed over files after a position.
func (t *LogTxn) hasReliedSince(position int64) (bool, error) {
	later, err := t.Keys(reliedPrefix(t.log.Id), clientv3.WithMinModRev(position+1))
	return err == nil && len(later.Kvs) > 0, err
}

// endReliance gives the head without it. The change must guard all.
func (t *LogTxn) endReliance(head LogHead) LogHead {
	t.Delete(reliedPrefix(t.log.Id), clientv3.WithPrefix())
	head.Relied = Reliance{}
	return head
}

// oweIfDropped owes the files that the site has passed over, if a drop that went on without the site has taken them since.
// Nothing shows which of the two came first.
func (a *account) oweIfDropped() error {
	relied := a.t.log.Log.Relied
	if relied.Version == 0 || a.h.Grants.Of(a.site).Missed <= relied.Version {
		return nil
	}
	dropped, all := a.h.Latest().RemovedSince(relied.Version).Dropped().Partitions()
	wasDropped := overlapsAny(dropped)
	if !all && !slices.ContainsFunc(relied.Partitions, wasDropped) {
		return nil
	}
	passed := []Debt{unknownIn(relied.Partitions)}
	if relied.Listed {
		records, err := a.t.List(reliedPrefix(a.h.Id))
		passed = make([]Debt, len(records))
		for i, stored := range records {
			err = cmp.Or(err, kv.Decode(stored.Value, &passed[i]))
		}
		if err != nil {
			return err
		}
	}
	for i, d := range passed {
		passed[i] = d.without(func(part OwedPart) bool { return !all && !wasDropped(part.Partition) })
	}
	had := a.inventoryIn(passed)
	for _, d := range passed {
		a.record(had.pay(d).each(func(part OwedPart) OwedPart {
			part.Why = droppedMeanwhile
			return part
		}))
	}
	a.endsReliance = a.failed
	return nil
}
