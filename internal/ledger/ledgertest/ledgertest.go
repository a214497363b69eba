// Package ledgertest runs a ledger of one voter inside a test's process.
package ledgertest

import (
	"context"
	"net/url"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"braid/internal/ledger"
)

// New starts an empty ledger for a cluster of so many sites. It ends with the test.
func New(t testing.TB, sites int) *ledger.Ledger {
	return ledger.New(One{Client(t)}, func() int { return sites })
}

// Client starts an etcd member that opens no socket.
func Client(t testing.TB) *clientv3.Client {
	t.Helper()
	cfg := embed.NewConfig()
	cfg.Dir = t.TempDir()
	cfg.ListenPeerUrls, cfg.ListenClientUrls = []url.URL{}, []url.URL{}
	cfg.TickMs, cfg.ElectionMs = 10, 100
	cfg.UnsafeNoFsync = true
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatalf("start etcd: %v", err)
	}
	<-etcd.Server.ReadyNotify()
	client := v3client.New(etcd.Server)
	t.Cleanup(func() {
		_ = client.Close() // it reports only its own cancellation
		etcd.Close()
	})
	return client
}

// One is a choice of one voter.
type One struct{ Client *clientv3.Client }

// Pick returns the one client.
func (o One) Pick(context.Context) (*clientv3.Client, error) { return o.Client, nil }

// Urge does nothing, since there is no other voter.
func (One) Urge() {}
