package client

// This file brings a client back to its first node, which it drew at random. Otherwise all lasting clients would end
// up at the node that was the first to answer after a site's restart.

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A client stays away for about shortestStay. That doubles each time that its first node fails it again within
// longestStay, since a node that is slow may still shake hands.
const shortestStay, longestStay = 30 * time.Second, 16 * time.Minute

// homing says when to try the first node again.
type homing struct {
	greet func() error

	mu sync.Mutex
	// due is zero unless the client is known to be away.
	due      time.Time
	stay     time.Duration
	returned time.Time
}

// isDue is called before each try, and reports whether to see if the first node is back.
func (h *homing) isDue(isAway bool, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case !isAway:
		if !h.due.IsZero() {
			h.due, h.returned = time.Time{}, now
		}
		return false
	case h.due.IsZero():
		if h.stay = min(2*h.stay, longestStay); now.Sub(h.returned) > longestStay {
			h.stay = shortestStay
		}
	case now.Before(h.due):
		return false
	}
	isDue := !h.due.IsZero()
	h.due = now.Add(h.stay/2 + rand.N(h.stay))
	return isDue
}

// try looks beside the call, so that no call waits for a node that is still down. It gives the client's current node.
func (h *homing) try(current *atomic.Uint32, nodes uint32) (at uint32) {
	if at = current.Load(); h.isDue(at%nodes != 0, time.Now()) {
		go func() {
			if h.greet() == nil {
				current.CompareAndSwap(at, at-at%nodes+nodes)
			}
		}()
	}
	return at
}

// greeting gives a test of whether a node shakes hands. It copies the settings, since a transport changes its own.
func greeting(transport *http.Transport, address string) func() error {
	config := transport.TLSClientConfig.Clone()
	return func() error {
		ctx, cancel := context.WithTimeout(context.Background(), connectLimit+handshakeLimit)
		defer cancel()
		conn, err := transport.DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		secure := tls.Client(conn, config)
		defer secure.Close()
		return secure.HandshakeContext(ctx)
	}
}
