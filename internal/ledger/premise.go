package ledger

// This file lets a submission go by what the nearest voter says, without asking the leader whether that is current.
// Each such read is a guard of the one write that records the job. So a check that passes costs no round trip.

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// NeverUsed gives the premises that the ledger has no trace of a loaded table or of a job with a name. It gives none if there is a trace.
func (ds Definitions) NeverUsed(ctx context.Context, name string) ([]core.Premise, error) {
	premises := []core.Premise{{Key: tabledb.VersionPrefix + tabledb.TableID(name)}, {Key: namedPrefixOf(name), IsPrefix: true}}
	return view(ctx, ds.l, func(t *txn) ([]core.Premise, error) {
		if hold, err := premisesHold(t, premises); !hold {
			return nil, err
		}
		return premises, nil
	})
}

func premisesHold(t *txn, premises []core.Premise) (bool, error) {
	for _, p := range premises {
		opts := []clientv3.OpOption{clientv3.WithKeysOnly(), clientv3.WithLimit(1)}
		if p.IsPrefix {
			opts = append(opts, clientv3.WithPrefix())
		}
		found, err := t.Fetch(t.Reading(p.Key, opts...))
		if err != nil {
			return false, err
		}
		if stored := append(found[0].Kvs, nil)[0]; stored.GetModRevision() != p.Revision {
			return false, nil
		}
	}
	return true, nil
}

// checkPremises says why the guards of guardPremises do not hold, if so.
func checkPremises(t *txn, premises []core.Premise) error {
	hold, err := premisesHold(t, premises)
	if !hold && err == nil {
		err = fmt.Errorf("the name, or the user's rights, have %w", core.ErrChanged)
	}
	return err
}

func guardPremises(t *txn, premises []core.Premise) {
	for _, p := range premises {
		guard := kv.Unchanged(p.Key, p.Revision)
		if p.IsPrefix {
			guard = guard.WithPrefix()
		}
		if t.Guards = append(t.Guards, guard); p.Sets != nil {
			t.Put(p.Key, p.Sets)
		}
	}
}
