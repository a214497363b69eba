package site

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/replica"
	"braid/internal/ledger"
)

// This file asks the ledger about owners, and releases what it says is dead for good (rule 6). Silence from
// the ledger deletes nothing. A site keeps tens of thousands of owners, so it asks only about those that
// are running, those whose records change, and those whose files it sees for the first time.

const (
	sweepEvery = 2 * time.Second
	// alivePerSweep is how many of the owners that were alive a sweep asks about again. The ledger's watch tells when
	// one ends, so that only makes up for a watch that lags. To ask about all would cost a site a read a second for every two jobs.
	alivePerSweep = 4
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
	// alive has the owners that a sweep has found alive and not asked about since, in the order of those answers.
	alive []piece.Owner
	// held has the owners whose files stay for another copy of the ledger.
	held map[piece.Owner]ledger.Hold
}

func newSweeper() *sweeper {
	return &sweeper{
		doubted: make(chan struct{}, 1), found: make(chan struct{}, 1), unwanted: make(chan struct{}, 1),
		due: map[piece.Owner]time.Time{}, unjudged: map[piece.Owner]int{}, surplus: map[piece.Owner][]piece.Hash{},
		held: map[piece.Owner]ledger.Hold{},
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
			s.alive = slices.DeleteFunc(s.alive, func(o piece.Owner) bool { return o == owner })
		}
	}
	return owners
}

func (s *sweeper) noteAlive(owner piece.Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.alive = append(s.alive, owner)
}

// choose picks those of the running owners, which are sorted, that a sweep asks about.
func (s *sweeper) choose(running []piece.Owner) []piece.Owner {
	s.mu.Lock()
	defer s.mu.Unlock()
	has := func(sorted []piece.Owner, o piece.Owner) bool {
		_, found := slices.BinarySearch(sorted, o)
		return found
	}
	s.alive = slices.DeleteFunc(s.alive, func(o piece.Owner) bool { return !has(running, o) })
	spared := slices.Sorted(slices.Values(s.alive[min(alivePerSweep, len(s.alive)):]))
	return slices.DeleteFunc(slices.Clone(running), func(o piece.Owner) bool { return has(spared, o) })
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
func (o *LeadService) Ended(attempt piece.Owner) {
	if t := o.term.Load(); t != nil {
		t.with(func(l *lead.Lead) { l.Ended(attempt) })
		t.sweeper.doubt(attempt)
	}
}

// sweep asks about the owners that are running, or have just changed.
func (t *leadership) sweep() {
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
			for _, owner := range t.sweeper.choose(owners) {
				t.sweeper.askAfter(owner, 0)
			}
		}
		for _, owner := range t.sweeper.takeDue() {
			if alive, err := t.judge(owner, uncounted); err != nil {
				t.sweeper.askAfter(owner, sweepEvery)
			} else if alive {
				t.sweeper.noteAlive(owner)
			}
		}
	}
}

// review asks, at leisure, about the owners that the audit has found.
func (t *leadership) review() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.sweeper.found:
		}
		owners := t.sweeper.takeUnjudged()
		for _, owner := range slices.Sorted(maps.Keys(owners)) {
			began := time.Now()
			if t.ctx.Err() != nil {
				return
			}
			if _, err := t.judge(owner, owners[owner]); err != nil {
				t.sweeper.note([]replica.Finding{{Owner: owner, Files: owners[owner], Unjudged: true}})
				ctxtime.Sleep(t.ctx, sweepEvery/4)
			}
			ctxtime.Sleep(t.ctx, reviewRest*min(time.Since(began), mostWork))
		}
	}
}

func (s *sweeper) noteHold(owner piece.Owner, hold ledger.Hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[owner] = hold
}

// awaitHolds has the review ask again about the owners whose holds may have ended. After a backup those may be thousands.
func (s *sweeper) awaitHolds(ctx context.Context, l *ledger.Ledger) {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, sweepEvery) {
		s.mu.Lock()
		held := maps.Clone(s.held)
		s.mu.Unlock()
		if len(held) == 0 {
			continue
		}
		ended, err := ledger.HoldsEnded(ctx, l)
		if err != nil {
			continue
		}
		maps.DeleteFunc(held, func(_ piece.Owner, hold ledger.Hold) bool { return !ended(hold) })
		s.mu.Lock()
		for owner := range held {
			delete(s.held, owner)
			s.unjudged[owner] = uncounted
			wake(s.found)
		}
		s.mu.Unlock()
	}
}

// judge need not be called again for an owner that is alive or unknown: FollowFates tells when that changes.
func (t *leadership) judge(owner piece.Owner, files int) (alive bool, _ error) {
	ctx, cancel := context.WithTimeout(t.ctx, 5*time.Second)
	defer cancel()
	fate, err := t.ledger.FateOfStock(ctx, owner, files)
	if err == nil && fate.Life == ledger.Unknown {
		t.noteUnknown(owner)
	}
	if fate.Pinned {
		t.sweeper.askAfter(owner, pinnedFor)
	}
	if err != nil || fate.Life <= ledger.Alive {
		return err == nil && fate.Life == ledger.Alive, err
	}
	if fate.Tallied {
		return false, nil
	}
	if fate.SparedFor > 0 {
		t.sweeper.askAfter(owner, fate.SparedFor)
	}
	if fate.Hold != (ledger.Hold{}) {
		t.sweeper.noteHold(owner, fate.Hold)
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
	return false, nil
}
