package voter

// This file checks, before etcd starts, that neither a member's log nor its database has gone back.
//
// Etcd takes a log that ends early for one that a crash has torn, and votes as if it had never had the rest. It also
// believes the database's note of the last entry that was applied, which has no checksum, and so may apply entries twice or
// not at all. So a member keeps in a file an index that both have on disk, and both must have reached it at the next start.
//
// The two cannot be compared with each other. A follower applies an entry that others have committed while it is still
// saving it, so after a crash a sound database may be ahead of its log.

import (
	"encoding/binary"
	"errors"
	"expvar"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"braid/internal/base/look"
	"braid/internal/ledger/kv"
)

func keepNotingApplied(s *etcdserver.EtcdServer, path string, noted uint64) {
	for ; ; time.Sleep(hurry) {
		if s.AppliedIndex() <= noted {
			continue
		}
		reached := min(s.AppliedIndex(), savedInLog())
		if reached <= noted {
			continue
		}
		noted = reached
		database := s.Backend()
		database.ForceCommit() // as etcd does at about this pace
		index, _ := schema.ReadConsistentIndex(database.ReadTx())
		_ = writeApplied(path, min(index, reached)) // a file that is old or torn only makes the check weaker
	}
}

// savedInLog is an index that the log has on disk. Raft counts entries as applied only once etcd has synced
// them, and etcd shows Raft's status only in this variable.
func savedInLog() uint64 {
	return expvar.Get("raft.status").(expvar.Func)().(raft.Status).Applied
}

func writeApplied(path string, index uint64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(kv.Stored(appliedFile, fmt.Appendf(nil, "%020d ", index)))
	return errors.Join(err, file.Close())
}

// readApplied gives 0 for a file that is absent or damaged.
func readApplied(path string) (index uint64, err error) {
	text, err := look.Read(path)
	if _, damage := fmt.Sscanf(string(text), "%d ", &index); damage != nil || !kv.Intact([]byte(appliedFile), text) {
		index = 0
	}
	return index, err
}

const replacedRemedy = "other voters will replace this member; if there are none, see `braid restore --help`"

func checkApplied(dataDir string, noted uint64) error {
	if found, err := hasLog(datadir.ToWALDir(dataDir)); !found || noted == 0 { // tenure.check refuses a member whose whole log is missing
		return err
	}
	// Etcd reads the log next, and knows better which damage it can mend.
	extent, err := extentOfLog(datadir.ToWALDir(dataDir))
	if errors.As(err, new(syscall.Errno)) { // which is no damage, and etcd may not meet it
		return fmt.Errorf("read the ledger's log: %w", err)
	}
	if end := extent.last.GetIndex(); err == nil && end < noted {
		return fmt.Errorf("the ledger's log ends at entry %d on this disk, and had reached %d: %s", end, noted, replacedRemedy)
	}
	applied, err := appliedIn(datadir.ToBackendFileName(dataDir))
	if err != nil {
		return err
	}
	// A power cut can undo the rename of a snapshot. Etcd then repeats it, and never starts from a database that is older.
	if applied < noted && applied >= extent.start.GetIndex() {
		return fmt.Errorf("the ledger's database is at entry %d on this disk, and had reached %d: %s", applied, noted, replacedRemedy)
	}
	return nil
}

// appliedIn gives the last entry that a database has, or 0 if there is none yet. It opens nothing for writing.
func appliedIn(database string) (index uint64, _ error) {
	if info, err := os.Stat(database); err != nil || info.Size() == 0 {
		return 0, look.UnlessAbsent(err)
	}
	err := viewDatabase(database, func(tx *bbolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(schema.MetaConsistentIndexKeyName) != nil {
			index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		}
		return nil
	})
	return index, err
}

// A logExtent has a log's latest snapshot, its last entry, which may be that snapshot's, and its last state.
type logExtent struct {
	start *walpb.Snapshot
	last  *raftpb.Entry
	state *raftpb.HardState
}

func extentOfLog(dir string) (logExtent, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return logExtent{}, err
	}
	latest := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, latest)
	if err != nil {
		return logExtent{}, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	// ReadAll skips the entries up to the snapshot, so it does not see that those have replaced an earlier leader's longer log.
	entries = slices.DeleteFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() < latest.GetTerm() })
	return logExtent{latest, lastOf(entries, &raftpb.Entry{Index: latest.Index, Term: latest.Term}), state}, err
}

func lastOf(entries []*raftpb.Entry, otherwise *raftpb.Entry) *raftpb.Entry {
	if len(entries) == 0 {
		return otherwise
	}
	return entries[len(entries)-1]
}
