package store

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"
)

// The scrub's pace. A disk that spoiled one file has often spoiled more, so a
// find starts a pass at once, at the hurried rate.
const (
	firstScrubAfter = 3 * time.Second
	scrubRest       = 20 * time.Second
	// scrubRate is in bytes a second. Hashing that takes under half a percent of a core, however much the
	// node keeps. It goes through the 5 TB of ninety reference nights in two weeks; HDFS's default is three.
	scrubRate   = 4 << 20
	hurriedRate = 512 << 20
	// leastScrubCost is what a small file counts as: opening one takes about as long as hashing this.
	leastScrubCost = 256 << 10
	// scrubBurst is how much unused time the scrub may catch up on, so that a small store is read at one go.
	scrubBurst = time.Minute
)

// Scrub verifies all files over and over, slowly, until the context ends.
func (s *Store) Scrub(ctx context.Context) {
	var paidUntil time.Time
	for rest := firstScrubAfter; ; rest = scrubRest {
		rate := scrubRate
		select {
		case <-ctx.Done():
			return
		case <-s.suspect:
			rate = hurriedRate
		case <-time.After(rest):
		}
		paidUntil = s.scrubOnce(ctx, rate, paidUntil)
	}
}

// scrubOnce goes in no fixed order, so that a node which restarts often neglects no file. Each
// file moves paidUntil on by its cost at the rate, and the scrub waits whenever that is ahead.
func (s *Store) scrubOnce(ctx context.Context, rate int, paidUntil time.Time) time.Time {
	s.mu.Lock()
	entries := slices.Collect(maps.Values(s.files))
	s.mu.Unlock()
	for _, e := range entries {
		if s.Verify(e.Hash) == nil {
			s.restoreNames(e)
		}
		if earliest := time.Now().Add(-scrubBurst); paidUntil.Before(earliest) {
			paidUntil = earliest
		}
		paidUntil = paidUntil.Add(time.Duration(float64(max(e.Size, leastScrubCost)) / float64(rate) * float64(time.Second)))
		wait := time.Until(paidUntil)
		if wait < time.Second { // waking for each small file would cost more than reading it
			wait = 0
		}
		select {
		case <-ctx.Done():
			return paidUntil
		case <-s.suspect:
			rate = hurriedRate
		case <-time.After(wait):
		}
	}
	return paidUntil
}

// restoreNames makes sure that each durable hold's name leads to the copy that
// was just verified, since that name is all that a restart will find.
func (s *Store) restoreNames(e *entry) {
	defer s.lock(e.Hash)()
	var holds []Hold
	s.mu.Lock()
	for owner := range e.owners {
		holds = append(holds, s.owned[owner][e.Hash])
	}
	s.mu.Unlock()
	for _, h := range holds {
		if h.Durable && !sameFile(s.path(h.Hash), s.keptPath(h)) {
			if err := s.hold(e, h); err != nil {
				slog.Warn("cannot restore the kept name of a file", "owner", h.Owner, "file", h.Hash, "err", err)
			}
		}
	}
}
