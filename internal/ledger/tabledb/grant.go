package tabledb

// This file has the records by which a site may confirm loads of a table without asking the ledger.
//
// Each write of a grant makes a new version of its table. So a version's grants are read with it, and a change that guards the version guards them too.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// GrantPrefix is followed by a table's id and a site. The prefix grant/ is for what users may read.
const GrantPrefix = "intake/"

// A GrantState says whether a site may have loads that the ledger lacks.
type GrantState int

const (
	// GrantOpen lets the site confirm loads.
	GrantOpen GrantState = iota
	// GrantAsked is open too, but an operation is waiting for the site to pause (barrier.go).
	GrantAsked
	// GrantPaused says that the site has published all that it has confirmed, and confirms nothing until the grant changes.
	GrantPaused
	// GrantEnded is paused for good. The site's next load is written to the ledger, and opens the grant again.
	GrantEnded
)

// A TimelineID names a stretch of a site's log between two starts of its voters (see package sitelog).
type TimelineID uint64

// A Grant lets a site confirm loads that only add rows, in columns and types that the table has.
type Grant struct {
	Site  piece.Site `cbor:"1,keyasint"`
	State GrantState `cbor:"2,keyasint,omitempty"`
	// Published is the position in the site's log up to which the ledger has its loads and seals. It moves in the write that adds those.
	Published piece.Position `cbor:"3,keyasint,omitempty"`
	// Missed is the table's version after the last drop that went on without this site's pause.
	Missed int64 `cbor:"4,keyasint,omitempty"`
	// Claim is the position of the site's last claim that has been decided, and Entered says that its load is in the ledger (see Publications.Enter).
	Claim   piece.Position `cbor:"5,keyasint,omitempty"`
	Entered bool           `cbor:"6,keyasint,omitempty"`
	// Timeline is the one that the log was on when Published last moved. It is 0 if that was before disk format 16.
	Timeline TimelineID `cbor:"7,keyasint,omitempty"`
	// Opening says that the site has no grant, and has begun a load. Jobs then wait for it even while it is dark.
	Opening bool `cbor:"20,keyasint,omitempty"`
	// Written is the revision of the record, and so a version of the table.
	Written int64 `cbor:"-" json:"-"`
}

// Grants are a table's, in the order of their sites.
type Grants []Grant

// Of gives an ended grant for a site that has never had one.
func (all Grants) Of(site piece.Site) Grant {
	if i := slices.IndexFunc(all, func(g Grant) bool { return g.Site == site }); i >= 0 {
		return all[i]
	}
	return Grant{Site: site, State: GrantEnded}
}

// Sites lists those whose grants have not ended.
func (all Grants) Sites() (sites []piece.Site) {
	for _, g := range all {
		if g.State != GrantEnded {
			sites = append(sites, g.Site)
		}
	}
	return sites
}

// MayHaveTail reports whether the site may have confirmed loads that the ledger lacks.
func (g Grant) MayHaveTail() bool { return g.State == GrantOpen || g.State == GrantAsked }

// GrantKey is where the ledger has a grant.
func GrantKey(table string, site piece.Site) string { return GrantPrefix + table + "/" + string(site) }

func decodeGrants(stored []*mvccpb.KeyValue) (all Grants, _ error) {
	for _, record := range stored {
		g := Grant{Written: record.ModRevision}
		if err := kv.Decode(record.Value, &g); err != nil {
			return nil, err
		}
		all = append(all, g)
	}
	slices.SortFunc(all, func(a, b Grant) int { return cmp.Compare(a.Site, b.Site) })
	return all, nil
}

// put writes the grant, if its record is still as it was read.
func (g Grant) put(t *kv.Txn, table string) {
	t.Guard(GrantKey(table, g.Site), g.Written)
	t.Put(GrantKey(table, g.Site), g)
}

// End is part of a change that guards the table's version. Unless the site has paused, the loads that it has yet to publish are given up.
func (g Grant) End(t *kv.Txn, table string) {
	if g.State != GrantEnded {
		g.State = GrantEnded
		g.put(t, table)
	}
}

// endAll also writes those that have ended, so that their sites notice.
func (all Grants) endAll(t *kv.Txn, table string) {
	for _, g := range all {
		g.State = GrantEnded
		g.put(t, table)
	}
}

// noteMissed is part of a drop, and tells the sites that have not paused for it.
func (all Grants) noteMissed(t *kv.Txn, h Head) {
	for _, g := range all {
		if g.MayHaveTail() {
			g.State, g.Missed = GrantOpen, h.Version+1
			g.put(t, h.Id)
		}
	}
}

// Grants gives the site's, by table id, as the ledger's nearest member has them.
func (ps Publications) Grants(ctx context.Context) (map[string]Grant, error) {
	return view(ctx, ps.Ledger.Local(), func(t *Txn) (map[string]Grant, error) {
		records, err := t.List(GrantPrefix)
		grants := map[string]Grant{}
		for _, stored := range records {
			table, isOwn := strings.CutSuffix(strings.TrimPrefix(string(stored.Key), GrantPrefix), "/"+string(ps.site()))
			if g := (Grant{Written: stored.ModRevision}); isOwn && kv.Decode(stored.Value, &g) == nil { // its own table's readers report one that is damaged
				grants[table] = g
			}
		}
		return grants, err
	})
}

func grantedTables(t *kv.Txn) (ids []string, _ error) {
	keys, err := t.Keys(GrantPrefix)
	if err != nil {
		return nil, err
	}
	for _, stored := range keys.Kvs {
		id, _, _ := strings.Cut(strings.TrimPrefix(string(stored.Key), GrantPrefix), "/")
		ids = append(ids, id)
	}
	return slices.Compact(ids), nil
}
