// Package fair shares a queue between users, so that one user's 2,000 jobs do not delay
// another's one. A Semaphore shares places, such as the planner's processes, and a Meter
// shares a stream of bytes, such as a link. Task slots are shared by package lead.
package fair

import (
	"container/list"
	"context"
	"slices"
	"sync"
)

// A party is one user's work of one priority. Parties are served equally, whatever their
// priority: the waits here are short, so an urgent job need only be spared its own user's backlog.
type party struct {
	user     string
	priority int
	apart    bool
}

type partyKey struct{}

// For says whose work is done under the context. Work that is nobody's counts as one user's.
func For(ctx context.Context, user string, priority int) context.Context {
	return context.WithValue(ctx, partyKey{}, party{user: user, priority: priority})
}

// Apart has the work under a context served as another party's, so that much of it does not delay the rest of its user's.
func Apart(ctx context.Context) context.Context {
	who, _ := ctx.Value(partyKey{}).(party)
	who.apart = true
	return context.WithValue(ctx, partyKey{}, who)
}

// A Semaphore has a number of places. A free one goes to the user who holds the fewest, and
// among those to the one who was served longest ago. One user's requests go in their order.
//
// There is one spare place, for a user who holds none. Without it, one user's slow
// requests would hold everyone up for as long as the first of them took.
type Semaphore struct {
	places int

	mu       sync.Mutex
	held     int
	accounts []*account // that hold or wait; the one served longest ago first
}

type account struct {
	party
	held    int
	waiting list.List // of channels, each closed when its request is granted
}

// NewSemaphore returns a semaphore of so many places, and the spare one.
func NewSemaphore(places int) *Semaphore { return &Semaphore{places: places} }

// Acquire waits for a place, for the user that For named. The caller must release it once.
func (s *Semaphore) Acquire(ctx context.Context) (release func(), err error) {
	who, _ := ctx.Value(partyKey{}).(party)
	granted := make(chan struct{})
	s.mu.Lock()
	a := s.account(who)
	request := a.waiting.PushBack(granted)
	s.grant()
	s.mu.Unlock()

	release = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		select {
		case <-granted:
			s.held, a.held = s.held-1, a.held-1
		default:
			a.waiting.Remove(request)
		}
		s.accounts = slices.DeleteFunc(s.accounts, func(a *account) bool { return a.held+a.waiting.Len() == 0 })
		s.grant()
	}
	select {
	case <-granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// account counts a newcomer as served just now. Otherwise a user who sends one
// request after another would always be first.
func (s *Semaphore) account(who party) *account {
	if at := slices.IndexFunc(s.accounts, func(a *account) bool { return a.party == who }); at >= 0 {
		return s.accounts[at]
	}
	a := &account{party: who}
	s.accounts = append(s.accounts, a)
	return a
}

func (s *Semaphore) grant() {
	for s.held <= s.places {
		next := -1
		for i, a := range s.accounts {
			if a.waiting.Len() > 0 && (next < 0 || a.held < s.accounts[next].held) {
				next = i
			}
		}
		if next < 0 || s.held == s.places && s.accounts[next].held > 0 {
			return
		}
		a := s.accounts[next]
		s.held, a.held = s.held+1, a.held+1
		close(a.waiting.Remove(a.waiting.Front()).(chan struct{}))
		s.accounts = append(slices.Delete(s.accounts, next, next+1), a)
	}
}
