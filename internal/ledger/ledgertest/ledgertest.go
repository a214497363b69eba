// Package ledgertest runs a ledger of one voter inside a test's process.
package ledgertest

import (
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// OpenApart is Open for a site whose log is on a member of its own.
func OpenApart(member, log *clientv3.Client, self *pki.Identity, files tabledb.Files, sites int) *ledger.Ledger {
	l := ledger.New(one{member}, self, files, func() int { return sites })
	l.Log = sitelog.New(kv.Store{Voters: one{log}, Node: self.Node}, &l.TableDB)
	return l
}

// Open gives a node its handle on the member, in a cluster of so many sites. Each site's log is on the same member, under a prefix.
func Open(member *clientv3.Client, self *pki.Identity, files tabledb.Files, sites int) *ledger.Ledger {
	log, prefix := clientv3.NewCtxClient(member.Ctx()), "~log/"+string(self.Node().Site())+"/"
	log.KV, log.Watcher, log.Maintenance = namespace.NewKV(member.KV, prefix), namespace.NewWatcher(unshared{member.Watcher}, prefix), member.Maintenance
	return OpenApart(member, log, self, files, sites)
}

// unshared gives each watch its own events. A member in this process hands all the same ones, and a namespace shortens their keys in place.
type unshared struct{ clientv3.Watcher }

func (u unshared) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	shared, own := u.Watcher.Watch(ctx, key, options...), make(chan clientv3.WatchResponse)
	go func() {
		defer close(own)
		for response := range shared {
			response.Events = slices.Clone(response.Events)
			for i, event := range response.Events {
				response.Events[i] = proto.CloneOf(event)
			}
			select {
			case own <- response:
			case <-ctx.Done():
			}
		}
	}()
	return own
}

// Client starts an etcd member that opens no socket. It ends with the test.
func Client(t testing.TB) *clientv3.Client {
	t.Helper()
	return start(t, t.TempDir())
}

// Backup saves a member's records. Each call of restore starts a new member from them, as package voter would.
func Backup(t testing.TB, member *clientv3.Client) (restore func() *clientv3.Client) {
	t.Helper()
	putBack := Snapshot(t, member)
	return func() *clientv3.Client { return putBack(ledger.RevisionJump) }
}

// Snapshot is Backup with a choice of how far the new member's revision is raised.
func Snapshot(t testing.TB, member *clientv3.Client) (putBack func(raise uint64) *clientv3.Client) {
	t.Helper()
	stream, err := member.Snapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	saved := filepath.Join(t.TempDir(), "backup")
	data, err := io.ReadAll(stream)
	if err := errors.Join(err, os.WriteFile(saved, data, 0o600)); err != nil {
		t.Fatal(err)
	}
	return func(raise uint64) *clientv3.Client {
		dir, cfg := filepath.Join(t.TempDir(), "restored"), embed.NewConfig()
		if err := snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
			SnapshotPath: saved, OutputDataDir: dir, Name: cfg.Name, PeerURLs: []string{embed.DefaultInitialAdvertisePeerURLs},
			InitialCluster: cfg.InitialCluster, RevisionBump: raise, MarkCompacted: raise > 0,
		}); err != nil {
			t.Fatal(err)
		}
		return start(t, dir)
	}
}

func start(t testing.TB, dir string) *clientv3.Client {
	t.Helper()
	cfg := embed.NewConfig()
	cfg.Dir = dir
	cfg.ListenPeerUrls, cfg.ListenClientUrls = []url.URL{}, []url.URL{}
	cfg.TickMs, cfg.ElectionMs = 10, 100
	cfg.MaxTxnOps = kv.MostOps
	cfg.UnsafeNoFsync = true
	// Without the hook, a fatal error in etcd would end the test's process without a word.
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic)))
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatalf("start etcd: %v", err)
	}
	<-etcd.Server.ReadyNotify()
	client := v3client.New(etcd.Server)
	direct := &closingKV{KVClient: adapter.KvServerToKvClient(v3rpc.NewQuotaKVServer(etcd.Server))}
	client.KV = clientv3.NewKVFromKVClient(direct, client)
	t.Cleanup(func() {
		_ = client.Close() // it reports only its own cancellation
		direct.close()
		etcd.Close()
	})
	return client
}

// one is a choice of one voter.
type one struct{ client *clientv3.Client }

func (o one) Pick(context.Context) (*clientv3.Client, error) { return o.client, nil }
func (one) GraceLeft() time.Duration                         { return 0 }
func (one) FromOwnCopy() bool                                { return false }
func (one) Era() uint64                                      { return 0 }
func (one) OriginID() piece.ID                               { return piece.ID{} }
func (one) Urge()                                            {}
func (one) Lopsided() bool                                   { return false }
func (one) AwaitSecondSite(context.Context, int64) error     { return nil }
