package service

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"braid/internal/ledger/tabledb"
)

const (
	// loadsAtOnce is how many loads of a table a node takes through one step at a time. More would only share the
	// site's log, until all of them timed out together and were sent again.
	loadsAtOnce = 16
	// longestTurn ends the turn of a load that waits for something else, such as a dark site, and lets it go on beside the next.
	longestTurn = 3 * time.Second
	// loadQueues is how many queues each step has. Tables share them by hash.
	loadQueues = 64
)

// A loadStep admits the loads that have come to one of their calls, in order. A load's time limits begin once it is
// admitted, and its client waits for as long as the node answers pings. So overload makes loads late, and fails none.
type loadStep [loadQueues]chan struct{}

func newLoadStep() *loadStep {
	step := new(loadStep)
	for i := range step {
		step[i] = make(chan struct{}, loadsAtOnce)
	}
	return step
}

// enter waits for a turn. The function that ends the turn may be called more than once.
func (step *loadStep) enter(ctx context.Context, table string) (leave func(), err error) {
	queue := step[crc32.ChecksumIEEE([]byte(tabledb.TableID(table)))%loadQueues]
	select {
	case queue <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	release := sync.OnceFunc(func() { <-queue })
	overdue := time.AfterFunc(longestTurn, release)
	return func() {
		overdue.Stop()
		release()
	}, nil
}
