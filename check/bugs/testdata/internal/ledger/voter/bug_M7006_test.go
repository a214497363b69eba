package voter

// Shows as: the log waits for a lead that died before its first invitation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
)

// A watchedKV calls written after each transaction that has stored something, before it answers.
type watchedKV struct {
	clientv3.KV
	written func()
}

type watchedTxn struct {
	clientv3.Txn
	written func()
	writes  bool
}

func (w watchedKV) Txn(ctx context.Context) clientv3.Txn {
	return &watchedTxn{Txn: w.KV.Txn(ctx), written: w.written}
}

func (w *watchedTxn) If(guards ...clientv3.Cmp) clientv3.Txn {
	w.Txn = w.Txn.If(guards...)
	return w
}

func (w *watchedTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	w.Txn, w.writes = w.Txn.Then(ops...), slices.ContainsFunc(ops, clientv3.Op.IsPut)
	return w
}

func (w *watchedTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	w.Txn = w.Txn.Else(ops...)
	return w
}

func (w *watchedTxn) Commit() (*clientv3.TxnResponse, error) {
	response, err := w.Txn.Commit()
	if err == nil && response.Succeeded && w.writes {
		w.written()
	}
	return response, err
}

// A new site's lead records its two founders in the ledger, and dies before it hears the answer.
// No write can have been confirmed, so the other node should go on alone.
func TestBugM7006(t *testing.T) {
	s := newSite(t, 2)
	ledger, died := s.ledger, make(chan piece.Node, 1)
	var first sync.Mutex
	for _, node := range s.nodes {
		s.ledger = clientv3.NewCtxClient(ledger.Ctx())
		s.ledger.Watcher, s.ledger.Maintenance = ledger.Watcher, ledger.Maintenance
		s.ledger.KV = watchedKV{ledger.KV, func() {
			if first.TryLock() {
				s.Stop(node)
				died <- node
				<-s.ctx.Done()
			}
		}}
		s.start(node)
	}
	delete(s.logs, <-died)
	l := s.anyLog()
	record, err := l.records().Get(s.ctx, "a")
	if s.check(err); len(record.MemberList.voters()) != 2 {
		t.Fatalf("the lead has recorded %v, and not two founders", record.MemberList.Members)
	}
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	if s.put(ctx, l.Store()) != nil {
		if err := l.replaceVoters(s.ctx); errors.Is(err, errAwaitingVoters) {
			t.Fatalf("the log waits for a lead that died before its first invitation: %v", err)
		}
	}
	s.wantWhole()
}
