package voter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"braid/internal/ledger"
)

const (
	scrubEvery = time.Minute
	// scrubShare spaces out the scrubs of a large ledger, to take one part in so many of a core.
	scrubShare = 1000
	scrubBatch = 256
)

// scrub checks every record of this member. A member that fails it ends, fails it
// again at each start, and so is replaced.
//
// It reads the database itself, where each entry is one revision of one key, or a deletion. Etcd
// builds its index from those entries, so going by the index would miss what has dropped out of it.
func scrub(s *etcdserver.EtcdServer) error {
	// A read with a limit takes what is still buffered first, so it must end before that.
	end := mvcc.RevToBytes(mvcc.Revision{Main: s.KV().Rev() + 1}, mvcc.NewRevBytes())
	s.Backend().ForceCommit()
	read := s.Backend().ConcurrentReadTx()
	read.RLock()
	defer read.RUnlock()
	walk := entryWalk{keys: map[string]bool{}}
	walk.compacted, _ = mvcc.UnsafeReadScheduledCompact(read)
	for from := []byte{0}; ; {
		places, entries := read.UnsafeRange(schema.Key, from, end, scrubBatch)
		for i, place := range places {
			if err := walk.check(place, entries[i]); err != nil {
				return fmt.Errorf("the ledger's database is corrupt on this disk, at entry %x: %w", place, err)
			}
		}
		if len(places) < scrubBatch {
			return nil
		}
		from = append(slices.Clone(walk.last), 0)
	}
}

// An entryWalk checks a database's entries, oldest first.
type entryWalk struct {
	// Entries up to the revision compacted may have been cleared away.
	compacted int64
	last      []byte
	keys      map[string]bool
}

func (w *entryWalk) check(place, entry []byte) error {
	if bytes.Compare(place, w.last) <= 0 {
		return errors.New("it is out of order")
	}
	w.last = place
	revision := mvcc.BytesToRev(place).Main
	if len(entry) == 0 && revision <= w.compacted { // a restore leaves this to raise the revision
		return nil
	}
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(entry, &kv); err != nil {
		return err
	}
	switch {
	case mvcc.IsTombstone(place):
		// A deletion has no checksum. If its key has rotted, the record that it deleted is back.
		if revision > w.compacted && !w.keys[string(kv.Key)] {
			return fmt.Errorf("it deletes %q, which was never written", kv.Key)
		}
	case !ledger.Intact(kv.Key, kv.Value):
		return fmt.Errorf("the record %q fails its checksum", kv.Key)
	case kv.ModRevision != revision || kv.CreateRevision > revision:
		return fmt.Errorf("the record %q has the wrong revisions", kv.Key)
	}
	w.keys[string(kv.Key)] = true
	return nil
}

func keepScrubbing(s *etcdserver.EtcdServer) error {
	for rest := scrubEvery; ; {
		time.Sleep(rest)
		began := time.Now()
		if err := scrub(s); err != nil {
			return err
		}
		rest = min(max(scrubEvery, scrubShare*time.Since(began)), time.Hour)
	}
}
