package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func queueOf(load tabledb.Load) string { return "turn/" + string(load.ID[len("load-"):][:16]) + "/" }

func TestAWriterThatRunsOutOfTimeLeavesTheQueue(t *testing.T) {
	f := setUp(t)
	queue, other := queueOf(f.load("t", "a", file{"x", "day=1"})), f.near()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f.kv.overtake.Store(new(sync.OnceFunc(func() { other.load("t", "b", file{"y", "day=2"}) })))
	f.kv.lose.Store(new(func() { cancel() })) // just as its write has lost the race, and so taken a place
	f.is(errOf(f.DropAsOf(ctx, "t", tabledb.Selection{Partition: "day=1"}, 0)), core.ErrUnavailable)
	for ok(f.kv.Get(f.ctx, queue, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count > 0 {
		time.Sleep(10 * time.Millisecond) // until the fixture's context ends
	}
}

func TestAllTheWritersOfADeadNodeLoseTheirPlacesAtOnce(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	queue := queueOf(f.load("t", "a", file{"x", ""}))
	for i := range 100 {
		f.forge(fmt.Sprint(queue, "c/0/", i), nil)
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute) // and one at a time they would take five
	defer cancel()
	ok(f.DropAsOf(ctx, "t", tabledb.Selection{}, 0))
}
