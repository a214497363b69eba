package mesh

// This file keeps the connections of HTTP between nodes, so that a node that is slow to answer is not dialled all the more.

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
)

// lateAnswerLimit is how long a connection is kept for the answer to a call that has timed out.
const lateAnswerLimit = 15 * time.Second

func newClient(d *dialer) *http.Client {
	return &http.Client{Transport: pool{&http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			name, site, _ := strings.Cut(strings.TrimSuffix(addr, ":80"), ".")
			return d.dial(ctx, ctx.Value(needlessKey{}).(chan struct{}), dialTarget{piece.Node(site + "/" + name), httpService})
		},
		DisableCompression: true,
		IdleConnTimeout:    idleLimit,
		// Each holds about 50 kB at both ends. With fewer than a site has nodes, fetching from each in turn would dial every time.
		MaxIdleConns:        withinOpenFiles(1024) / 2, // other nodes keep about as many to this one
		MaxIdleConnsPerHost: 16,
	}}}
}

type needlessKey struct{}

// A pool tells a request's dial when it is no longer needed. The transport dials for each request that finds no idle
// connection, and goes on with that when the request has ended, or has been given one that came free.
type pool struct{ *http.Transport }

func (p pool) RoundTrip(r *http.Request) (*http.Response, error) {
	needless := make(chan struct{})
	defer close(needless)
	return p.Transport.RoundTrip(r.WithContext(context.WithValue(r.Context(), needlessKey{}, needless)))
}

// callUnary makes a call. HTTP/1.1 can give one up only by closing its connection, so inside a site a call that times out
// runs on unseen until its handler, which has the same deadline, answers. On a link, a late answer may cost more than a handshake.
func callUnary[Req, Res any](ctx context.Context, client *connect.Client[Req, Res], request *Req, inSite bool) (*connect.Response[Res], error) {
	deadline, limited := ctx.Deadline()
	if !limited || !inSite || ctx.Err() != nil {
		return client.CallUnary(ctx, connect.NewRequest(request))
	}
	var (
		sent     atomic.Bool
		response *connect.Response[Res]
		err      error
	)
	calling, hangUp := context.WithCancelCause(httptrace.WithClientTrace(context.WithoutCancel(ctx),
		&httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }}))
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer hangUp(nil)
		response, err = client.CallUnary(statedDeadline{calling, deadline}, connect.NewRequest(request))
	}()
	select {
	case <-done:
	case <-ctx.Done():
		if sent.Load() && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			time.AfterFunc(lateAnswerLimit, func() { hangUp(nil) })
			return nil, connect.NewError(connect.CodeDeadlineExceeded, context.Cause(ctx))
		}
		hangUp(context.Cause(ctx))
		<-done // it may still be reading the request
	}
	return response, err
}

// A statedDeadline is sent to the handler, and does not end the context.
type statedDeadline struct {
	context.Context
	deadline time.Time
}

func (c statedDeadline) Deadline() (time.Time, bool) { return c.deadline, true }
