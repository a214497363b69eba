package fair_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"braid/internal/base/fair"
)

// A queue has requests that keep their places until they are told to go.
type queue struct {
	*testing.T
	*fair.Semaphore
	granted chan grant
	holding []grant
}

type grant struct {
	user    string
	release func()
}

func withQueue(t *testing.T, places int, test func(*queue)) {
	synctest.Test(t, func(t *testing.T) {
		test(&queue{T: t, Semaphore: fair.NewSemaphore(places), granted: make(chan grant, 100)})
	})
}

// ask makes a request for each user in turn. A user with "!" asks at a higher priority.
func (q *queue) ask(users ...string) {
	for _, user := range users {
		go func() {
			if release, err := q.Acquire(fair.For(q.Context(), strings.TrimRight(user, "!"), strings.Count(user, "!"))); err == nil {
				q.granted <- grant{user, release}
			}
		}()
		synctest.Wait()
	}
}

// expect releases so many places, the oldest first, and checks who holds places then.
func (q *queue) expect(releases int, want string) {
	q.Helper()
	for ; releases >= 0; releases-- {
		for synctest.Wait(); len(q.granted) > 0; {
			q.holding = append(q.holding, <-q.granted)
		}
		if releases > 0 {
			q.holding[0].release()
			q.holding = q.holding[1:]
		}
	}
	var users []string
	for _, g := range q.holding {
		users = append(users, g.user)
	}
	if got := strings.Join(users, " "); got != want {
		q.Fatalf("the places are held by %q, want %q", got, want)
	}
}

func TestOneUsersBacklogDelaysNoOther(t *testing.T) {
	withQueue(t, 3, func(q *queue) {
		q.ask(slices.Repeat([]string{"ann"}, 50)...)
		q.expect(0, "ann ann ann")
		q.ask("bob", "bob", "cat", "ann!")
		q.expect(0, "ann ann ann bob")
		q.expect(1, "ann ann bob cat")
		q.expect(1, "ann bob cat ann!")
		q.expect(4, "ann bob ann")
	})
}

func TestMoreUsersThanPlacesTakeTurns(t *testing.T) {
	withQueue(t, 1, func(q *queue) {
		q.ask("ann", "bob", "ann", "bob", "cat", "dan", "cat", "dan")
		q.expect(0, "ann bob")
		q.expect(2, "ann bob")
		q.expect(2, "cat dan")
		q.expect(2, "cat dan")
	})
}

func TestARequestThatGivesUpTakesNoPlace(t *testing.T) {
	withQueue(t, 1, func(q *queue) {
		q.ask("ann")
		ctx, cancel := context.WithCancel(fair.For(q.Context(), "ann", 0))
		cancel()
		if _, err := q.Acquire(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		q.ask("ann")
		q.expect(1, "ann")
	})
}
