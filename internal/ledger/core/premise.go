package core

import (
	"context"

	"braid/internal/ledger/kv"
)

// A Premise is something that a submission has read. If it no longer holds, the submission gives ErrChanged and writes nothing.
type Premise struct {
	Key      string
	Revision int64 // 0 if the key is absent
	// isPrefix says that no key begins with this one.
	IsPrefix bool
	// sets, unless it is nil, is written to the key with the job.
	Sets any
}

// Peek reads a record, or gives nil. Unlike Get, it takes the nearest voter's "no" if the handle is local.
func (s Collection[T]) Peek(ctx context.Context, key string) (v *T, p Premise, err error) {
	p.Key = s.Prefix + key
	v, err = view(ctx, s.ledger, func(t *Txn) (*T, error) {
		kvs, err := t.Peek(p.Key)
		if err != nil {
			return nil, err
		}
		if p.Revision = kvs[0].GetModRevision(); kvs[0] == nil {
			return nil, nil
		}
		v := new(T)
		return v, kv.Decode(kvs[0].Value, v)
	})
	return v, p, err
}

// Adding is the premise that there is no such record, and has the job's write add it.
func (s Collection[T]) Adding(key string, v T) Premise { return Premise{Key: s.Prefix + key, Sets: v} }
