// Package budget bounds the memory that one user's requests and answers hold at a node, whatever their protocol.
//
// Work reserves its bytes before it reads or makes them, and waits while its user has no room. One kind of work often waits for
// another: a Postgres query calls the API, and a job's watcher waits for a loader. So each kind has a queue of its own, and
// a share that no other kind can take. See journal/memory-budget.md.
package budget

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// Limit is what one user may hold at a node, apart from the kinds' shares.
	Limit = 512 << 20
	// largest is the most that one hold counts for. A larger one, such as the largest load's request, leaves room for other kinds.
	largest = Limit / 2
	// stallLimit is how long a client may take nothing while other work waits for what it holds.
	stallLimit = 10 * time.Second
	// lookGap is the time between a waiter's looks at whether any client is taking bytes.
	lookGap = 200 * time.Millisecond
	// Copies is about how often an answer's bytes are in memory: as they were read, decoded and encoded, in buffers with room to spare.
	Copies = 4
	// MaxRow bounds a row of a result, which cannot be sent in parts.
	MaxRow = Limit / Copies
)

var (
	// ErrFull means that there is no room, and that only the user can make some.
	ErrFull = fmt.Errorf("this user's connections, cursors, prepared statements and unread results would hold over %d MiB at this node; close some", Limit>>20)
	// ErrLongRow refuses a row of more than MaxRow.
	ErrLongRow = fmt.Errorf("a row of a result may have %d MiB over this protocol; select shorter values, or use `braid get`", MaxRow>>20)
)

// A Kind is work that shares a queue, so none of it may need more of the same kind in order to end.
type Kind struct {
	// share is what it may hold whatever other kinds do, and most is what it may hold at all.
	share, most int
	// lasting says that a client may keep it for as long as it likes, so that waiting may be of no use.
	lasting bool
}

var (
	// Sessions are Postgres's connections with what they keep, and Flight SQL's calls.
	Sessions = &Kind{share: Limit / 2, most: Limit, lasting: true}
	// Rows are those of a result that are on their way to such a client.
	Rows = &Kind{share: Limit / 8, most: Limit, lasting: true}
)

// NewKind makes a kind for work that ends by itself, such as the calls of one procedure.
func NewKind() *Kind { return &Kind{share: 4 << 20, most: largest} }

// Budgets has those of all users at a node. Its zero value is ready.
type Budgets struct {
	mu     sync.Mutex
	byUser map[string]*account
}

type account struct {
	mu      sync.Mutex
	total   int
	byKind  map[*Kind]int
	waiters []*waiter // the oldest first
	moved   time.Time // when a client last took a good part of an answer
}

type waiter struct {
	hold    *Hold
	bytes   int
	granted chan struct{}
}

// A Hold is the part of a user's budget that one piece of work has.
type Hold struct {
	account *account
	kind    *Kind
	bytes   int
}

// Hold makes a hold that has nothing yet.
func (b *Budgets) Hold(user string, kind *Kind) *Hold {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byUser == nil {
		b.byUser = map[string]*account{}
	}
	if b.byUser[user] == nil {
		b.byUser[user] = &account{byKind: map[*Kind]int{}}
	}
	return &Hold{account: b.byUser[user], kind: kind}
}

// Reserve waits until the hold has so many bytes in all. For a lasting kind it gives ErrFull once the user's clients have stopped taking their answers.
func (h *Hold) Reserve(ctx context.Context, bytes int) error {
	a, w := h.account, &waiter{h, min(bytes, largest), make(chan struct{})}
	a.change(func() { a.waiters = append(a.waiters, w) })
	var err error
	for stalledLooks := 0; err == nil; {
		select {
		case <-w.granted:
			return nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-time.After(lookGap):
			if stalledLooks++; !h.kind.lasting || a.isMoving() {
				stalledLooks = 0
			} else if stalledLooks == 2 { // the first may come just after this process was paused
				err = ErrFull
			}
		}
	}
	a.change(func() {
		if i := slices.Index(a.waiters, w); i >= 0 {
			a.waiters = slices.Delete(a.waiters, i, i+1)
		} else {
			err = nil
		}
	})
	return err
}

// Try is Reserve without the wait. It is for bytes that exist already, and that the caller can drop.
func (h *Hold) Try(bytes int) (err error) {
	h.account.change(func() {
		if bytes = min(bytes, largest); h.fits(bytes) {
			h.set(bytes)
		} else {
			err = ErrFull
		}
	})
	return err
}

// Settle replaces an estimate with what the work has turned out to hold. If that is too much, later work waits.
func (h *Hold) Settle(bytes int) { h.account.change(func() { h.set(min(bytes, largest)) }) }

// Release gives everything back. The hold can be used again.
func (h *Hold) Release() { h.Settle(0) }

// Moved says that a client is taking its answer, so that room is worth waiting for.
func (h *Hold) Moved() {
	h.account.mu.Lock()
	defer h.account.mu.Unlock()
	h.account.moved = time.Now()
}

// ReserveRows is Reserve for the next blocks of a result, which have so many bytes each. A block is small unless it has just one row.
func (h *Hold) ReserveRows(ctx context.Context, bytes, blocks int) error {
	if bytes > MaxRow {
		return ErrLongRow
	}
	err := h.Reserve(ctx, Copies*bytes*blocks)
	if err == nil {
		h.Moved()
	}
	return err
}

// fits and set need the lock.
func (h *Hold) fits(bytes int) bool {
	others, total := h.account.byKind[h.kind]-h.bytes, h.account.total
	if h.kind.lasting { // it may be refused, and work that ends by itself is no reason for that
		total = h.account.byKind[Sessions] + h.account.byKind[Rows]
	}
	return bytes <= h.bytes || others == 0 || others+bytes <= h.kind.share ||
		others+bytes <= h.kind.most && total-h.bytes+bytes <= Limit
}

func (h *Hold) set(bytes int) {
	h.account.total += bytes - h.bytes
	h.account.byKind[h.kind] += bytes - h.bytes
	h.bytes = bytes
}

// change runs a function under the lock, and then serves the waiters that fit, in order within each kind.
// A lasting kind has no order, since its first waiter may never fit.
func (a *account) change(apply func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	apply()
	var blocked []*Kind
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool {
		h := w.hold
		if w.bytes > h.bytes && slices.Contains(blocked, h.kind) {
			return false
		}
		if !h.fits(w.bytes) {
			if !h.kind.lasting {
				blocked = append(blocked, h.kind)
			}
			return false
		}
		h.set(w.bytes)
		close(w.granted)
		return true
	})
}

func (a *account) isMoving() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.moved) < stallLimit
}

func (a *account) hasWaiters() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.waiters) > 0
}
