package tabledb

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// MergeMembership records whatever a mesh knows and the ledger does not, and gives all that the ledger then has.
// With a local handle, it asks the leader only if it has something to record.
func MergeMembership(ctx context.Context, l *Ledger, known core.Membership) (merged core.Membership, err error) {
	merge := func(t *Txn) (err error) {
		if merged.Sites, err = mergeSites(t, known.Sites); err == nil {
			merged.StatusChanges, err = core.MergeStatusChanges(t.CoreTxn, known.StatusChanges)
		}
		return err
	}
	if current := *l; l.Store.Local {
		current.Store.Local = false
		err = current.updateIfDue(ctx, merge)
	} else {
		err = l.update(ctx, merge)
	}
	return merged, err
}

func mergeSites(t *Txn, known []piece.Site) ([]piece.Site, error) {
	records := core.NewCollection[core.SiteRecord](&t.Ledger.Core, core.SiteCollection)
	recorded, err := records.AllIn(t.CoreTxn)
	if err != nil {
		return nil, err
	}
	sites := slices.Clone(known)
	if len(recorded) == 0 { // Before disk format 9 sites had no records, and every mesh may have forgotten one that a table still names.
		tables, err := t.Histories()
		if err != nil {
			return nil, err
		}
		for _, h := range tables {
			sites = append(sites, sitesNamedBy(h.Latest())...)
		}
	}
	for name := range recorded {
		sites = append(sites, piece.Site(name))
	}
	sites = slices.Compact(slices.Sorted(slices.Values(sites)))
	for _, site := range sites {
		if _, found := recorded[string(site)]; !found {
			t.Guard(records.Prefix+string(site), 0)
			t.Put(records.Prefix+string(site), core.SiteRecord{Recorded: time.Now().UTC()})
		}
	}
	return sites, nil
}

// sitesNamedBy lists the sites that hold rows of a table, have loaded some, or owe some.
func sitesNamedBy(table Table) []piece.Site {
	named := map[piece.Site]bool{}
	for _, site := range HistoriesOf(table) {
		named[site.Name] = true
	}
	for _, load := range slices.Concat(table.Loads, table.Loading) {
		named[load.Site] = true
	}
	for _, failed := range table.FailedLoads {
		named[failed.Site] = true
	}
	return slices.Collect(maps.Keys(named))
}
