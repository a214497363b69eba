// Package client is braid's Go client.
//
// A Client talks to one node at a time, and moves to the next of its profile
// when that one dies, stalls or cannot reach the ledger. Every call is safe to
// repeat, so the client repeats it until it is answered, its context ends or
// its patience runs out. Once it is answered, no earlier try can change anything.
// After an error that IsUnavailable, a change may or may not have been made, but it
// cannot undo a later one. Other errors are *connect.Error, or local.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
)

// longestPause is between rounds of a profile's addresses.
const longestPause = time.Second

// Options are what a profile does not say. The zero value is fine.
type Options struct {
	// Dial replaces the ordinary TCP dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Patience is how long a call goes on trying while no node can serve it.
	// Zero is until its context ends.
	Patience time.Duration
	// LateSites, if set, is told when a job that Wait follows without progress comes
	// to wait for a site's input. It is called from the goroutine that called Wait.
	LateSites func(*api.JobStatus)
	// BackupLacks, if set, is told of the sites that were out of reach for Backup, whose newest loads it may lack.
	BackupLacks func(sites []string)
}

// A Client is safe for concurrent use.
type Client struct {
	site      string
	patience  time.Duration
	lateSites func(*api.JobStatus)
	lacks     func(sites []string)
	transport *http.Transport
	signed    http.RoundTripper
	addresses []string
	nodes     []api.BraidClient
	current   atomic.Uint32 // modulo len(nodes): the node that calls go to
	homing    homing
}

// New makes a client. It connects at the first call.
func New(p Profile, o Options) (*Client, error) {
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM([]byte(p.Authority)) {
		return nil, errors.New("profile: authority is not a PEM certificate")
	}
	if len(p.Addresses) == 0 {
		return nil, errors.New("profile: addresses is empty; list some nodes as host:port")
	}
	c := &Client{site: p.Site, patience: o.Patience, lateSites: o.LateSites, lacks: o.BackupLacks, transport: newTransport(authority, o)}
	c.addresses, c.signed = slices.Clone(p.Addresses), bearer{p.Token, impatient{c.transport}}
	// Each client has an order of its own, so that those of a node that fails do not all go to the same one.
	rand.Shuffle(len(c.addresses), reflect.Swapper(c.addresses))
	c.homing.greet = greeting(c.transport, c.addresses[0])
	signed := api.WithVersion(&http.Client{Transport: c.signed})
	for _, address := range c.addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("profile: %w; write it as host:port", err)
		}
		c.nodes = append(c.nodes, api.NewBraidClient(signed, "https://"+address))
	}
	return c, nil
}

// Site is where the client loads and seals data.
func (c *Client) Site() string { return c.site }

// Close frees the client's connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// callHeaders are api.CallHeader and api.SinceHeader.
type callHeaders struct{ id, since string }

type callKey struct{}

// bearer adds a token to each request, and the id of its call.
type bearer struct {
	token string
	next  http.RoundTripper
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	if call, ok := r.Context().Value(callKey{}).(callHeaders); ok {
		r.Header.Set(api.CallHeader, call.id)
		r.Header.Set(api.SinceHeader, call.since)
	}
	return b.next.RoundTrip(r)
}

// IsUnavailable reports whether the error says only that no node could serve
// the call, so that it may work later.
func IsUnavailable(err error) bool {
	refused, ok := errors.AsType[*connect.Error](err)
	if !ok || isStranger(err) {
		return false
	}
	switch refused.Code() {
	case connect.CodeUnavailable, connect.CodeCanceled, connect.CodeDeadlineExceeded: // as from a node that is stopping
		return true
	}
	return !connect.IsWireError(refused)
}

func isStranger(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// try runs the call at one node after another until one of them answers it.
func (c *Client) try(ctx context.Context, patience time.Duration, call func(api.BraidClient) error) error {
	start, pause := time.Now(), 20*time.Millisecond
	for failures := 1; ; failures++ {
		at := c.homing.try(&c.current, uint32(len(c.nodes)))
		err := call(c.nodes[at%uint32(len(c.nodes))])
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if isStranger(err) {
			return fmt.Errorf("%s has no valid certificate of this profile's cluster; check the profile, and the clocks: %w", c.addresses[at%uint32(len(c.nodes))], err)
		}
		if !IsUnavailable(err) {
			return err
		}
		c.current.CompareAndSwap(at, at+1)
		if patience > 0 && time.Since(start) > patience {
			return fmt.Errorf("no node could answer for %v: %w", patience, err)
		}
		if failures%len(c.nodes) == 0 {
			if !sleep(ctx, pause) {
				return fmt.Errorf("%w, after: %w", context.Cause(ctx), err)
			}
			pause = min(2*pause, longestPause)
		}
	}
}

// sleep lasts about so long, so that clients that failed together do not return together. It reports false if the
// context ends first.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause/2 + rand.N(pause)):
		return true
	}
}

// mostTurnedBack is how often a call is sent again at once because others have overtaken it. After that it pauses first.
const mostTurnedBack = 8

// patienceInQueue multiplies the patience for such a call, since a node does answer it, and others go before it.
const patienceInQueue = 10

// ask makes a call that has one answer, given as a method of api.BraidClient.
func ask[Req proto.Message, Res any](ctx context.Context, c *Client, method func(api.BraidClient, context.Context, Req) (Res, error), req Req) (res Res, err error) {
	if _, err := proto.Marshal(req); err != nil { // as for text that is not UTF-8; no node would do better
		return res, err
	}
	call := callHeaders{id: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), since: "0"}
	err = c.try(ctx, c.patience, func(node api.BraidClient) error {
		for tries, began := 1, time.Now(); ; tries++ {
			res, err = method(node, context.WithValue(ctx, callKey{}, call), req)
			turnedBack, ok := errors.AsType[*connect.Error](err)
			if !ok || turnedBack.Meta().Get(api.SinceHeader) == "" {
				return err
			}
			call.since = turnedBack.Meta().Get(api.SinceHeader)
			isStarved := c.patience > 0 && time.Since(began)/patienceInQueue > c.patience
			if tries%mostTurnedBack == 0 && (isStarved || !sleep(ctx, longestPause/4)) {
				return err
			}
		}
	})
	return res, err
}
