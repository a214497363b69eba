package survey

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// askLimit is when a silent site counts as dark.
	askLimit = 6 * time.Second
	// A question that outlasts askLimit by more than overrun shows that this node was paused. Its timeouts then say nothing of the others.
	overrun = time.Second
	// glance is how long to wait for a new answer while the last is at most
	// stillGood past its time.
	glance    = 400 * time.Millisecond
	stillGood = 10 * time.Second
	// forgetAfter bounds the memory that old questions take.
	forgetAfter = 10 * time.Minute
)

// A memo shares one question among all who ask it.
type memo[T any] struct {
	mu     sync.Mutex
	value  T // the last good one
	err    error
	at     time.Time
	asking chan struct{}
}

// get gives the last good answer, and the error of the last try. With a maxAge
// of 0, it waits for a new one. Ask is given the answer before.
func (m *memo[T]) get(ctx context.Context, maxAge time.Duration, ask func(context.Context, T) (T, error)) (T, error) {
	m.mu.Lock()
	age := time.Since(m.at)
	if age >= maxAge && m.asking == nil {
		m.asking = make(chan struct{})
		go m.refresh(context.WithoutCancel(ctx), ask, m.value)
	}
	asking := m.asking
	m.mu.Unlock()
	if age >= maxAge {
		var enough <-chan time.Time
		if maxAge > 0 && age < maxAge+stillGood {
			enough = time.After(glance)
		}
		select {
		case <-asking:
		case <-enough:
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.value, m.err
}

func (m *memo[T]) refresh(ctx context.Context, ask func(context.Context, T) (T, error), last T) {
	try := func() (T, error) {
		ctx, cancel := context.WithTimeout(ctx, askLimit)
		defer cancel()
		return ask(ctx, last)
	}
	began := time.Now()
	value, err := try()
	if time.Since(began) > askLimit+overrun {
		value, err = try()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.value = value
	}
	close(m.asking)
	m.err, m.at, m.asking = err, time.Now(), nil
}

func (m *memo[T]) last() (T, time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.value, m.at
}

// memos has a memo for each key that was asked for lately.
type memos[K comparable, T any] struct {
	mu  sync.Mutex
	all map[K]*memo[T]
}

func (ms *memos[K, T]) of(key K) *memo[T] {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.all == nil {
		ms.all = map[K]*memo[T]{}
	}
	if ms.all[key] == nil {
		maps.DeleteFunc(ms.all, func(_ K, m *memo[T]) bool {
			_, at := m.last()
			return !at.IsZero() && time.Since(at) > forgetAfter
		})
		ms.all[key] = new(memo[T])
	}
	return ms.all[key]
}

// askEach asks many at once. Those that fail give the zero answer.
func askEach[K, T any](all []K, ask func(K) (T, error)) []T {
	answers := make([]T, len(all))
	var asking errgroup.Group
	asking.SetLimit(64)
	for i, one := range all {
		asking.Go(func() error {
			if answer, err := ask(one); err == nil {
				answers[i] = answer
			}
			return nil
		})
	}
	asking.Wait()
	return answers
}
