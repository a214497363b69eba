package voter

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
)

// changeDatabase changes a stopped member's database behind etcd's back.
func (c *cluster) changeDatabase(node piece.Node, change func(backend.BatchTx)) {
	database := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(c.data(node), etcdDir, "member", "snap", "db"))
	tx := database.BatchTx()
	tx.Lock()
	change(tx)
	tx.Unlock()
	c.check(database.Close())
}

// awaitNote waits until a member has noted all that it has applied so far.
func (c *cluster) awaitNote(node piece.Node) {
	applied := must(c.voters[node].runningChild().call(c.ctx, "Report", struct{}{})).MemberList.Index
	c.until("the member notes what it has applied", func() bool { return must(readApplied(filepath.Join(c.data(node), appliedFile))) >= applied })
}

// A follower applies an entry that others have committed while it is still saving it, and may be killed in between.
func TestAMemberWhoseDatabaseIsAheadOfItsLogKeepsItsVote(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	leader, others := c.roles()
	slow := others[0]
	c.awaitDatabase(slow)
	c.awaitNote(slow)
	paths := []string{filepath.Join(c.data(slow), appliedFile), must(filepath.Glob(filepath.Join(c.data(slow), etcdDir, "member", "wal", "*.wal")))[0]}
	note, log := must(os.ReadFile(paths[0])), must(os.ReadFile(paths[1]))
	c.write(leader, "acknowledged")
	c.awaitDatabase(others[1])
	c.awaitDatabase(slow)
	c.kill(leader, slow, others[1])
	c.check(errors.Join(os.WriteFile(paths[0], note, 0o600), os.WriteFile(paths[1], log, 0o600)))

	c.start(others...)
	c.until("the member is refused, or serves", func() bool { return c.status(slow).Phase == Unfit || c.status(slow).Phase == Serving })
	if c.status(slow).Phase == Unfit {
		t.Fatal("a sound member is refused, and two voters of three have no quorum")
	}
	c.read(slow, "acknowledged")
}

// Etcd does not sync the rename that puts a snapshot in place, and repeats it when it starts.
func TestADatabaseMayBeOlderThanASnapshotInTheLog(t *testing.T) {
	dir := t.TempDir()
	note := filepath.Join(dir, appliedFile)
	log := must(wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil))
	snapshot := &walpb.Snapshot{Index: new(uint64(5000)), Term: new(uint64(2)), ConfState: &raftpb.ConfState{Voters: []uint64{1}}}
	err := errors.Join(log.SaveSnapshot(snapshot), log.Save(&raftpb.HardState{Term: snapshot.Term, Commit: snapshot.Index}, nil), log.Close(),
		os.Mkdir(datadir.ToSnapDir(dir), 0o700), writeApplied(note, 5000))
	if err = errors.Join(err, checkApplied(dir, must(readApplied(note)))); err != nil {
		t.Fatal(err)
	}
}

func TestAMemberWhoseLogHasLostItsEndDoesNotVote(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	leader, others := c.roles()
	short, lagging := others[0], others[1]
	c.awaitDatabase(short)
	c.kill(lagging)
	path := must(filepath.Glob(filepath.Join(c.data(short), etcdDir, "member", "wal", "*.wal")))[0]
	before := must(os.ReadFile(path))
	c.write(leader, "acknowledged")
	c.awaitDatabase(short)
	c.awaitNote(short)
	c.kill(leader, short)
	c.check(os.WriteFile(path, before, 0o600))

	c.start(short, lagging)
	c.until("the member is refused, or serves", func() bool { return c.status(short).Phase == Unfit || c.status(short).Phase == Serving })
	if c.status(short).Phase == Serving {
		t.Fatal("it has elected a leader, though no log that is left has an acknowledged write")
	}
	c.start(leader)
	c.read(lagging, "acknowledged")
	c.settle(leader, 3)
}

// Etcd would apply the later entries a second time.
func TestADatabaseThatMisstatesItsPlaceInTheLogCostsTheSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	for range 3 {
		c.write("a/0", "note")
	}
	c.awaitDatabase("a/0")
	c.awaitNote("a/0")
	_, held := c.voters["a/0"].known()
	c.kill("a/0")
	c.changeDatabase("a/0", func(tx backend.BatchTx) {
		index, term := schema.UnsafeReadConsistentIndex(tx)
		schema.UnsafeUpdateConsistentIndexForce(tx, index-4, term)
	})
	c.start("a/0")
	c.until("the node serves", func() bool { return c.status("a/0").Phase == Serving })
	if c.status("a/0").Seat == held.seat {
		t.Fatal("it serves from the rotten database")
	}
}

func TestAMemberThatDiffersFromTheOthersCostsTheSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "note")
	c.awaitDatabase("a/0")
	c.awaitDatabase("b/0")
	c.awaitDatabase("c/0")
	_, held := c.voters["a/0"].known()
	_, sound := c.voters["b/0"].known()
	c.kill("a/0", "b/0", "c/0") // each scrubs as it starts
	// The record passes its checksum, and no earlier scrub has seen it.
	c.changeDatabase("a/0", func(tx backend.BatchTx) {
		places, entries := tx.UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
		// A write whose answer is late is made again, and digests leave out an entry that has been replaced.
		var pair mvccpb.KeyValue
		current := len(entries)
		for !bytes.HasSuffix(pair.Key, []byte("/note")) {
			current--
			c.check(proto.Unmarshal(entries[current], &pair))
		}
		pair.Value = []byte(kv.Stored(string(pair.Key), []byte("something else")))
		tx.UnsafePut(schema.Key, bytes.Clone(places[current]), must(proto.Marshal(&pair)))
	})
	if err := os.Remove(filepath.Join(c.data("a/0"), digestFile)); !errors.Is(err, os.ErrNotExist) {
		c.check(err)
	}
	c.start("a/0", "b/0", "c/0")
	c.until("the node serves in a new seat", func() bool {
		a := c.status("a/0")
		return a.Phase == Serving && a.Seat != held.seat
	})
	if c.read("a/0", "note"); c.status("b/0").Seat != sound.seat {
		t.Fatal("a sound member has lost its seat")
	}
}
