package core

// This file has the record of who belongs to the cluster: its sites, and the standings of sites and nodes.
//
// Every node's mesh keeps a copy, for use without a quorum. The mesh is the first to know of a new site, and after a restore it
// knows of status changes that the backup lacks. Sites are only added, and the status changes of a name are ordered. So the
// two are merged, which gives the same result in any order and however often it is done.

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// SiteCollection is the kind of the collection that has a record for each site that has ever run. Only the site's own removal
// ends its membership, and not that of all its nodes: new machines may join there, and load what it owes.
const SiteCollection = "site"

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

// MergeStatusChanges takes only the standing from a mesh, which knows no more. So no rows move to an heir, and no table
// forgets a site, until an administrator asks for that again.
func MergeStatusChanges(t *Txn, known []mesh.StatusChange) ([]mesh.StatusChange, error) {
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
			t.Put(StatusChangePrefix+d.Name, StatusChange{StatusChange: d, Began: time.Now().UTC()})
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
