package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
)

// A holdingNode names some holders, and takes any split.
type holdingNode struct {
	api.UnimplementedBraidHandler
	holders *[]string
}

func (n holdingNode) BeginLoad(context.Context, *api.BeginLoadRequest) (*api.BeginLoadResponse, error) {
	return &api.BeginLoadResponse{Load: &api.Load{}, Holders: *n.holders}, nil
}

func (holdingNode) PutSplit(_ context.Context, stream *connect.ClientStream[api.PutSplitRequest]) (*api.PutSplitResponse, error) {
	for stream.Receive() {
	}
	return new(api.PutSplitResponse), stream.Err()
}

func TestALargeSplitGoesToItsHolderIfThatIsInReach(t *testing.T) {
	var holders []string
	profile := serve(t, holdingNode{holders: &holders})
	entry, holder := profile.Addresses[0], profile.Addresses[1]
	for name, c := range map[string]struct {
		size             int
		holders, dialled []string
	}{
		"small splits":      {1000, []string{holder}, []string{entry}},
		"large ones":        {2 << 20, []string{holder}, []string{entry, holder}},
		"a dead holder":     {2 << 20, []string{"x:1", holder}, []string{entry, "x:1", holder}},
		"behind a firewall": {2 << 20, []string{"x:1", "x:2", "x:3", "x:4"}, []string{entry, "x:1", "x:2", "x:3"}},
	} {
		var mu sync.Mutex
		var dialled []string
		holders, profile.Addresses = c.holders, []string{entry}
		loader := must(client.New(profile, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			mu.Lock()
			defer mu.Unlock()
			if dialled = append(dialled, address); address != entry && address != holder {
				return nil, errors.New("out of reach")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}}))
		load := must(loader.BeginLoad(t.Context(), &api.BeginLoadRequest{}))
		for index := range 6 {
			must(load.Put(t.Context(), index, bytes.NewReader(make([]byte, c.size))))
		}
		if loader.Close(); !slices.Equal(dialled, c.dialled) {
			t.Errorf("%s: it dialled %v, want %v", name, dialled, c.dialled)
		}
	}
}
