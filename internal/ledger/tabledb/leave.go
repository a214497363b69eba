package tabledb

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

// ErrLeaving refuses a commit that may have counted a copy on a node that is leaving. Confirm the splits again.
var ErrLeaving = errors.New("a node of the site has just begun to drain")

// StandingOf reads and guards a site's standing.
func (t *Txn) StandingOf(site piece.Site) (mesh.Standing, error) {
	var d core.StatusChange
	_, err := t.Get(core.StatusChangePrefix+string(site), &d)
	return d.Standing, err
}

// refuseIfRemoved reads and guards.
func (t *Txn) refuseIfRemoved(site piece.Site) error {
	standing, err := t.StandingOf(site)
	if err == nil && standing == mesh.Removed {
		return siteRemoved(site)
	}
	return err
}

func siteRemoved(site piece.Site) error {
	return fmt.Errorf("%w: site %s has been removed; load the files at another", core.ErrInvalid, site)
}

// admit is part of the write that opens a load at a site.
func (t *Txn) admit(site piece.Site) error {
	if err := t.refuseIfRemoved(site); err != nil {
		return err
	}
	t.Put(core.GainedPrefix+string(site), true)
	return nil
}

// LeavingNodes reads and guards.
func (t *Txn) LeavingNodes(site piece.Site) (nodes []piece.Node, err error) {
	prefix := core.StatusChangePrefix + string(site) + "/"
	kvs, err := t.List(prefix)
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", t.Revision+1).WithPrefix())
	for _, stored := range kvs {
		var d core.StatusChange
		if err := kv.Decode(stored.Value, &d); err != nil {
			return nil, err
		} else if d.Standing != mesh.Serving {
			nodes = append(nodes, piece.Node(strings.TrimPrefix(string(stored.Key), core.StatusChangePrefix)))
		}
	}
	return nodes, err
}

// checkDiscounted is part of the write that commits a load. It gives ErrLeaving unless each node that is leaving is among the given.
func (t *Txn) checkDiscounted(site piece.Site, discounted []piece.Node) error {
	leaving, err := t.LeavingNodes(site)
	if slices.ContainsFunc(leaving, func(node piece.Node) bool { return !slices.Contains(discounted, node) }) {
		return ErrLeaving
	}
	return err
}

// Names reports whether a table has anything of a site to forget.
func (h History) Names(site piece.Site) bool {
	_, attached := AttachmentAt(h.Attachments, site)
	isThere := func(load Load) bool { return load.Site == site && !load.HasEnded() }
	return attached || slices.Contains(h.Sites, site) || slices.ContainsFunc(h.open, isThere) || slices.ContainsFunc(h.Committed, isThere)
}
