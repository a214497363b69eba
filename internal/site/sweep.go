package site

import (
	"context"
	"time"

	"braid/internal/crash"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/piece"
)

const (
	sweepEvery = 2 * time.Second
	// keptFor spaces out questions about owners that were kept when last asked.
	// They are most owners, and change only by a drop.
	keptFor = 10 * time.Second
	// An answer lists all of an owner's files. Where those are millions, questions
	// are spaced out further, to take one part in so many of a core.
	keptShare = 20
)

// A question is the latest about an owner that was kept.
type question struct {
	at   time.Time
	took time.Duration
}

// Ended says that the ledger shows an attempt as over, so that its tasks stop
// and its files go without waiting for the next sweep.
func (o *Office) Ended(attempt piece.Owner) {
	t := o.term.Load()
	if t == nil {
		return
	}
	t.with(func(l *lead.Lead) { l.Ended(attempt) })
	select {
	case t.ended <- attempt:
	default:
	}
}

// sweep asks the ledger about every owner, over and over, and releases what it
// says is dead for good (rule 6). Silence from the ledger deletes nothing.
func (t *term) sweep() {
	kept := map[piece.Owner]question{}
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case owner := <-t.ended:
			t.judge(owner)
		case <-ticker.C:
			t.mu.Lock()
			owners := t.decider.Owners()
			t.mu.Unlock()
			kept = t.judgeAll(owners, kept)
		}
	}
}

func (t *term) judgeAll(owners []piece.Owner, kept map[piece.Owner]question) map[piece.Owner]question {
	var round time.Duration
	for _, q := range kept {
		round += q.took
	}
	still := map[piece.Owner]question{}
	for _, owner := range owners {
		if began := time.Now(); began.Sub(kept[owner].at) < max(keptFor, keptShare*round) {
			still[owner] = kept[owner]
		} else if t.judge(owner) == ledger.Kept {
			// A long wait was for the ledger, and no work.
			still[owner] = question{began, min(time.Since(began), 250*time.Millisecond)}
		}
	}
	return still
}

func (t *term) judge(owner piece.Owner) ledger.Life {
	ctx, cancel := context.WithTimeout(t.ctx, 5*time.Second)
	defer cancel()
	fate, err := t.ledger.Fate(ctx, owner)
	if err != nil {
		return ledger.Unknown
	}
	if fate.Life > ledger.Alive {
		crash.OwnerJudged.Reach()
		t.with(func(l *lead.Lead) {
			if fate.Life == ledger.Dead {
				l.Unshelve(owner)
			}
			l.Release(owner, fate.Keeps)
		})
	}
	return fate.Life
}
