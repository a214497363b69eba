package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
)

// M5603.
func TestAClientReturnsToItsFirstNodeOnceThatIsBack(t *testing.T) {
	var first sync.Map
	var isDown atomic.Bool
	var dials atomic.Int64
	c := must(client.New(serve(t, fakeNode{submit: func(*api.SubmitRequest) {}}), client.Options{
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			home, _ := first.LoadOrStore("address", address)
			if home == address && isDown.Load() {
				dials.Add(1)
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}))
	submit := func() {
		must(c.Submit(t.Context(), &api.SubmitRequest{Sql: "SELECT 1"}))
		c.Close()
	}
	isDown.Store(true)
	for range 5 {
		submit()
	}
	if dials.Load() != 1 {
		t.Errorf("five calls tried the node that is down %d times", dials.Load())
	}
	isDown.Store(false)
	for deadline := time.Now().Add(time.Minute); !c.IsHome(); submit() {
		if c.Age(time.Hour); time.Now().After(deadline) {
			t.Fatal("it stays with the second node")
		}
	}
}

// turningBack turns back so many copies of a submission, each after a pause.
type turningBack struct {
	api.UnimplementedBraidHandler
	left *atomic.Int64
}

func (n turningBack) Submit(context.Context, *api.SubmitRequest) (*api.Job, error) {
	if n.left.Add(-1) < 0 {
		return new(api.Job), nil
	}
	time.Sleep(100 * time.Millisecond)
	again := connect.NewError(connect.CodeUnavailable, nil)
	again.Meta().Set(api.SinceHeader, "7")
	return nil, again
}

// M5700.
func TestACallThatWaitsForItsTurnOutlastsThePatienceForSilentNodes(t *testing.T) {
	node := turningBack{left: new(atomic.Int64)}
	node.left.Store(8)
	c := must(client.New(serve(t, node), client.Options{Patience: 700 * time.Millisecond}))
	defer c.Close()
	if _, err := c.Submit(t.Context(), &api.SubmitRequest{Sql: "SELECT 1"}); err != nil {
		t.Error(err)
	}
}
