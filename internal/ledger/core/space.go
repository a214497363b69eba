package core

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/kv"
)

// Space is the size of one member's copy of the ledger. All members hold the same
// records, so any one stands for all.
type Space struct {
	// InUse counts the records, with those of their past revisions that have not been
	// compacted. File also counts the free pages among them. Both are in bytes.
	InUse, File int64
	// Revision is the member's latest.
	Revision int64
}

// Space asks the nearest member, and so needs no quorum.
func (l *Ledger) Space(ctx context.Context) (space Space, err error) {
	err = l.Store.Try(ctx, func(ctx context.Context, client *clientv3.Client) error {
		status, err := client.Status(ctx, "") // a client is connected to one member
		if err != nil {
			return kv.Unanswered{Err: err}
		}
		space = Space{InUse: status.DbSizeInUse, File: status.DbSize, Revision: status.Header.Revision}
		return nil
	})
	return space, err
}

// Compact frees the space of all that was deleted or overwritten up to a revision.
// It changes no record. A read or a watch that still needed an earlier revision
// begins again at the latest.
func (l *Ledger) Compact(ctx context.Context, revision int64) error {
	return l.Store.Try(ctx, func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Compact(ctx, revision)
		// A revision lies in the future only for a member that is behind, and the next round makes up for it.
		if err != nil && !errors.Is(err, rpctypes.ErrCompacted) && !errors.Is(err, rpctypes.ErrFutureRev) {
			return kv.Unanswered{Err: err}
		}
		return nil
	})
}

// BuriedAtOnce keeps a write that buries loads to some 30 KB.
const BuriedAtOnce = 200
