package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"pgregory.net/rapid"

	"braid/internal/ledger/kv"
)

// A database is one member without a network.
type database struct {
	*etcdserver.EtcdServer
	digestPath string
}

func openDatabase(t *testing.T) database {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.ListenPeerUrls, cfg.ListenClientUrls = t.TempDir(), []url.URL{}, []url.URL{}
	cfg.TickMs, cfg.ElectionMs, cfg.UnsafeNoFsync = 10, 100, true
	cfg.CompactionBatchLimit = 3 // so that scrubs meet compactions that are half done
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd := must(embed.StartEtcd(cfg))
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return database{etcd.Server, filepath.Join(t.TempDir(), digestFile)}
}

func (d database) put(key string) (revision int64) {
	return must(d.Put(context.Background(), &pb.PutRequest{Key: []byte(key), Value: []byte(kv.Stored(key, []byte("value")))})).Header.Revision
}

func (d database) scrub() error {
	_, err := scrub(d.EtcdServer, d.digestPath)
	return err
}

// lose takes an entry away, as the loss of its page would.
func (d database) lose(revision int64) {
	tx := d.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeDelete(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()))
}

func TestAScrubFindsAnEntryThatHasVanished(t *testing.T) {
	t.Parallel()
	for _, compact := range []bool{false, true} {
		d := openDatabase(t)
		lost, later := d.put("lost"), d.put("later")
		if compact { // gaps are then normal, and only the last scrub's digest tells
			must(0, d.scrub())
			must(d.Compact(t.Context(), &pb.CompactionRequest{Revision: later, Physical: true}))
		}
		d.put("last")
		if d.lose(lost); d.scrub() == nil {
			t.Errorf("with compaction %v, the scrub passed", compact)
		}
	}
}

// A false alarm would end every member at once.
func TestAScrubPassesEverySoundDatabase(t *testing.T) {
	t.Parallel()
	d, ctx := openDatabase(t), t.Context()
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			key := fmt.Sprint(rapid.IntRange(0, 9).Draw(t, "key"))
			deleteFrom := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte("8")}}}
			switch rapid.IntRange(0, 6).Draw(t, "act") {
			case 0:
				must(d.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deleteFrom, deleteFrom}}))
			case 1:
				_, _ = d.Compact(ctx, &pb.CompactionRequest{Revision: max(1, d.KV().Rev()-rapid.Int64Range(0, 3).Draw(t, "kept"))}) // it may have been already
			case 2:
				if err := d.scrub(); err != nil {
					t.Fatal(err)
				}
			case 3: // which leaves etcd a copy of its write buffer
				must(d.Range(ctx, &pb.RangeRequest{Key: []byte(key)}))
			default:
				d.put(key)
			}
		}
	})
}

// A false alarm would refuse the last resort.
func TestARestorePassesEverySoundDatabase(t *testing.T) {
	t.Parallel()
	d, ctx, path := openDatabase(t), t.Context(), filepath.Join(t.TempDir(), "db")
	rapid.Check(t, func(t *rapid.T) {
		for range 5 {
			key := fmt.Sprint(rapid.IntRange(0, 9).Draw(t, "key"))
			switch rapid.IntRange(0, 4).Draw(t, "act") {
			case 0:
				must(d.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte("8")}))
			case 1:
				_, _ = d.Compact(ctx, &pb.CompactionRequest{Revision: max(1, d.KV().Rev()-rapid.Int64Range(0, 3).Draw(t, "kept"))}) // it may have been already
			case 2:
				must(0, d.scrub())
			default:
				d.put(key)
			}
		}
		var database bytes.Buffer
		snapshot := d.Backend().Snapshot()
		must(snapshot.WriteTo(&database))
		must(0, errors.Join(snapshot.Close(), os.WriteFile(path, database.Bytes(), 0o600)))
		if err := scrubFile(path, must(readDigest(d.digestPath))); err != nil {
			t.Fatal(err)
		}
	})
}
