package client_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/lab/tier"
)

// A fakeNode records submissions, and serves one part in pieces.
type fakeNode struct {
	api.UnimplementedBraidHandler
	submit func(*api.SubmitRequest)
	read   func(offset int64) ([]byte, error)
}

func (n fakeNode) Submit(_ context.Context, req *api.SubmitRequest) (*api.Job, error) {
	n.submit(req)
	return &api.Job{RequestId: req.RequestId}, nil
}

func (n fakeNode) ReadPart(_ context.Context, req *api.ReadPartRequest, stream *connect.ServerStream[api.Chunk]) error {
	data, err := n.read(req.Offset)
	if err := stream.Send(&api.Chunk{Data: data}); err != nil {
		return err
	}
	return err
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// serve runs the node at two addresses.
func serve(t *testing.T, node api.BraidHandler) client.Profile {
	authority := must(pki.NewAuthority())
	profile := client.Profile{Authority: string(pki.PEM(authority.Certificate()))}
	for range 2 {
		routes := http.NewServeMux()
		routes.Handle(api.NewBraidHandler(node))
		server := httptest.NewUnstartedServer(routes)
		server.EnableHTTP2 = true
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*must(authority.Issue("a/0")).Certificate()}}
		server.StartTLS()
		t.Cleanup(server.Close)
		profile.Addresses = append(profile.Addresses, server.Listener.Addr().String())
	}
	return profile
}

// A deafConn loses what arrives, once it is told to. So does a paused node's peer.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestASubmissionThatIsNeverAnsweredIsRepeatedElsewhereWithItsID(t *testing.T) {
	tier.Slow(t)
	var deaf atomic.Bool
	var first, paused sync.Map
	profile := serve(t, fakeNode{submit: func(req *api.SubmitRequest) {
		first.LoadOrStore("id", req.RequestId)
		deaf.Store(true)
	}})
	c := must(client.New(profile, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if victim, _ := paused.LoadOrStore("address", address); err == nil && victim == address {
			conn = deafConn{conn, &deaf}
		}
		return conn, err
	}}))
	defer c.Close()
	job := must(c.Submit(t.Context(), &api.SubmitRequest{Sql: "SELECT 1"}))
	if id, _ := first.Load("id"); job.RequestId != id || id == "" {
		t.Errorf("the first node got the request id %q, and the second %q", id, job.RequestId)
	}
}

func TestAPartResumesAfterABreakAndStartsOverAfterWrongBytes(t *testing.T) {
	const part = "0123456789"
	broken := connect.NewError(connect.CodeUnavailable, net.ErrClosed)
	script := make(chan func(int64) ([]byte, error), 3)
	script <- func(int64) ([]byte, error) { return []byte("wrong, and too long"), nil }
	script <- func(offset int64) ([]byte, error) { return []byte(part[offset:4]), broken }
	script <- func(offset int64) ([]byte, error) { return []byte(part[max(offset, 4):]), nil }
	close(script)
	c := must(client.New(serve(t, fakeNode{read: func(offset int64) ([]byte, error) {
		if step, ok := <-script; ok {
			return step(offset)
		}
		return nil, connect.NewError(connect.CodeNotFound, net.ErrClosed)
	}}), client.Options{}))
	defer c.Close()
	hash, path := sha256.Sum256([]byte(part)), filepath.Join(t.TempDir(), "part")
	must(0, c.SavePart(t.Context(), &api.Output{Job: &api.Job{}, Parts: []*api.Part{{File: &api.File{Hash: hash[:]}}}}, 0, path))
	if got := string(must(os.ReadFile(path))); got != part {
		t.Errorf("saved %q", got)
	}
}

func TestAnotherClustersNodeIsNotTriedForEver(t *testing.T) {
	profile := serve(t, fakeNode{submit: func(*api.SubmitRequest) { t.Error("the token went to a stranger") }})
	profile.Authority = string(pki.PEM(must(pki.NewAuthority()).Certificate()))
	if _, err := must(client.New(profile, client.Options{})).Submit(t.Context(), &api.SubmitRequest{}); err == nil || client.IsUnavailable(err) {
		t.Errorf("got %v", err)
	}
}
