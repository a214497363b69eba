package voter

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/look"
	"braid/internal/ledger"
	"braid/internal/ledger/kv"
)

const (
	scrubEvery = time.Minute
	// scrubShare spaces out the scrubs of a large ledger, to take one part in so many of a core.
	scrubShare = 1000
)

// scrub checks every record of this member. A member that fails it ends, fails it
// again at each start, and so is replaced.
//
// It reads the database itself, where each entry is one revision of one key, or a deletion. Etcd
// builds its index from those entries, so going by the index would miss what has dropped out of it.
// The last scrub's digest is kept in a file, to find entries that have vanished without a trace, as with a lost page.
func scrub(s *etcdserver.EtcdServer, digestPath string) (digests, error) {
	latest := s.KV().Rev()
	end := mvcc.RevToBytes(mvcc.Revision{Main: latest + 1}, mvcc.NewRevBytes())
	// A snapshot may replace the database at any moment, and close the old one. The store's own Commit excludes that,
	// and a read that began before it keeps the old one open.
	s.KV().Commit()
	database := s.Backend()
	read := database.ConcurrentReadTx()
	read.RLock()
	defer read.RUnlock()
	if s.Backend() != database { // the next scrub checks the new one
		return nil, nil
	}
	compacted, _ := mvcc.UnsafeReadScheduledCompact(read)
	if compacted > latest { // it has just been given a snapshot, which the next scrub checks
		return nil, nil
	}
	earlier, err := readDigest(digestPath)
	if err != nil {
		return nil, err
	}
	walk := newEntryWalk(compacted, earlier)
	walk.digests = wantedDigests(compacted, latest)
	// Without a limit, since etcd would fill that from its write buffer first. The entries stay in the mapped file.
	places, entries := read.UnsafeRange(schema.Key, []byte{0}, end, 0)
	for i, place := range places {
		if err := walk.check(place, entries[i]); err != nil {
			return nil, fmt.Errorf("the ledger's database is corrupt on this disk, at entry %x: %w", place, err)
		}
	}
	now, err := walk.end()
	if err != nil {
		return nil, fmt.Errorf("the ledger's database is corrupt on this disk: %w", err)
	}
	if now != walk.earlier {
		_ = replace(digestPath, now.encode()) // if the disk is full, the earlier one still holds
	}
	maps.DeleteFunc(walk.digests, func(revision int64, _ uint64) bool { return revision > now.revision }) // if a snapshot is being put in place
	return walk.digests, nil
}

// scrubFile checks every record that a restore would take from a database. It passes one that has gone back
// since its digest was made, since a restore is the remedy for that.
func scrubFile(path string, earlier digest) error {
	return viewDatabase(path, func(tx *bbolt.Tx) error {
		if err := checkPages(tx); err != nil {
			return err
		}
		meta, entries := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Key.Name())
		if meta == nil || entries == nil {
			return errors.New("it holds no ledger")
		}
		walk := newEntryWalk(0, earlier)
		if place := meta.Get(schema.ScheduledCompactKeyName); place != nil {
			walk.compacted = mvcc.BytesToRev(place).Main
		}
		walk.rotten = map[string]bool{}
		if err := entries.ForEach(walk.check); err != nil {
			return err
		}
		for key := range walk.rotten {
			return fmt.Errorf("the record %q fails its checksum", key)
		}
		return walk.compare(max(walk.last.Main, walk.compacted))
	})
}

// A digest sums up the records that existed at a revision. Compaction up to that revision does not change it.
type digest struct {
	revision int64
	sum      uint64
}

func (d digest) encode() []byte {
	return []byte(kv.Stored(digestFile, fmt.Appendf(nil, "%d %d ", d.revision, d.sum)))
}

// readDigest gives zero, which any database matches, for a file that is absent or damaged.
func readDigest(path string) (d digest, err error) {
	text, err := look.Read(path)
	if _, damage := fmt.Sscanf(string(text), "%d %d ", &d.revision, &d.sum); damage != nil || !kv.Intact([]byte(digestFile), text) {
		d = digest{}
	}
	return d, err
}

// An entryWalk checks a database's entries, oldest first.
type entryWalk struct {
	// Entries up to the revision compacted may have been cleared away. After it, none may be missing.
	compacted int64
	earlier   digest
	// digests gets the sum at each of its revisions.
	digests digests
	last    mvcc.Revision
	// live has a hash of each record that exists as of the last entry, and 0 for one that was deleted. The sum is of those.
	live map[string]uint64
	sum  uint64
	// rotten, unless it is nil, gets the records whose value fails its checksum, until a later entry replaces it. A restore
	// clears such entries away, so they must not cost the ledger its last copy.
	rotten map[string]bool
}

func newEntryWalk(compacted int64, earlier digest) *entryWalk {
	// Etcd's first write has the revision 2.
	return &entryWalk{compacted: compacted, earlier: earlier, last: mvcc.Revision{Main: 1}, live: map[string]uint64{}}
}

func (w *entryWalk) check(place, entry []byte) error {
	at := mvcc.BytesToRev(place)
	if !at.GreaterThan(w.last) {
		// Etcd may repeat its latest entries at the end, from a copy of its write buffer. If this
		// is instead an entry whose place has rotted, it is missed where it should have been.
		return nil
	}
	sameWrite, nextWrite := mvcc.Revision{Main: w.last.Main, Sub: w.last.Sub + 1}, mvcc.Revision{Main: max(w.last.Main, w.compacted) + 1}
	if at.Main > w.compacted && at != sameWrite && at != nextWrite {
		return fmt.Errorf("it cannot follow revision %d", w.last.Main)
	}
	if err := w.compare(at.Main - 1); err != nil {
		return err
	}
	if w.last = at; len(entry) == 0 && at.Main >= ledger.RevisionJump && at.Main <= w.compacted { // a restore leaves this to raise the revision
		return nil
	}
	var pair mvccpb.KeyValue
	if err := proto.Unmarshal(entry, &pair); err != nil {
		return err
	}
	key := string(pair.Key)
	old, existed := w.live[key]
	w.sum -= old
	delete(w.rotten, key)
	switch {
	case mvcc.IsTombstone(place):
		// A deletion has no checksum. If its key has rotted, the record that it deleted is back.
		if w.live[key] = 0; at.Main > w.compacted && !existed {
			return fmt.Errorf("it deletes %q, which was never written", key)
		}
	case !kv.Intact(pair.Key, pair.Value):
		if w.rotten == nil || !kv.HasKey(pair.Key, pair.Value) {
			return fmt.Errorf("the record %q fails its checksum", key)
		}
		w.live[key], w.rotten[key] = 0, true
	case pair.ModRevision != at.Main || pair.CreateRevision > at.Main:
		return fmt.Errorf("the record %q has the wrong revisions", key)
	default:
		hash := sha256.Sum256(entry)
		w.live[key] = binary.BigEndian.Uint64(hash[:])
		w.sum += w.live[key]
	}
	return nil
}

// compare checks the earlier digest, if that is of a revision from the last entry's up to one that has no later entry.
// It also notes the sums that are wanted of those revisions.
func (w *entryWalk) compare(upTo int64) error {
	if from := max(w.compacted, w.last.Main); from <= upTo {
		for r := range w.digests {
			if r >= from && r <= upTo {
				w.digests[r] = w.sum
			}
		}
	}
	if r := w.earlier.revision; r >= max(w.compacted, w.last.Main) && r <= upTo && w.sum != w.earlier.sum && len(w.rotten) == 0 {
		return fmt.Errorf("the records of revision %d are not what they were", r)
	}
	return nil
}

func (w *entryWalk) end() (digest, error) {
	now := digest{max(w.last.Main, w.compacted), w.sum}
	if now.revision < w.earlier.revision {
		return now, fmt.Errorf("it ends at revision %d, and had reached %d", now.revision, w.earlier.revision)
	}
	return now, w.compare(now.revision)
}

func (c *Control) scrub() error {
	c.scrubbing.Lock()
	defer c.scrubbing.Unlock()
	found, err := scrub(c.server, c.digestPath)
	c.digests.Store(&found)
	return err
}

// scrubAroundSnapshot keeps a backup from being made of a corrupt database, since etcd's own hash is only of the bytes that
// it sends. The first scrub spares a useless transfer, and the second finds what has rotted during a long one.
func (c *Control) scrubAroundSnapshot(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if call.FullMethod != pb.Maintenance_Snapshot_FullMethodName {
		return handle(service, stream)
	}
	err := c.scrub()
	if err == nil {
		send := func(to grpc.ServerStream) error { return handle(service, to) }
		if err := sendThroughFile(".", c.server.Backend().Size(), stream, send); err != nil {
			return err
		}
		err = c.scrub()
	}
	if err != nil {
		c.failed <- err
	}
	return err
}

func (c *Control) keepScrubbing() error {
	for rest := scrubEvery; ; {
		time.Sleep(rest)
		began := time.Now()
		if err := c.scrub(); err != nil {
			return err
		}
		rest = min(max(scrubEvery, scrubShare*time.Since(began)), time.Hour)
	}
}
