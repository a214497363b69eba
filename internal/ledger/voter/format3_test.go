package voter

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/codec"
	"braid/internal/ledger/kv"
)

// The samples in cmd/braid are too young to have a snapshot, or an entry that is not committed.
func TestALogOfFormat3KeepsItsPlaceAndGainsChecksumsOnce(t *testing.T) {
	naming := func(value []byte) []byte {
		key := []byte("name/x")
		inner := &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}},
		}
		outer := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}}
		return must(proto.Marshal(&pb.InternalRaftRequest{Txn: outer}))
	}
	entries := func(data []byte) (all []*raftpb.Entry) {
		for index := range uint64(5) {
			all = append(all, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1), Data: data})
		}
		return all
	}
	dir, state := filepath.Join(t.TempDir(), "wal"), &raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(7)), Commit: new(uint64(4))}
	snapshot := &walpb.Snapshot{Index: new(uint64(3)), Term: new(uint64(2)), ConfState: &raftpb.ConfState{Voters: []uint64{7}}}
	log, old := must(wal.Create(zap.NewNop(), dir, []byte("member"))), binary.BigEndian.AppendUint32([]byte("job"), crc32.ChecksumIEEE([]byte("job")))
	must(0, errors.Join(log.Save(state, entries(naming(old))), log.SaveSnapshot(snapshot), log.Close()))

	want := entries(naming([]byte(kv.Stored("name/x", []byte("job")))))[3:]
	for range 2 {
		must(0, upgradeLog(dir))
		snapshots := must(wal.ValidSnapshotEntries(zap.NewNop(), dir))
		log = must(wal.Open(zap.NewNop(), dir, snapshot))
		metadata, gotState, got, err := log.ReadAll()
		must(0, errors.Join(err, log.Close()))
		if string(metadata) != "member" || !proto.Equal(gotState, state) || !proto.Equal(snapshots[len(snapshots)-1], snapshot) ||
			!slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
			t.Fatalf("the log has %q, %v, %v and %v", metadata, gotState, snapshots, got)
		}
	}
}

func TestABackupOfANewerFormatIsRefusedByName(t *testing.T) {
	_, err := unpack(strings.NewReader("braid ledger backup 17\nanything"), filepath.Join(t.TempDir(), "backup"))
	if !errors.Is(err, codec.ErrNewer) || !strings.Contains(err.Error(), "format 17") {
		t.Errorf("got %v", err)
	}
}

// An upgrade replaces the program's file while the node runs. Here a copy of this test does without its own.
func TestAMemberStartsFromTheRunningProgram(t *testing.T) {
	const copyEnv = "BRAID_TEST_COPY"
	if path := os.Getenv(copyEnv); path != "" {
		must(0, os.Remove(path))
		must(startProcess(childOrders{}, t.TempDir(), slog.New(slog.DiscardHandler))).stop()
		return
	}
	if runtime.GOOS != "linux" {
		t.Skip("it takes /proc")
	}
	path := filepath.Join(t.TempDir(), "braid")
	must(0, exec.Command("cp", must(os.Executable()), path).Run())
	test := exec.Command(path, "-test.run="+t.Name())
	test.Env = append(os.Environ(), copyEnv+"="+path)
	if printed, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, printed)
	}
}
