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
	scrubRate       = 16 << 20 // bytes a second: a tenth of a slow disk
	hurriedRate     = 512 << 20
	leastScrubCost  = 32 << 10 // what opening a small file counts as
)

// Scrub verifies all files over and over, slowly, until the context ends.
func (s *Store) Scrub(ctx context.Context) {
	for rest := firstScrubAfter; ; rest = scrubRest {
		rate := scrubRate
		select {
		case <-ctx.Done():
			return
		case <-s.suspect:
			rate = hurriedRate
		case <-time.After(rest):
		}
		s.scrubOnce(ctx, rate)
	}
}

func (s *Store) scrubOnce(ctx context.Context, rate int) {
	s.mu.Lock()
	entries := slices.Collect(maps.Values(s.files))
	s.mu.Unlock()
	for _, e := range entries {
		if s.Verify(e.Hash) == nil {
			s.restoreNames(e)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.suspect:
			rate = hurriedRate
		case <-time.After(time.Duration(float64(max(e.Size, leastScrubCost)) / float64(rate) * float64(time.Second))):
		}
	}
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
				slog.Warn("dropped a hold that could not be restored", "owner", h.Owner, "file", h.Hash, "err", err)
			}
		}
	}
}
