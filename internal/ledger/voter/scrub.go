package voter

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"braid/internal/ledger"
)

const (
	scrubEvery = time.Minute
	scrubBatch = 256
)

// scrub checks every record of this member. A member that fails it ends, fails it
// again at each start, and so is replaced.
func scrub(s *etcdserver.EtcdServer) error {
	request := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: scrubBatch, Serializable: true}
	for {
		batch, err := s.Range(context.Background(), request)
		if err != nil {
			return err
		}
		for _, kv := range batch.Kvs {
			if !ledger.Intact(kv.Value) {
				return fmt.Errorf("the record %q is corrupt on this disk", kv.Key)
			}
			request.Key = append(kv.Key, 0)
		}
		if !batch.More {
			return nil
		}
	}
}

func keepScrubbing(s *etcdserver.EtcdServer) (err error) {
	for ; err == nil; err = scrub(s) {
		time.Sleep(scrubEvery)
	}
	return err
}
