package client

// This file brings a client back to its first node, which it drew at random. Otherwise all lasting clients would end
// up at the node that was the first to answer after a site's restart.

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"
)

// A client stays away for about shortestStay. That doubles each time that its first node fails it again within
// longestStay, since a node that is slow may still shake hands.
const shortestStay, longestStay = 30 * time.Second, 16 * time.Minute

// homing says when to try the first node again.
type homing struct {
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

// tryHome looks beside the call, so that no call waits for a node that is still down.
func tryHome(c *Client, at uint32, now time.Time) {
	past := at % uint32(len(c.nodes))
	if !c.homing.isDue(past != 0, now) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectLimit+handshakeLimit)
		defer cancel()
		conn, err := c.transport.DialContext(ctx, "tcp", c.addresses[0])
		if err != nil {
			return
		}
		secure := tls.Client(conn, c.greeting)
		defer secure.Close()
		if secure.HandshakeContext(ctx) == nil {
			c.current.CompareAndSwap(at, at-past+uint32(len(c.nodes)))
		}
	}()
}
