package ledger

// This file has the record of who belongs to the cluster: its sites, and the standings of sites and nodes.
//
// Every node's mesh keeps a copy, for use without a quorum. The mesh is the first to know of a new site, and after a restore it
// knows of status changes that the backup lacks. Sites are only added, and the status changes of a name are ordered. So the
// two are merged, which gives the same result in any order and however often it is done.

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// siteCollection is the kind of the collection that has a record for each site that has ever run. Only the site's own removal
// ends its membership, and not that of all its nodes: new machines may join there, and load what it owes.
const siteCollection = "site"

// A SiteRecord says that a site has joined.
type SiteRecord struct {
	// Recorded is when a node first told the ledger of it.
	Recorded time.Time `cbor:"1,keyasint,omitzero"`
}

// Membership is who belongs to the cluster.
type Membership struct {
	// Sites may include some that have been removed.
	Sites         []piece.Site
	StatusChanges []mesh.StatusChange
}

// MergeMembership records whatever a mesh knows and the ledger does not, and gives all that the ledger then has.
func MergeMembership(ctx context.Context, l *Ledger, known Membership) (merged Membership, err error) {
	err = l.update(ctx, func(t *txn) (err error) {
		if merged.Sites, err = mergeSites(t, known.Sites); err == nil {
			merged.StatusChanges, err = mergeStatusChanges(t, known.StatusChanges)
		}
		return err
	})
	return merged, err
}

func mergeSites(t *txn, known []piece.Site) ([]piece.Site, error) {
	records := NewCollection[SiteRecord](t.Ledger, siteCollection)
	recorded, err := records.all(t)
	if err != nil {
		return nil, err
	}
	sites := slices.Clone(known)
	if len(recorded) == 0 { // Before disk format 9 sites had no records, and every mesh may have forgotten one that a table still names.
		tables, err := t.histories()
		if err != nil {
			return nil, err
		}
		for _, h := range tables {
			sites = append(sites, sitesNamedBy(h.latest())...)
		}
	}
	for name := range recorded {
		sites = append(sites, piece.Site(name))
	}
	sites = slices.Compact(slices.Sorted(slices.Values(sites)))
	for _, site := range sites {
		if _, found := recorded[string(site)]; !found {
			t.Guard(records.prefix+string(site), 0)
			t.Put(records.prefix+string(site), SiteRecord{Recorded: time.Now().UTC()})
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

// mergeStatusChanges takes only the standing from a mesh, which knows no more. So no rows move to an heir, and no table
// forgets a site, until an administrator asks for that again.
func mergeStatusChanges(t *txn, known []mesh.StatusChange) ([]mesh.StatusChange, error) {
	recorded, err := NewCollection[StatusChange](t.Ledger, StatusChangeCollection).allGuarded(t)
	if err != nil {
		return nil, err
	}
	latest := map[string]mesh.StatusChange{}
	for name, d := range recorded {
		latest[name] = d.StatusChange
	}
	for _, d := range known {
		if d.Beats(latest[d.Name]) {
			latest[d.Name] = d
			t.Put(statusChangePrefix+d.Name, StatusChange{StatusChange: d, Began: time.Now().UTC()})
		}
	}
	return slices.Collect(maps.Values(latest)), nil
}

// StatusChanges has the latest status change of each node or site that has one, by name.
type StatusChanges map[string]StatusChange

// Standing is a node's own standing or its site's, whichever is further gone.
func (all StatusChanges) Standing(node piece.Node) mesh.Standing {
	return max(all[string(node)].Standing, all[string(node.Site())].Standing)
}
