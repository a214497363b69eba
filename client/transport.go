package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"braid/internal/base/pki"
)

// A node's kernel goes on accepting bytes while the node is paused, so only
// silence shows a stall. Nodes are near, so these limits can be short.
const (
	connectLimit = 2 * time.Second
	pingAfter    = time.Second
	pingLimit    = 2 * time.Second
	// handshakeLimit is as long as a node gives a handshake.
	handshakeLimit = 15 * time.Second
)

var errNoConnection = errors.New("the node did not take a connection in time")

func newTransport(authority *x509.CertPool, o Options) *http.Transport {
	dial := o.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectLimit)
			defer cancel()
			return dial(ctx, network, address)
		},
		TLSClientConfig:     &tls.Config{RootCAs: authority, ServerName: pki.ServerName, MinVersion: tls.VersionTLS13},
		TLSHandshakeTimeout: handshakeLimit,
		MaxConnsPerHost:     1, // a connection that has no room for another call no longer counts
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingLimit},
		IdleConnTimeout:     time.Minute,
	}
}

// impatient fails a request that gets no connection in time, so that its call can try another node. The handshake
// goes on, and serves a later try. If each try began its own, many clients would keep a slow node from ever finishing one.
type impatient struct{ next http.RoundTripper }

func (t impatient) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	late := time.AfterFunc(connectLimit, func() { cancel(errNoConnection) })
	defer late.Stop()
	res, err := t.next.RoundTrip(r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { late.Stop() }})))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	res.Body = cancellingBody{res.Body, cancel}
	return res, nil
}

// A cancellingBody frees its request's context when it is closed.
type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
