package store

import "sync/atomic"

// Totals are what a store has done since it was opened, in bytes.
type Totals struct {
	// Fetched came from other nodes of the site because this one asked for it.
	Fetched int64
	// Written went into files, whether fetched, pushed, sent over a link or made by a task.
	Written int64
	// Hashed went through SHA-256. Checked was read again, and compared with a fast checksum.
	Hashed, Checked int64
	// Held is no total: it is the size of the files that are there now.
	Held int64
}

type counters struct{ fetched, written, hashed, checked atomic.Int64 }

// Totals reads the store's counters.
func (s *Store) Totals() Totals {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.count
	return Totals{Fetched: c.fetched.Load(), Written: c.written.Load(), Hashed: c.hashed.Load(), Checked: c.checked.Load(), Held: s.held}
}
