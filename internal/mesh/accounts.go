package mesh

// This file bounds what one user's HTTP connections can make a node hold: requests that never end,
// and answers that are never taken. Beyond the budget, that user's heaviest connection is closed.
// These bytes are held before any handler runs, so they cannot wait for room. Package budget bounds what the handlers hold.

import (
	"encoding/binary"
	"net"
	"net/http"
	"sync"
)

const (
	// userBudget has room for some 4,000 open requests. A night has a few hundred.
	userBudget = 512 << 20
	// connectionBytes and openRequestBytes allow for buffers, goroutines and what a handler works on.
	connectionBytes, openRequestBytes = 128 << 10, 128 << 10
	// bodyBytes is the most that counts of a request's body. A longer one goes to disk as it comes.
	bodyBytes = 512 << 10
	// The server queues up to maxReplies frames, such as the answers to pings, for a caller who reads nothing.
	maxReplies, replyBytes = 10_000, 96
)

// accounts has each user's connections.
type accounts struct {
	mu     sync.Mutex
	byUser map[string]*account
}

type account struct {
	tabs  map[*tab]bool
	bytes int
}

// A tab is what one connection holds. It counts for the first user whose token the connection shows.
type tab struct {
	accounts *accounts
	conn     net.Conn
	user     string
	bytes    int
	closed   bool
}

func (a *accounts) open(conn net.Conn) *tab {
	return &tab{accounts: a, conn: conn, bytes: connectionBytes}
}

func (t *tab) chargeTo(user string) {
	a := t.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.closed || t.user != "" {
		return
	}
	if a.byUser == nil {
		a.byUser = map[string]*account{}
	}
	if a.byUser[user] == nil {
		a.byUser[user] = &account{tabs: map[*tab]bool{}}
	}
	t.user, a.byUser[user].tabs[t] = user, true
	if a.byUser[user].add(t.bytes); !t.closed && len(a.byUser[user].tabs) > withinOpenFiles(userBudget/connectionBytes) {
		a.byUser[user].remove(t)
		go t.conn.Close()
	}
}

// charge takes a negative number for bytes that are no longer held.
func (t *tab) charge(bytes int) {
	t.accounts.mu.Lock()
	defer t.accounts.mu.Unlock()
	if t.bytes += bytes; t.user != "" && !t.closed {
		t.accounts.byUser[t.user].add(bytes)
	}
}

func (t *tab) close() {
	t.accounts.mu.Lock()
	defer t.accounts.mu.Unlock()
	if t.user != "" && !t.closed {
		t.accounts.byUser[t.user].remove(t)
	}
	t.closed = true
}

// add and remove need the lock.
func (a *account) add(bytes int) {
	for a.bytes += bytes; a.bytes > userBudget; {
		var heaviest *tab
		for t := range a.tabs {
			if heaviest == nil || t.bytes > heaviest.bytes {
				heaviest = t
			}
		}
		a.remove(heaviest)
		go heaviest.conn.Close()
	}
}

func (a *account) remove(t *tab) {
	delete(a.tabs, t)
	a.bytes, t.closed = a.bytes-t.bytes, true
}

// A chargedWriter charges for an answer's bytes while they wait for the caller.
type chargedWriter struct {
	http.ResponseWriter
	tab *tab
}

func (w chargedWriter) Write(b []byte) (int, error) {
	w.tab.charge(len(b))
	defer w.tab.charge(-len(b))
	return w.ResponseWriter.Write(b)
}

func (w chargedWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Unwrap is for http.ResponseController.
func (w chargedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// An http2Conn follows the frames that begin and end requests. It hides its TLS from the server, which would otherwise read past it.
type http2Conn struct {
	net.Conn
	visitor       *visitor
	read, written frames

	mu     sync.Mutex
	open   map[uint32]int // the bytes of each request's body, by its stream
	newest uint32
	owed   int // frames read that may need a reply, less those written since
}

const (
	dataFrame, headersFrame, resetFrame = 0, 1, 3
	endsStream                          = 1 // a flag of the first two
)

func newHTTP2Conn(secure net.Conn, v *visitor) *http2Conn {
	const preface = 24
	return &http2Conn{Conn: secure, visitor: v, read: frames{skip: preface}, open: map[uint32]int{}}
}

func (c *http2Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read.scan(b[:n], func(kind, _ byte, stream uint32, length int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		switch body, isOpen := c.open[stream]; {
		case kind == headersFrame && stream > c.newest:
			c.open[stream], c.newest = 0, stream
			c.visitor.weigh(requestBytes)
			c.visitor.tab.charge(openRequestBytes)
		case kind == dataFrame && isOpen:
			if body < bodyBytes {
				c.open[stream] += length
				c.visitor.tab.charge(length)
			}
		case c.owed < maxReplies:
			c.owed++
			c.visitor.tab.charge(replyBytes)
		}
		if kind == resetFrame {
			c.end(stream)
		}
	})
	return n, err
}

func (c *http2Conn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.written.scan(b[:n], func(kind, flags byte, stream uint32, _ int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.owed > 0 {
			c.owed--
			c.visitor.tab.charge(-replyBytes)
		}
		if kind == resetFrame || kind <= headersFrame && flags&endsStream != 0 {
			c.end(stream)
		}
	})
	return n, err
}

// end needs the lock.
func (c *http2Conn) end(stream uint32) {
	if body, isOpen := c.open[stream]; isOpen {
		delete(c.open, stream)
		c.visitor.tab.charge(-openRequestBytes - body)
	}
}

// frames finds the headers of HTTP/2's frames in the bytes of one direction.
type frames struct {
	skip   int    // the bytes before the next header
	header []byte // what has come of it
}

func (f *frames) scan(b []byte, each func(kind, flags byte, stream uint32, length int)) {
	const headerSize = 9
	for len(b) > f.skip {
		b, f.header, f.skip = b[f.skip+1:], append(f.header, b[f.skip]), 0
		if h := f.header; len(h) == headerSize {
			f.skip, f.header = int(binary.BigEndian.Uint32(h)>>8), h[:0]
			each(h[3], h[4], binary.BigEndian.Uint32(h[5:])&(1<<31-1), f.skip)
		}
	}
	f.skip -= len(b)
}
