package voter

// This file checks, before etcd starts, that a member's log and its database fit each other.
//
// Etcd takes a log that ends early for one that a crash has torn, and votes as if it had never had the rest. It also
// believes the database's note of the last entry that was applied, which has no checksum, and so may apply entries twice or
// not at all. So a member keeps that index in a file too. The database must have reached the file, and the log the database.
//
// A follower may apply an entry while it is still syncing it, so a power cut can fail this check on a sound disk. That
// entry is committed, so most voters have it and pass.

import (
	"fmt"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"braid/internal/ledger"
)

// keepNotingApplied does not sync its file, since one that is old or torn only makes the check weaker.
func keepNotingApplied(s *etcdserver.EtcdServer, path string) {
	for noted := uint64(0); ; time.Sleep(hurry) {
		if applied := s.AppliedIndex(); applied != noted {
			noted = applied
			database := s.Backend()
			database.ForceCommit() // as etcd does at about this pace
			index, _ := schema.ReadConsistentIndex(database.ReadTx())
			if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
				_, _ = file.WriteString(ledger.Stored(appliedFile, fmt.Appendf(nil, "%020d ", index)))
				file.Close()
			}
		}
	}
}

// readApplied gives 0 for a file that is absent or damaged.
func readApplied(path string) (index uint64) {
	text, _ := os.ReadFile(path)
	if _, err := fmt.Sscanf(string(text), "%d ", &index); err != nil || !ledger.Intact([]byte(appliedFile), text) {
		return 0
	}
	return index
}

func checkApplied(dataDir, appliedPath string) error {
	if !wal.Exist(datadir.ToWALDir(dataDir)) { // it has never run; tenure.check has seen to that
		return nil
	}
	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(dataDir))
	applied, _ := schema.ReadConsistentIndex(database.ReadTx())
	if err := database.Close(); err != nil {
		return err
	}
	const remedy = "other voters will replace this member; if there are none, see `braid restore --help`"
	if noted := readApplied(appliedPath); applied < noted {
		return fmt.Errorf("the ledger's database is at entry %d on this disk, and had reached %d: %s", applied, noted, remedy)
	}
	// Etcd reads the log next, and knows better which damage it can mend.
	if end, err := endOfLog(datadir.ToWALDir(dataDir)); err == nil && end < applied {
		return fmt.Errorf("the ledger's log ends at entry %d on this disk, and had reached %d: %s", end, applied, remedy)
	}
	return nil
}

func endOfLog(dir string) (uint64, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return 0, err
	}
	latest := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, latest)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	return latest.GetIndex() + uint64(len(entries)), err
}
