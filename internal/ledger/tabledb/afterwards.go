package tabledb

// This file has a check that a site cannot make before it answers a loader, since it needs another site's word.
// The site makes it when it has heard from the ledger again. It leaves a debt, which holds jobs until the user has
// decided. The other such check is in twins.go.

import (
	"cmp"
	"context"
	"math"
	"slices"
)

// A Reliance says that a site has passed over files as loaded while it could not hear of a drop.
type Reliance struct {
	// Version is the oldest of the table that it went by.
	Version    int64    `cbor:"1,keyasint,omitempty"`
	Partitions []string `cbor:"2,keyasint,omitempty"`
}

// noteReliance comes before the loader hears that some of its files are loaded already.
func (e *errand) noteReliance(ctx context.Context, d decision) error {
	var partitions []string
	for s, f := range d.compared.same {
		if f.load.FirstVersion() < unpublished && !f.Fingerprint.Empty {
			partitions = append(partitions, s.Partition)
		}
	}
	if len(partitions) == 0 {
		return nil
	}
	return e.change(ctx, func(t *LogTxn) error {
		head := t.log.Log
		was := head.Relied
		head.Relied = Reliance{min(d.at.version, cmp.Or(was.Version, math.MaxInt64)), Brief(slices.Concat(was.Partitions, partitions))}
		if head.Relied.Version != was.Version || !slices.Equal(head.Relied.Partitions, was.Partitions) {
			t.PutHead(cmp.Or(t.log.Name, e.table), head)
		}
		return nil
	})
}

// oweIfDropped turns the site's reliance into a debt if a drop has gone on without the site since. Nothing shows which of the two came first.
func (a *account) oweIfDropped() error {
	relied := a.t.log.Log.Relied
	if relied.Version == 0 || a.h.Grants.Of(a.site).Missed <= relied.Version {
		return nil
	}
	dropped, all := a.h.Latest().RemovedSince(relied.Version).Dropped().Partitions()
	wasDropped := overlapsAny(dropped)
	owed := Except(relied.Partitions, func(name string) bool { return !all && !wasDropped(name) })
	if len(owed) == 0 {
		return nil
	}
	a.endsReliance = true
	return a.addUnknown(owed, "this site passed over files as loaded while it was cut off, and rows of that partition were dropped meanwhile; load again those that should be there", false)
}
