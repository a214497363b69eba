package publish

import (
	"cmp"
	"context"
	"errors"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

const (
	// lookEvery is for a table that has something left to publish, to trim or to end.
	lookEvery  = time.Second
	retryAfter = time.Second
	// busyRest lets one look serve many writes of a busy log.
	busyRest = 50 * time.Millisecond
	// roundLimit is several tries at a write over the slowest link.
	roundLimit    = 30 * time.Second
	mostDoublings = 3
	// trimEvery spaces out the writes that every commit under way loses to.
	trimEvery = 10 * time.Second
	// longestWait is for a load whose merge never ends.
	longestWait = sitelog.PublishedWithin + mergeLimit
	// longestUncut is how long the log keeps its published loads for a job that has no cut, as one that waits for a debt.
	// After that the job starts again when it gets its answer, which costs less than to read all those in the log.
	longestUncut = 5 * time.Minute
)

// A worker looks after one table.
type worker struct {
	Config
	table, name string
	isBusy      bool
	batcher     *batcher
	// These say since when it has seen this unpublished load first in the tail, this pause and this claim.
	waiting, claimed spell[piece.Position]
	paused           spell[bool]
	// Each time that it has lately reopened the gate doubles its patience, or a large write over a slow link might never be in time.
	reopened  time.Time
	doublings int
	// marks has the grant as it was first seen with each position, the oldest first.
	marks   []mark
	trimmed time.Time
	// uncut says since when it has seen each job's pin without a cut, by the cut's name.
	uncut map[string]time.Time
}

type mark struct {
	tabledb.Grant
	seen time.Time
}

// A spell measures for how long something has kept one value.
type spell[T comparable] struct {
	value T
	since time.Time
}

// see gives zero for the zero value.
func (s *spell[T]) see(value T) time.Duration {
	if value != s.value || value == *new(T) {
		s.value, s.since = value, time.Now()
		return 0
	}
	return time.Since(s.since)
}

// round does what is due, and says when to look again if nothing changes. Zero is never.
func (w *worker) round(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, roundLimit)
	defer cancel()
	p := w.Ledger.Log.Publishing
	s, err := p.Read(ctx, w.table)
	if err != nil {
		return 0, err
	}
	w.name, w.isBusy = s.Tail.Name, s.IsBusy(w.Ledger.Latest())
	if err := w.batcher.resume(ctx, w.table); err != nil {
		return 0, err
	}
	w.batcher.see(s)
	defer w.batcher.keepSeeing(ctx, w.table)()
	if err := cmp.Or(w.publish(ctx, s), w.reopen(ctx, s)); err != nil {
		return 0, err
	} else if len(s.Tail.Loads)+len(s.Tail.Events) == 0 && !s.Tail.Gate.IsShut() {
		w.marks = nil
		return 0, nil
	}
	if _, err := w.Ledger.Log.FindTwins(ctx, s.Tail, s.Table); err != nil {
		return 0, err
	}
	return lookEvery, w.trim(ctx, s)
}

func (w *worker) publish(ctx context.Context, s sitelog.Standing) error {
	var first piece.Position
	if loads := s.Unpublished(); len(loads) > 0 {
		first = loads[0].Positions.First
	}
	p, merged := w.Ledger.Log.Publishing, piece.Position(w.batcher.done.Load())
	if waited := w.waiting.see(first); !s.IsInStep() || s.IsDue(w.Ledger.Latest()) || waited > longestWait {
		if err := p.FlushUpTo(ctx, w.table, sitelog.WholeTail); !errors.Is(err, sitelog.ErrBehind) {
			return err
		}
	}
	if first != 0 && first <= merged {
		return p.FlushUpTo(ctx, w.table, merged)
	}
	return nil
}

// reopen ends a claim or a pause whose node seems to have died.
func (w *worker) reopen(ctx context.Context, s sitelog.Standing) error {
	var claim piece.Position
	if s.Tail.Gate.Load != "" {
		claim = s.Tail.Gate.Claim
	}
	pause := s.Grant.State == tabledb.GrantPaused // and not its revision, which every debt that is published meanwhile moves
	if time.Since(w.reopened) > 2*tabledb.LongestPause<<w.doublings {
		w.doublings = 0
	}
	var err error
	switch claimed, paused := w.claimed.see(claim), w.paused.see(pause); {
	case claimed > sitelog.LongestClaim<<w.doublings:
		err = w.Ledger.Log.Publishing.Settle(ctx, s.Tail)
	case paused > tabledb.LongestPause<<w.doublings:
		err = w.Ledger.Log.Publishing.Resume(ctx, w.table)
	default:
		return nil
	}
	if err == nil {
		w.reopened, w.doublings = time.Now(), min(w.doublings+1, mostDoublings)
	}
	return err
}

// trim deletes from the log what has been published for a while, unless a job reads it there.
func (w *worker) trim(ctx context.Context, s sitelog.Standing) error {
	if n := len(w.marks); n == 0 || w.marks[n-1].Published < s.Grant.Published {
		w.marks = append(w.marks, mark{s.Grant, time.Now()})
	}
	isRecent := func(m mark) bool { return time.Since(m.seen) < sitelog.PublishedWithin }
	if time.Since(w.trimmed) < trimEvery || isRecent(w.marks[0]) {
		return nil
	}
	w.trimmed = time.Now()
	held, err := w.heldSpans(ctx, s)
	if err != nil {
		return err
	}
	for len(w.marks) > 1 && !isRecent(w.marks[1]) {
		w.marks = w.marks[1:]
	}
	return w.Ledger.Log.Publishing.Trim(ctx, w.table, w.marks[0].Grant, held...)
}

// heldSpans gives the parts of the log that open jobs read. One that has no cut yet may read all that follows its pin.
func (w *worker) heldSpans(ctx context.Context, s sitelog.Standing) (held []tabledb.Span, _ error) {
	pinned, err := ledger.TailsPinned(ctx, w.Ledger, s.Tail.Name, s.Grant.Site)
	if err != nil {
		return nil, err
	}
	cuts, err := sitelog.CutsOf(w.Ledger.Log).Spans(ctx, w.table)
	uncut := map[string]time.Time{}
	for name, after := range pinned {
		if span, made := cuts[name]; made {
			held = append(held, span)
		} else if uncut[name] = cmp.Or(w.uncut[name], time.Now()); time.Since(uncut[name]) < longestUncut {
			held = append(held, tabledb.Span{After: after, End: sitelog.WholeTail})
		}
	}
	w.uncut = uncut
	return held, err
}
