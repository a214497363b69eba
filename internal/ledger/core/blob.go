package core

import (
	"context"
	"crypto/sha256"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

const (
	// A chunk holds up other writes for a quarter of a second on a 1 Mbps link.
	ChunkSize    = 32 << 10
	chunksAtOnce = 4
)

// A Blob names a value that may be too large for one write. It is stored for an
// owner, whole, no later than the write that names it, and deleted only when
// that owner is dead.
type Blob struct {
	_    struct{}   `was:"array"`
	Hash piece.Hash `cbor:"1,keyasint"`
	Size int        `cbor:"2,keyasint"`
}

func (b Blob) Prefix(owner piece.Owner) string {
	return fmt.Sprintf("%s%s/%x/", BlobPrefix, owner, b.Hash[:8])
}

func (b Blob) Chunks() int { return (b.Size + ChunkSize - 1) / ChunkSize }

func (b Blob) Key(owner piece.Owner, chunk int) string { return fmt.Sprint(b.Prefix(owner), chunk) }

func (t *Txn) DeleteBlobs(owner piece.Owner) {
	t.Delete(BlobPrefix+string(owner)+"/", clientv3.WithPrefix())
}

// Stage stores all but the last chunk of a blob. The write that names the blob
// must include last, so a small blob costs no round of its own.
func (l *Ledger) Stage(ctx context.Context, owner piece.Owner, v any) (blob Blob, last clientv3.Op, err error) {
	value, err := kv.EncodeReadable(v)
	if err != nil {
		return blob, last, err
	}
	blob = Blob{Hash: sha256.Sum256(value), Size: len(value)}
	put := func(i int) clientv3.Op {
		return kv.Storing(blob.Key(owner, i), value[i*ChunkSize:min((i+1)*ChunkSize, len(value))])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for i := range blob.Chunks() - 1 {
		group.Go(func() error {
			return l.update(ctx, func(t *Txn) error {
				t.Writes = append(t.Writes, put(i))
				return nil
			})
		})
	}
	return blob, put(blob.Chunks() - 1), group.Wait()
}

// ReadBlob decodes a blob. Each chunk is a read of its own, so that a slow link
// is not taken for a dead voter.
func (l *Ledger) ReadBlob(ctx context.Context, owner piece.Owner, blob Blob, into any) error {
	if value, ok := l.blobs.Get(blob.Hash); ok {
		return kv.Decode(value, into)
	}
	if blob.Size < 0 || blob.Size > kv.MaxDecoded {
		return fmt.Errorf("blob %x of %s: %w", blob.Hash[:4], owner, kv.ErrCorrupt)
	}
	value := make([]byte, blob.Size)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for i := range blob.Chunks() {
		group.Go(func() error {
			_, err := view(ctx, l.Local(), func(t *Txn) (int, error) {
				kvs, err := t.Peek(blob.Key(owner, i))
				if err != nil {
					return 0, err
				}
				if kvs[0] == nil {
					return 0, fmt.Errorf("blob %x of %s: %w", blob.Hash[:4], owner, ErrNotFound)
				}
				return copy(value[i*ChunkSize:], kv.Content(kvs[0].Value)), nil
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if sha256.Sum256(value) != blob.Hash {
		return fmt.Errorf("blob %x of %s: %w", blob.Hash[:4], owner, kv.ErrCorrupt)
	}
	l.blobs.Add(blob.Hash, value)
	return kv.Decode(value, into)
}
