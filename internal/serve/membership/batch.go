package membership

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	largestBatch = 128
	// batchesAtOnce is few because the writes to one table make each other start again, and its large loads are a batch each.
	batchesAtOnce = 4
)

type result[T any] struct {
	value T
	err   error
}

// A batcher runs one batch at a time for each key, of the requests that have come meanwhile. It waits for no batch to fill.
type batcher[In, Out any] struct {
	run   func(context.Context, []In) []result[Out]
	turns *semaphore.Weighted

	mu     sync.Mutex
	queues map[string]*queue[In, Out]
}

type queue[In, Out any] struct {
	running chan struct{} // a lock
	waiting []*queued[In, Out]
	callers int
}

type queued[In, Out any] struct {
	in    In
	ended chan result[Out]
}

func newBatcher[In, Out any](run func(context.Context, []In) []result[Out]) *batcher[In, Out] {
	return &batcher[In, Out]{run: run, turns: semaphore.NewWeighted(batchesAtOnce), queues: map[string]*queue[In, Out]{}}
}

// do has a request run in some batch. Each batch runs under the context of one caller, so the others may fail if that ends.
func (b *batcher[In, Out]) do(ctx context.Context, key string, in In) (none Out, err error) {
	own := &queued[In, Out]{in, make(chan result[Out], 1)}
	q := b.enter(key, own)
	defer b.leave(key, own)
	for ctx.Err() == nil {
		select {
		case r := <-own.ended:
			return r.value, r.err
		case q.running <- struct{}{}:
			if len(own.ended) == 0 {
				b.runBatch(ctx, q)
			}
			<-q.running
		case <-ctx.Done():
		}
	}
	return none, ctx.Err()
}

func (b *batcher[In, Out]) enter(key string, own *queued[In, Out]) *queue[In, Out] {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.queues[key] == nil {
		b.queues[key] = &queue[In, Out]{running: make(chan struct{}, 1)}
	}
	q := b.queues[key]
	q.waiting, q.callers = append(q.waiting, own), q.callers+1
	return q
}

func (b *batcher[In, Out]) leave(key string, own *queued[In, Out]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := b.queues[key]
	q.waiting = slices.DeleteFunc(q.waiting, func(other *queued[In, Out]) bool { return other == own })
	if q.callers--; q.callers == 0 {
		delete(b.queues, key)
	}
}

// runBatch needs the queue's lock, and a request of its caller's among those that wait.
func (b *batcher[In, Out]) runBatch(ctx context.Context, q *queue[In, Out]) {
	if b.turns.Acquire(ctx, 1) != nil {
		return
	}
	defer b.turns.Release(1)
	b.mu.Lock()
	batch := slices.Clone(q.waiting[:min(len(q.waiting), largestBatch)])
	q.waiting = q.waiting[len(batch):]
	b.mu.Unlock()
	ins := make([]In, len(batch))
	for i, request := range batch {
		ins[i] = request.in
	}
	for i, r := range b.run(ctx, ins) {
		batch[i].ended <- r
	}
}
