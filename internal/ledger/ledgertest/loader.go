package ledgertest

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// A Loader writes to its handle's site's log and then publishes that, as the service and the lead of a quiet site do between them.
type Loader struct{ *ledger.Ledger }

func (l Loader) published(ctx context.Context, tableID string, err error) error {
	if unpublished := l.Log.Publisher.Flush(core.ApartFromCall(ctx), tableID); err == nil {
		return unpublished
	}
	return err
}

// BeginLoad publishes the debt of a refusal.
func (l Loader) BeginLoad(ctx context.Context, table string, loader piece.Node, offer tabledb.Offer) (tabledb.Loading, error) {
	begun, err := l.Log.BeginLoad(ctx, table, loader, offer)
	if err != nil {
		err = l.published(ctx, tabledb.TableID(table), err)
	}
	return begun, err
}

// CommitLoad gives the load as the ledger has it.
func (l Loader) CommitLoad(ctx context.Context, begun tabledb.Loading, columns []piece.Column, splits []piece.Split) (tabledb.Load, error) {
	listed, err := l.Lists().Write(ctx, begun.ID, columns, nil, splits)
	if err != nil {
		return tabledb.Load{}, err
	}
	return l.CommitListed(ctx, begun, listed)
}

// CommitListed does too.
func (l Loader) CommitListed(ctx context.Context, begun tabledb.Loading, listed tabledb.Listed) (tabledb.Load, error) {
	load, err := l.Log.CommitListed(ctx, begun, listed)
	if err != nil || load.Judged == 0 {
		return load, err
	} else if err := l.published(ctx, tabledb.TableID(begun.Table), nil); err != nil {
		return load, err
	}
	return l.Load(ctx, begun.ID)
}

// AbandonLoad is for a loader's load.
func (l Loader) AbandonLoad(ctx context.Context, id piece.Owner) error {
	return l.published(ctx, tabledb.TableOfLoad(id), l.Log.AbandonLoad(ctx, id))
}

// InterruptLoad keeps its splits.
func (l Loader) InterruptLoad(ctx context.Context, id piece.Owner) error {
	return l.published(ctx, tabledb.TableOfLoad(id), l.Log.InterruptLoad(ctx, id))
}

// Announce records a notice.
func (l Loader) Announce(ctx context.Context, n tabledb.Notice) (tabledb.Balance, error) {
	left, err := l.Log.Announce(ctx, n)
	return left, l.published(ctx, tabledb.TableID(n.Table), err)
}

// Seal seals a partition at the handle's site.
func (l Loader) Seal(ctx context.Context, table, partition string) error {
	return l.published(ctx, tabledb.TableID(table), l.Log.Seal(ctx, table, partition))
}

// SealDespiteFailure does so although a load has failed.
func (l Loader) SealDespiteFailure(ctx context.Context, table, partition string) error {
	return l.published(ctx, tabledb.TableID(table), l.Log.SealDespiteFailure(ctx, table, partition))
}

// Forgo does without failed loads.
func (l Loader) Forgo(ctx context.Context, table string, w tabledb.Waiver, silent ...piece.Owner) error {
	return l.published(ctx, tabledb.TableID(table), l.Log.Forgo(ctx, table, w, silent...))
}

// AnswerBarriers has the site pause and resume as its grants say, until the context ends. Unlike a lead, it does nothing else.
// Run it on a goroutine of its own.
func (l Loader) AnswerBarriers(ctx context.Context) {
	_ = l.Log.FollowGrants(ctx, func(table string) {
		if s, err := l.Log.Publishing.Read(ctx, table); err == nil && s.Grant.State == tabledb.GrantAsked {
			_ = l.Log.Publisher.Flush(ctx, table) // the barrier then fails
		} else if err == nil && !s.IsInStep() { // nobody waits for this, so a flush could publish a test's next load
			_ = l.Log.Publishing.Follow(ctx, s)
		}
	})
}
