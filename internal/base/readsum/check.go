package readsum

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// ErrGarbled means that a reader got other bytes than the file has. Reading it again may well work.
var ErrGarbled = errors.New("a read gave bytes that the file does not have; if this goes on, replace the disk or the memory")

// A Check compares the reads of one file with bytes that are, or will be, known to be right.
type Check struct {
	path    string
	waiting []Read // by From
	begun   []partial
	differs bool
}

// A partial is a Read whose bytes have been seen up to a point.
type partial struct {
	Read
	sum *xxh3.Hasher
}

func newCheck(path string, size int64, reads []Read) *Check {
	c := &Check{path: path, differs: slices.ContainsFunc(reads, func(r Read) bool { return r.Size != size })}
	c.waiting = slices.DeleteFunc(reads, func(r Read) bool { return r.From == r.Before })
	slices.SortFunc(c.waiting, func(a, b Read) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Before, b.Before)) })
	c.waiting = slices.Compact(c.waiting)
	return c
}

// Wanted gives the reads whose bytes it has yet to see.
func (c *Check) Wanted() []Read {
	if c == nil {
		return nil
	}
	return c.waiting
}

// WriteAt shows it bytes of the file, which must come in order. Those that nobody read may be left out. It never fails.
func (c *Check) WriteAt(p []byte, at int64) (int, error) {
	if c == nil {
		return len(p), nil
	}
	end := at + int64(len(p))
	for ; len(c.waiting) > 0 && c.waiting[0].From < end; c.waiting = c.waiting[1:] {
		if r := c.waiting[0]; r.From >= at && r.Before <= end {
			c.differs = c.differs || xxh3.Hash(p[r.From-at:r.Before-at]) != r.Sum
		} else {
			c.begun = append(c.begun, partial{r, xxh3.New()})
		}
	}
	c.begun = slices.DeleteFunc(c.begun, func(r partial) (ended bool) {
		_, _ = r.sum.Write(p[max(r.From-at, 0):max(min(r.Before, end)-at, 0)]) // a gap shows in the sum
		if ended = r.Before <= end; ended && r.sum.Sum64() != r.Sum {
			c.differs = true
		}
		return ended
	})
	return len(p), nil
}

// Err fails unless it has seen the bytes of every read, and they were the same.
func (c *Check) Err() error {
	if c != nil && (c.differs || len(c.waiting)+len(c.begun) > 0) {
		return fmt.Errorf("check %s: %w", c.path, ErrGarbled)
	}
	return nil
}
