// Package core has what all of the ledger's records rest on: transactions, fenced calls, blobs, mirrors, collections and the clock.
// It knows nothing of tables or jobs.
package core

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/kv"
)

// A Ledger is one node's handle on a set of voters.
type Ledger struct {
	Voters Voters
	Store  kv.Store
	Self   *pki.Identity
	// Sites counts the cluster's sites, for Manifest.Check.
	Sites        func() int
	ClusterClock *clusterClock

	blobs *lru.Cache[piece.Hash, []byte]
}

// New makes a node's handle.
func New(voters Voters, self *pki.Identity, sites func() int) Ledger {
	blobs, _ := lru.New[piece.Hash, []byte](cachedBlobs) // fails only for a size below 1
	return Ledger{Voters: voters, Store: kv.Store{Voters: voters, Node: self.Node}, Self: self, Sites: sites, blobs: blobs, ClusterClock: new(clusterClock)}
}

// A Txn is one try at a read or a change, with the node's caches at hand.
type Txn struct {
	*kv.Txn
	Ledger *Ledger
}

// Wrap gives a try the handle's caches.
func Wrap(l *Ledger, raw *kv.Txn) *Txn { return &Txn{raw, l} }

// Finish must end every change.
func (t *Txn) Finish() error { return t.fenceCall() }

// Local returns a handle whose reads come from the nearest voter alone. They
// are quick and need no quorum, but may be behind. ErrNotFound is still certain.
func (l *Ledger) Local() *Ledger {
	local := *l
	local.Store.Local = true
	return &local
}

// view runs a read.
func view[T any](ctx context.Context, l *Ledger, read func(*Txn) (T, error)) (T, error) {
	return kv.View(ctx, l.Store, func(raw *kv.Txn) (T, error) { return read(Wrap(l, raw)) })
}

// update runs a change as kv.Store.Update does, unless the context's call has been answered or overtaken.
func (l *Ledger) update(ctx context.Context, change func(*Txn) error) error {
	return l.Store.Update(ctx, func(raw *kv.Txn) error {
		t := Wrap(l, raw)
		if err := change(t); err != nil {
			return err
		}
		return t.Finish()
	})
}

// current returns a handle whose reads go by the leader.
func (l *Ledger) current() *Ledger {
	current := *l
	current.Store.Local = false
	return &current
}
