package site

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/crash"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/replica"
)

// This file asks the ledger about owners, and releases what it says is dead for good (rule 6). Silence from
// the ledger deletes nothing. A site keeps tens of thousands of owners, so it asks only about those that
// are running, those whose records change, and those whose files it sees for the first time.

const (
	sweepEvery = 2 * time.Second
	// uncounted is the number of files of an owner whose list must be read in any case.
	uncounted = -1
	// pinnedFor spaces out questions about a load whose dropped rows a job still reads.
	pinnedFor = 10 * time.Second
	// reviewRest is how many times as long as a question took the review waits before the next.
	// A long wait was for the ledger and not for work, so it counts as mostWork.
	reviewRest, mostWork = 4, 250 * time.Millisecond
)

// A sweeper has the owners that the ledger is to be asked about.
type sweeper struct {
	doubted, found, unwanted chan struct{} // each says that its map has gained one

	mu sync.Mutex
	// due has the few that should be asked about promptly, and when.
	due map[piece.Owner]time.Time
	// unjudged has those that the audit found, which after a take-over are all, with the number of their files.
	unjudged map[piece.Owner]int
	// surplus has the files of outputs that the site should no longer hold.
	surplus map[piece.Owner][]piece.Hash
}

func newSweeper() *sweeper {
	return &sweeper{
		doubted: make(chan struct{}, 1), found: make(chan struct{}, 1), unwanted: make(chan struct{}, 1),
		due: map[piece.Owner]time.Time{}, unjudged: map[piece.Owner]int{}, surplus: map[piece.Owner][]piece.Hash{},
	}
}

// doubt has an owner asked about at once.
func (s *sweeper) doubt(owner piece.Owner) {
	s.askAfter(owner, 0)
	wake(s.doubted)
}

func (s *sweeper) askAfter(owner piece.Owner, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was, known := s.due[owner]; !known || time.Until(was) > wait {
		s.due[owner] = time.Now().Add(wait)
	}
}

func (s *sweeper) takeDue() (owners []piece.Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for owner, at := range s.due {
		if time.Until(at) <= 0 {
			owners = append(owners, owner)
			delete(s.due, owner)
		}
	}
	return owners
}

func (s *sweeper) note(findings []replica.Finding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range findings {
		if f.Unjudged {
			s.unjudged[f.Owner] = f.Files
			wake(s.found)
		}
	}
}

func (s *sweeper) takeUnjudged() (owners map[piece.Owner]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	owners, s.unjudged = s.unjudged, map[piece.Owner]int{}
	return owners
}

// Ended says that the ledger shows an attempt as over, so that its tasks stop
// and its files go without waiting for the next sweep.
func (o *Office) Ended(attempt piece.Owner) {
	if t := o.term.Load(); t != nil {
		t.with(func(l *lead.Lead) { l.Ended(attempt) })
		t.sweeper.doubt(attempt)
	}
}

// sweep asks about the owners that are running, or have just changed.
func (t *term) sweep() {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.sweeper.doubted:
		case <-ticker.C:
			var owners []piece.Owner
			t.read(func(l *lead.Lead) { owners = l.Owners() })
			for _, owner := range owners {
				t.sweeper.askAfter(owner, 0)
			}
		}
		for _, owner := range t.sweeper.takeDue() {
			if t.judge(owner, uncounted) != nil {
				t.sweeper.askAfter(owner, sweepEvery)
			}
		}
	}
}

// review asks, at leisure, about the owners that the audit has found.
func (t *term) review() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.sweeper.found:
		}
		owners := t.sweeper.takeUnjudged()
		for _, owner := range slices.Sorted(maps.Keys(owners)) {
			began := time.Now()
			if t.ctx.Err() == nil && t.judge(owner, owners[owner]) != nil {
				t.sweeper.note([]replica.Finding{{Owner: owner, Files: owners[owner], Unjudged: true}})
				pause(t.ctx, sweepEvery/4)
			}
			pause(t.ctx, reviewRest*min(time.Since(began), mostWork))
		}
	}
}

// judge need not be called again for an owner that is alive or unknown: FollowFates tells when that changes.
func (t *term) judge(owner piece.Owner, files int) error {
	ctx, cancel := context.WithTimeout(t.ctx, 5*time.Second)
	defer cancel()
	fate, err := t.ledger.FateOfStock(ctx, owner, files)
	if err != nil || fate.Life <= ledger.Alive {
		return err
	}
	if fate.Pinned {
		t.sweeper.askAfter(owner, pinnedFor)
	}
	if fate.Tallied {
		return nil
	}
	if !fate.SparedUntil.IsZero() {
		t.sweeper.askAfter(owner, time.Until(fate.SparedUntil))
	}
	if len(fate.Surplus) > 0 {
		t.sweeper.noteSurplus(owner, fate.Surplus)
	}
	crash.OwnerJudged.Reach()
	t.with(func(l *lead.Lead) {
		if fate.Life == ledger.Dead {
			l.Unshelve(owner)
		}
		l.Release(owner, fate.Keeps)
	})
	return nil
}
