package ledger

// This file lets a submission go by what the nearest voter says, without asking the leader whether that is current.
// Each such read is a guard of the one write that records the job. So a check that passes costs no round trip.

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/kv"
)

// A Premise is something that a submission has read. If it no longer holds, the submission gives ErrChanged and writes nothing.
type Premise struct {
	key      string
	revision int64 // 0 if the key is absent
	// isPrefix says that no key begins with this one.
	isPrefix bool
	// sets, unless it is nil, is written to the key with the job.
	sets any
}

// Peek reads a record, or gives nil. Unlike Get, it takes the nearest voter's "no" if the handle is local.
func (s Collection[T]) Peek(ctx context.Context, key string) (v *T, p Premise, err error) {
	p.key = s.prefix + key
	v, err = view(ctx, s.ledger, func(t *txn) (*T, error) {
		kvs, err := t.Peek(p.key)
		if err != nil {
			return nil, err
		}
		if p.revision = kvs[0].GetModRevision(); kvs[0] == nil {
			return nil, nil
		}
		v := new(T)
		return v, kv.Decode(kvs[0].Value, v)
	})
	return v, p, err
}

// Adding is the premise that there is no such record, and has the job's write add it.
func (s Collection[T]) Adding(key string, v T) Premise { return Premise{key: s.prefix + key, sets: v} }

// NeverUsed gives the premises that the ledger has no trace of a loaded table or of a job with a name. It gives none if there is a trace.
func (ds Definitions) NeverUsed(ctx context.Context, name string) ([]Premise, error) {
	premises := []Premise{{key: versionPrefix + tableID(name)}, {key: namedPrefixOf(name), isPrefix: true}}
	return view(ctx, ds.l, func(t *txn) ([]Premise, error) {
		if hold, err := premisesHold(t, premises); !hold {
			return nil, err
		}
		return premises, nil
	})
}

func premisesHold(t *txn, premises []Premise) (bool, error) {
	for _, p := range premises {
		opts := []clientv3.OpOption{clientv3.WithKeysOnly(), clientv3.WithLimit(1)}
		if p.isPrefix {
			opts = append(opts, clientv3.WithPrefix())
		}
		found, err := t.Fetch(t.Reading(p.key, opts...))
		if err != nil {
			return false, err
		}
		if stored := append(found[0].Kvs, nil)[0]; stored.GetModRevision() != p.revision {
			return false, nil
		}
	}
	return true, nil
}

// checkPremises says why the guards of guardPremises do not hold, if so.
func checkPremises(t *txn, premises []Premise) error {
	hold, err := premisesHold(t, premises)
	if !hold && err == nil {
		err = fmt.Errorf("the name, or the user's rights, have %w", ErrChanged)
	}
	return err
}

func guardPremises(t *txn, premises []Premise) {
	for _, p := range premises {
		guard := kv.Unchanged(p.key, p.revision)
		if p.isPrefix {
			guard = guard.WithPrefix()
		}
		if t.Guards = append(t.Guards, guard); p.sets != nil {
			t.Put(p.key, p.sets)
		}
	}
}
