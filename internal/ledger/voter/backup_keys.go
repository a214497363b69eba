package voter

import (
	"io"
	"os"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// KeysIn gives the keys that the ledger had when a backup was taken. It unpacks that at a path, and deletes it again.
func KeysIn(backup io.Reader, scratch string) (map[string]bool, error) {
	defer os.Remove(scratch)
	if _, err := unpack(backup, scratch); err != nil {
		return nil, err
	}
	keys := map[string]bool{}
	return keys, viewDatabase(scratch, func(tx *bbolt.Tx) error {
		return tx.Bucket(schema.Key.Name()).ForEach(func(_, write []byte) error { // the oldest first
			var pair mvccpb.KeyValue
			err := proto.Unmarshal(write, &pair)
			if keys[string(pair.Key)] = true; pair.CreateRevision == 0 { // a deletion
				delete(keys, string(pair.Key))
			}
			return err
		})
	})
}
