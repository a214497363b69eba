package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"braid/api"
	"braid/client"
)

// A heldConn reads nothing until it is let go.
type heldConn struct {
	net.Conn
	letGo <-chan struct{}
}

func (c heldConn) Read(p []byte) (int, error) {
	<-c.letGo
	return c.Conn.Read(p)
}

func TestAHandshakeThatIsTooSlowForOneCallServesALaterOne(t *testing.T) {
	t.Parallel()
	profile := serve(t, fakeNode{submit: func(*api.SubmitRequest) {}})
	profile.Addresses = profile.Addresses[:1]
	var dials atomic.Int64
	letGo := make(chan struct{})
	c := must(client.New(profile, client.Options{Patience: 1, Dial: func(_ context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		conn, err := net.Dial(network, address)
		return heldConn{conn, letGo}, err
	}}))
	defer c.Close()
	var calling sync.WaitGroup
	for range 10 {
		calling.Go(func() {
			if _, err := c.Submit(t.Context(), &api.SubmitRequest{}); !client.IsUnavailable(err) {
				t.Errorf("a call without a connection gave %v", err)
			}
		})
	}
	calling.Wait()
	close(letGo)
	for _, err := c.Submit(t.Context(), &api.SubmitRequest{}); err != nil; _, err = c.Submit(t.Context(), &api.SubmitRequest{}) {
		if !client.IsUnavailable(err) {
			t.Fatal(err)
		}
	}
	if dials.Load() > 2 { // a process that stood still may have lost one to a ping
		t.Errorf("the calls began %d handshakes", dials.Load())
	}
}

// The server takes 250 calls on a connection, and none of these ends before all have come.
func TestMoreCallsThanAConnectionTakesRunAtOnce(t *testing.T) {
	t.Parallel()
	const calls = 600
	var came atomic.Int64
	all := make(chan struct{})
	var seen sync.Map
	c := must(client.New(serve(t, fakeNode{submit: func(req *api.SubmitRequest) {
		if _, again := seen.LoadOrStore(req.RequestId, true); !again && came.Add(1) == calls {
			close(all)
		}
		<-all
	}}), client.Options{}))
	defer c.Close()
	var calling sync.WaitGroup
	for range calls {
		calling.Go(func() {
			if _, err := c.Submit(t.Context(), &api.SubmitRequest{}); err != nil {
				t.Error(err)
			}
		})
	}
	calling.Wait()
}
