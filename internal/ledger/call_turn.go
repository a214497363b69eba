package ledger

// This file has the submissions of one name take turns once they have begun to turn each other back.
//
// Without that, all that are under way would be planned again for each one that is recorded, and a steady stream of
// inserts would keep a DELETE out for good. A turn is only a hint (rule 7): the guards of a job's write keep the order.

import (
	"context"
	"math/rand/v2"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

const (
	// longestTurn ends the turn of a submission whose client or node has gone.
	longestTurn = 5 * time.Second
	// sharedTurn is how long the submissions that commute have together. None of them ends it sooner.
	sharedTurn = time.Second
	// longestQueue is well within the time for which a client waits for an answer.
	longestQueue = 5 * time.Second
	// The pause between two looks doubles from the first to the longest.
	firstTurnPause, longestTurnPause = 10 * time.Millisecond, time.Second
)

// A nameTurn says whose submission may be planned next.
type nameTurn struct {
	// Holder is a call's key, or empty for all the submissions that commute.
	Holder string    `cbor:"1,keyasint,omitempty"`
	Until  time.Time `cbor:"2,keyasint"`
}

func (s Submission) turnKey() string {
	return core.AnsweredPrefix + "turn/" + piece.Name(s.Turn).String()
}

// turnFrom gives the turn that the submission would have.
func (s Submission) turnFrom(now time.Time) nameTurn {
	if s.Commutes {
		return nameTurn{Until: now.Add(sharedTurn)}
	}
	return nameTurn{Holder: s.Key(), Until: now.Add(longestTurn)}
}

// whoseTurn reports whether the turn is the submission's, or another's. One from a clock that is far ahead is nobody's.
func (s Submission) whoseTurn(t *txn, now time.Time) (isOwn, isOthers bool, _ error) {
	if s.Turn == "" {
		return false, false, nil
	}
	var turn nameTurn
	_, err := t.Get(s.turnKey(), &turn)
	left := turn.Until.Sub(now)
	lasts, same := 0 < left && left < 2*longestTurn, turn.Holder == s.turnFrom(now).Holder
	return lasts && same, lasts && !same, err
}

// Queue is for a submission that has been overtaken. It waits a while for the name's turn, and gives the error that
// has the client send another copy. That shows that the client has not given up meanwhile.
func (s Submission) Queue(ctx context.Context, l *Ledger, overtaken core.OvertakenError) core.OvertakenError {
	ctx, cancel := context.WithTimeout(ctx, longestQueue)
	defer cancel()
	for pause := firstTurnPause; s.Turn != ""; pause = min(2*pause, longestTurnPause) {
		var waits bool
		var seen *kv.Txn
		_, err := view(ctx, l.Local(), func(t *txn) (isOwn bool, err error) {
			seen = nil
			if isOwn, waits, err = s.whoseTurn(t, l.Now()); !waits && !(isOwn && s.Commutes) {
				seen = t.Txn
			}
			overtaken.Revision = max(overtaken.Revision, t.Revision)
			return isOwn, err
		})
		if err == nil && seen != nil {
			var written int64
			written, err = l.Store.Create(ctx, func(t *kv.Txn) {
				t.Guards = append(t.Guards, seen.Guards...)
				t.Put(s.turnKey(), s.turnFrom(l.Now()))
			})
			waits, overtaken.Revision = written == 0, max(overtaken.Revision, written)
		}
		if err != nil || !waits || !ctxtime.Sleep(ctx, pause/2+rand.N(pause)) {
			break
		}
	}
	return overtaken
}

// EndTurn is for a submission that has been recorded or refused. If it fails, the turn ends by itself.
func (s Submission) EndTurn(ctx context.Context, l *Ledger) {
	if s.Since == 0 || s.Commutes { // a first copy has no turn
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	seen, err := view(ctx, l.Local(), func(t *txn) (*kv.Txn, error) {
		if isOwn, _, err := s.whoseTurn(t, l.Now()); !isOwn || err != nil {
			return nil, err
		}
		return t.Txn, nil
	})
	if err == nil && seen != nil {
		_, _ = l.Store.Create(ctx, func(t *kv.Txn) {
			t.Guards = append(t.Guards, seen.Guards...)
			t.Delete(s.turnKey())
		})
	}
}
