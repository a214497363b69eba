package voter

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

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
func scrub(s *etcdserver.EtcdServer) error {
	for from := []byte{0}; ; {
		// The server's own Range would count all the keys that are left, for each batch.
		read := s.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		batch, err := read.Range(context.Background(), from, []byte{}, mvcc.RangeOptions{Limit: scrubBatch})
		if read.End(); err != nil {
			return err
		}
		for _, kv := range batch.KVs {
			if !ledger.Intact(kv.Value) {
				return fmt.Errorf("the record %q is corrupt on this disk", kv.Key)
			}
			from = append(kv.Key, 0)
		}
		if len(batch.KVs) < scrubBatch {
			return nil
		}
	}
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
