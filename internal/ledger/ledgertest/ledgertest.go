// Package ledgertest runs a ledger of one voter inside a test's process.
package ledgertest

import (
	"context"
	"net/url"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"braid/internal/ledger"
	"braid/internal/pki"
)

// Open gives a node its handle on the member, in a cluster of so many sites.
func Open(member *clientv3.Client, self *pki.Identity, files ledger.Files, sites int) *ledger.Ledger {
	return ledger.New(one{member}, self, files, func() int { return sites })
}

// Client starts an etcd member that opens no socket. It ends with the test.
func Client(t testing.TB) *clientv3.Client {
	t.Helper()
	cfg := embed.NewConfig()
	cfg.Dir = t.TempDir()
	cfg.ListenPeerUrls, cfg.ListenClientUrls = []url.URL{}, []url.URL{}
	cfg.TickMs, cfg.ElectionMs = 10, 100
	cfg.MaxTxnOps = 1 << 16 // as in package voter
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

// one is a choice of one voter.
type one struct{ client *clientv3.Client }

func (o one) Pick(context.Context) (*clientv3.Client, error) { return o.client, nil }
func (one) Restored() time.Time                              { return time.Time{} }
func (one) Urge()                                            {}
func (one) Lopsided() bool                                   { return false }
func (one) AwaitSecondSite(context.Context, int64) error     { return nil }
