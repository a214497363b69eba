package voter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest/observer"

	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
)

// startOfThree starts one of three members. They keep so little of their log that one which was down needs a snapshot.
func startOfThree(dir, host string, n int, log *zap.Logger) *embed.Etcd {
	address := func(n int) url.URL { return url.URL{Scheme: "http", Host: fmt.Sprint(host, ":", 2380+n)} }
	var peers []string
	for i := range 3 {
		peers = append(peers, fmt.Sprintf("%d=%s", i, new(address(i))))
	}
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir, cfg.InitialCluster = fmt.Sprint(n), filepath.Join(dir, fmt.Sprint(n)), strings.Join(peers, ",")
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls, cfg.ListenClientUrls = []url.URL{address(n)}, []url.URL{address(n)}, []url.URL{}
	cfg.TickMs, cfg.ElectionMs, cfg.UnsafeNoFsync = 30, 300, true
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries, cfg.CompactionBatchLimit = 20, 10, 3
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(log)
	return must(embed.StartEtcd(cfg))
}

// churn makes random changes until the context ends. Some fail, for want of a leader or as a compaction is repeated.
func (d database) churn(ctx context.Context) {
	for ctx.Err() == nil {
		key := fmt.Sprint(rand.N(100))
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(kv.Stored(key, make([]byte, 1+rand.N(3000))))}}}
		deleteAfter := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key + "!"), RangeEnd: []byte(key + "6")}}}
		once, cancel := context.WithTimeout(ctx, time.Second)
		switch n := rand.N(100); {
		case n == 0:
			_ = d.Defragment()
		case n < 5:
			_, _ = d.Compact(once, &pb.CompactionRequest{Revision: max(1, d.KV().Rev()-rand.Int64N(3)*rand.Int64N(30))})
		case n < 15:
			_, _ = d.Range(once, &pb.RangeRequest{Key: []byte(key), Serializable: true})
		case n < 30:
			_, _ = d.Txn(once, &pb.TxnRequest{Success: []*pb.RequestOp{deleteAfter, deleteAfter}})
		case n < 45:
			_, _ = d.Txn(once, &pb.TxnRequest{Success: []*pb.RequestOp{deleteAfter, put}})
		default:
			_, _ = d.Txn(once, &pb.TxnRequest{Success: []*pb.RequestOp{put}})
		}
		cancel()
	}
}

// keepBusy changes and scrubs a member at once, until it is stopped. All members must find the same sum at a revision.
func keepBusy(t *testing.T, etcd *embed.Etcd, sums *sync.Map) (stop func()) {
	d := database{etcd.Server, filepath.Join(etcd.Config().Dir, digestFile)}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { d.churn(ctx) })
	tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			found, err := scrub(d.EtcdServer, d.digestPath)
			for revision, sum := range found {
				if first, _ := sums.LoadOrStore(revision, sum); first != sum {
					err = fmt.Errorf("at revision %d it has the sum %d, and another scrub found %d", revision, sum, first)
				}
			}
			if err != nil {
				t.Errorf("member %s: %v", etcd.Config().Name, err)
				return
			}
		}
	})
	return func() {
		cancel()
		tasks.Wait()
		etcd.Close()
	}
}

func TestAScrubPassesMembersThatRestartAndAreGivenSnapshotsUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	dir, host := t.TempDir(), fmt.Sprintf("127.254.%d.%d", rand.N(256), 1+rand.N(254))
	core, logs := observer.New(zap.InfoLevel)
	var members [3]*embed.Etcd
	var stop [3]func()
	var sums sync.Map
	start := func(n int) {
		members[n] = startOfThree(dir, host, n, zap.New(core))
		stop[n] = keepBusy(t, members[n], &sums)
	}
	// advance waits until a member is further ahead than the others' logs reach.
	advance := func(n int, from int64) {
		for members[n].Server.KV().Rev() < from+60 && !t.Failed() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for n := range members {
		start(n)
		defer func() { stop[n]() }()
	}
	for round := range 4 {
		down, up := round%3, (round+1)%3
		stop[down]()
		advance(up, members[up].Server.KV().Rev())
		start(down)
		advance(down, members[up].Server.KV().Rev())
	}
	if logs.FilterMessage("applied snapshot").Len() == 0 {
		t.Error("no member was given a snapshot")
	}
}
