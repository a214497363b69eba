package core

import (
	"context"
	"fmt"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

// StatusChangeCollection is the kind of the collection on which package membership records who is leaving, by name.
const StatusChangeCollection = "decree"

const StatusChangePrefix = collectionPrefix + StatusChangeCollection + "/"

// A StatusChange is the record of a node's or a site's standing. Package membership writes it.
type StatusChange struct {
	mesh.StatusChange
	// Began is when it got this standing.
	Began time.Time `cbor:"Began,omitzero"`
	// Heir is the site that takes a draining site's input, if any may.
	Heir piece.Site `cbor:"Heir"`
	// Warrant shows the heir that an administrator named it.
	Warrant pki.Warrant `cbor:"Warrant,omitempty"`
	// Forgets says that the site has been removed, and that the tables are to forget it.
	Forgets bool `cbor:"Forgets,omitempty"`
	// Forced says that it was removed whether or not it had been drained.
	Forced bool `cbor:"Forced,omitempty"`

	_ struct{} `retired:"LastJob"`
}

// LastGain reads and guards.
func (t *Txn) LastGain(name string) (int64, error) {
	kvs, err := t.Peek(GainedPrefix + name)
	if err != nil {
		return 0, err
	}
	t.Guard(GainedPrefix+name, kvs[0].GetModRevision())
	return kvs[0].GetModRevision(), nil
}

// UpdateIfNoGain is Update for the record that removes a node. It gives ErrChanged if its LastGain is not the one from before its files were checked.
func (s Collection[T]) UpdateIfNoGain(ctx context.Context, node piece.Node, checkedGain int64, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *Txn) error {
		if gain, err := t.LastGain(string(node)); err != nil {
			return err
		} else if gain != checkedGain {
			return fmt.Errorf("what node %s holds has %w", node, ErrChanged)
		}
		return s.UpdateIn(t, string(node), change)
	})
}
