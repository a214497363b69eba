package sitelog

// This file has a site publish a backlog only as batches. Published one by one, its loads would each leave a record
// that every job and every node pays for until they are folded.

import (
	"context"
	"errors"
	"math"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const (
	// batchLoads is the usual Publisher.BatchLoads. Their list of files is some 100 KB.
	batchLoads = 512
	// WholeTail is after every position.
	WholeTail = piece.Position(math.MaxInt64)
	// awaitMergeEvery is a fraction of what a merge takes.
	awaitMergeEvery = 250 * time.Millisecond
)

// ErrBehind says that the site's lead must merge more of a backlog before that can be published.
var ErrBehind = errors.New("this site is catching up with a backlog of loads")

// IsBacklog reports whether some loads are more than a site has that keeps up: a batch that is being merged, and the
// next one.
func (p *Publisher) IsBacklog(loads []tabledb.Load) bool { return len(loads) > 2*p.BatchLoads }

// Merged gives the position of the last load that is in a batch, or zero. Loads are merged in order, so any earlier
// one that is in none could not be.
func (p *Publisher) Merged(ctx context.Context, table string) (last piece.Position, _ error) {
	batches, err := p.log.Batches().List(ctx, table)
	for _, b := range batches {
		if b.Load != nil {
			last = max(last, b.Load.Positions.Last)
		}
	}
	return last, err
}

// NextUnmerged gives the loads that have been neither published nor merged a moment from now. All the jobs that wait
// for the merges share one reading.
func (p *Publisher) NextUnmerged(ctx context.Context, table string) ([]tabledb.Load, error) {
	look := p.looks.DoChan("unmerged "+table, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), PublishedWithin)
		defer cancel()
		ctxtime.Sleep(ctx, awaitMergeEvery)
		s, err := p.Read(ctx, table)
		if err != nil {
			return s.Tail.Loads, err
		}
		merged, err := p.Merged(ctx, table)
		return s.Tail.After(max(merged, s.Grant.Published)), err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case seen := <-look:
		return seen.Val.([]tabledb.Load), seen.Err
	}
}

// Flush returns once the ledger has all that the log had of a table at the call.
func (p *Publisher) Flush(ctx context.Context, table string) error {
	for goal := WholeTail; ; {
		if err := p.FlushUpTo(ctx, table, WholeTail); !errors.Is(err, ErrBehind) {
			return err
		}
		s, err := p.flushBatches(ctx, table)
		if goal = min(goal, s.Tail.Changed); err == nil && s.Grant.Published >= goal && !s.HasNews() {
			return nil
		} else if err != nil {
			return err
		} else if !ctxtime.Sleep(ctx, awaitMergeEvery) {
			return behindError{}
		}
	}
}

// flushBatches publishes as far as the lead has merged, and gives the table as it was before that.
func (p *Publisher) flushBatches(ctx context.Context, table string) (Standing, error) {
	s, err := p.Read(ctx, table)
	if err != nil {
		return s, err
	}
	merged, err := p.Merged(ctx, table)
	if err != nil || merged <= s.Grant.Published {
		return s, err
	}
	return s, p.FlushUpTo(ctx, table, merged)
}

// A behindError is an ErrUnavailable, although the log and the ledger have answered.
type behindError struct{}

func (behindError) Error() string {
	return ErrBehind.Error() + "; `braid doctor` shows how many are left"
}
func (behindError) Unwrap() []error { return []error{ErrBehind, core.ErrUnavailable} }
