package voter

// This file upgrades a stopped member, or a backup, from disk format 3 (journal/formats.md).
//
// Every value gains the checksum of its key, both in the database and in the log, whose last entries the database may lack.
// Revisions, indexes and terms stay as they are. So each member does this alone, and all of them come out the same.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/crash"
	"braid/internal/base/look"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const upgradedSuffix = ".upgraded"

// HasRun reports whether a member may ever have started in a folder.
func HasRun(dir string) bool { return look.MayExist(filepath.Join(dir, etcdDir)) }

// UpgradeFormat3 changes each database and the log by a rename. If it is cut short, call it again before the member starts.
func UpgradeFormat3(dir string) error {
	databases, err := look.List(filepath.Dir(databaseIn(dir)), "*db") // its own, and any *.snap.db from the leader that is not yet in use
	if err != nil {
		return err
	}
	for _, path := range databases {
		if err := upgradeDatabase(path); err != nil {
			return err
		}
	}
	crash.DatabaseUpgraded.Reach()
	return catchPanic(func() error { return upgradeLog(datadir.ToWALDir(filepath.Join(dir, etcdDir))) })
}

// upgradeBackup tells format 3 by the records, since the backup's first line does not. In format 4 they have their keys'
// checksums, and any that lacks its own has rotted.
func upgradeBackup(path string) error {
	hasKeys := false
	if err := viewDatabase(path, checkPages); err != nil {
		return err
	}
	if err := recordsIn(path)(func(_, _ []byte) { hasKeys = true }); err != nil || hasKeys {
		return err
	}
	if err := upgradeDatabase(path); err != nil {
		return err
	}
	var tooOld error
	err := recordsIn(path)(func(key, value []byte) {
		if tabledb.IsBeforeFormat3(key, value) {
			tooOld = fmt.Errorf("the record %q is from before disk format 3", key)
		}
	})
	return errors.Join(err, tooOld)
}

func upgradeDatabase(path string) error {
	upgraded := path + upgradedSuffix
	defer os.Remove(upgraded)
	if err := errors.Join(viewDatabase(path, checkPages), look.UnlessAbsent(os.Remove(upgraded))); err != nil {
		return err
	}
	if err := copyDatabase(path, upgraded); err != nil {
		return err
	}
	database, err := bbolt.Open(upgraded, 0o600, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(database.Update(upgradeEntries), database.Close()); err != nil {
		return err
	}
	if err := os.Rename(upgraded, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func upgradeEntries(tx *bbolt.Tx) error {
	entries, changed := tx.Bucket(schema.Key.Name()), map[string][]byte{}
	if entries == nil { // the member had only just been made
		return nil
	}
	err := entries.ForEach(func(place, entry []byte) (err error) {
		var kv mvccpb.KeyValue
		if proto.Unmarshal(entry, &kv) != nil { // the scrub finds it
			return nil
		}
		if value := core.FromFormat3(kv.Key, kv.Value); !bytes.Equal(value, kv.Value) {
			kv.Value = value
			changed[string(place)], err = proto.Marshal(&kv)
		}
		return err
	})
	for place, entry := range changed { // a bucket may not change while it is walked
		err = errors.Join(err, entries.Put([]byte(place), entry))
	}
	return err
}

// upgradeLog writes a new log that begins at the old one's last snapshot, where etcd would begin to read.
func upgradeLog(dir string) error {
	upgraded, quiet := dir+upgradedSuffix, zap.NewNop()
	_ = os.Rename(dir+replacedSuffix, dir) // as in Restore
	if err := os.RemoveAll(upgraded); err != nil {
		return err
	}
	if found, err := hasLog(dir); !found {
		return err
	}
	snapshots, err := wal.ValidSnapshotEntries(quiet, dir)
	if err != nil {
		return err
	}
	last := snapshots[len(snapshots)-1] // every log has one
	old, err := wal.OpenForRead(quiet, dir, last)
	if err != nil {
		return err
	}
	defer old.Close()
	metadata, state, entries, err := old.ReadAll()
	for _, entry := range entries {
		err = errors.Join(err, upgradeLogEntry(entry))
	}
	if err != nil {
		return err
	}
	wal.SegmentSizeBytes = logSegmentBytes
	log, err := wal.Create(quiet, upgraded, metadata)
	if err != nil {
		return err
	}
	if err := errors.Join(log.SaveSnapshot(last), log.Save(state, entries), log.Sync(), log.Close()); err != nil {
		return err
	}
	crash.LogUpgraded.Reach()
	return takePlace(upgraded, dir)
}

func upgradeLogEntry(entry *raftpb.Entry) (err error) {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal {
		return nil
	}
	if err := proto.Unmarshal(entry.Data, &request); err != nil || request.Txn == nil && request.Put == nil {
		return err
	}
	upgradePut(request.Put)
	upgradeTxn(request.Txn)
	entry.Data, err = proto.Marshal(&request)
	return err
}

func upgradePut(put *pb.PutRequest) {
	if put != nil {
		put.Value = core.FromFormat3(put.Key, put.Value)
	}
}

// upgradeTxn also changes the values that are compared, or the entry would take another branch than it has at other members.
func upgradeTxn(txn *pb.TxnRequest) {
	for _, compare := range txn.GetCompare() {
		if with, ok := compare.TargetUnion.(*pb.Compare_Value); ok {
			with.Value = core.FromFormat3(compare.Key, with.Value)
		}
	}
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		upgradePut(op.GetRequestPut())
		upgradeTxn(op.GetRequestTxn())
	}
}
