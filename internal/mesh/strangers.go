package mesh

// This file bounds what someone without credentials can make a node hold. A connection is a stranger's until
// it has shown a node's certificate or a user's token, which a rightful caller does within milliseconds. So
// when there are too many, the oldest of the address that has the most is closed. Refusing the newest would let a few idle
// ones lock everybody out, and closing the oldest of all would let one fast caller cut off those who are far away.

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxHandshakes leaves room for every node of a large site to call at once.
	maxHandshakes = 4096
	// maxStrangers and maxStrangersRequests are for those that come as users do. Each holds some tens of kilobytes.
	maxStrangers, maxStrangersRequests = 512, 1024
	// maxHandshakeBytes and maxStrangersBytes bound what those connections have sent, since any of it may still be held.
	maxHandshakeBytes, maxStrangersBytes = 16 << 20, 64 << 20
	// requestBytes is added for each request of HTTP/2. The server answers some without asking a handler, and
	// holds any answer that its caller will not take, so counting in handlers misses those.
	requestBytes = 32 << 10
	// strangerLimit is longer than a join may take, which is the slowest thing that needs no user's token.
	strangerLimit = 45 * time.Second
)

// withinOpenFiles keeps a lobby to a quarter of the process's limit on open files, so that strangers cannot take those that its disks need.
func withinOpenFiles(connections int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return connections
	}
	return int(min(uint64(connections), limit.Cur/4))
}

// A lobby has the connections of strangers.
type lobby struct {
	capacity, maxBytes int

	mu       sync.Mutex
	visitors []*visitor // the oldest first
	byHost   map[string]int
	requests int
	bytes    int
}

func newLobby(capacity, maxBytes int) *lobby {
	return &lobby{capacity: capacity, maxBytes: maxBytes, byHost: map[string]int{}}
}

type visitor struct {
	lobby    *lobby
	conn     net.Conn
	host     string
	tab      *tab // nil unless it speaks HTTP
	timer    *time.Timer
	requests int // that are being answered
	bytes    int
	left     atomic.Bool // it is set under the lock
}

func (l *lobby) enter(conn net.Conn) *visitor {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // it is a TCP connection's
	v := &visitor{lobby: l, conn: conn, host: host}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.visitors) == l.capacity {
		l.expel(slices.MaxFunc(l.visitors, func(a, b *visitor) int { return cmp.Compare(l.byHost[a.host], l.byHost[b.host]) }))
	}
	l.visitors = append(l.visitors, v)
	l.byHost[host]++
	v.timer = time.AfterFunc(strangerLimit, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.expel(v)
	})
	return v
}

// expel and remove need the lock.
func (l *lobby) expel(v *visitor) {
	if !v.left.Load() {
		l.remove(v)
		go v.conn.Close()
	}
}

func (l *lobby) remove(v *visitor) {
	if !v.left.Load() {
		v.timer.Stop()
		v.left.Store(true)
		l.requests, l.bytes = l.requests-v.requests, l.bytes-v.bytes
		l.visitors = slices.DeleteFunc(l.visitors, func(other *visitor) bool { return other == v })
		if l.byHost[v.host]--; l.byHost[v.host] == 0 {
			delete(l.byHost, v.host)
		}
	}
}

// leave is for a connection that has proved itself, or has ended.
func (v *visitor) leave() {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	v.lobby.remove(v)
}

// count notes that requests have begun or ended. If there are too many, the connection with the most is closed.
func (v *visitor) count(change int) {
	l := v.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if v.left.Load() {
		return
	}
	v.requests += change
	if l.requests += change; l.requests > maxStrangersRequests {
		l.expel(slices.MaxFunc(l.visitors, func(a, b *visitor) int { return cmp.Compare(a.requests, b.requests) }))
	}
}

// weigh notes bytes that the node may now hold. If there are too many, the connection with the most is closed.
func (v *visitor) weigh(bytes int) {
	if v.left.Load() { // as for nearly all reads, which so need no lock
		return
	}
	l := v.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if !v.left.Load() {
		v.bytes, l.bytes = v.bytes+bytes, l.bytes+bytes
	}
	for l.bytes > l.maxBytes {
		l.expel(slices.MaxFunc(l.visitors, func(a, b *visitor) int { return cmp.Compare(a.bytes, b.bytes) }))
	}
}

type visitorKey struct{}

// visitorOf finds the place in the lobby of a connection that came as a user's.
func visitorOf(c net.Conn) *visitor {
	if multiplexed, ok := c.(*http2Conn); ok {
		return multiplexed.visitor
	}
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	if peeked, ok := c.(*peekedSocket); ok {
		return peeked.visitor
	}
	return nil
}

// countingStrangers counts the requests on connections that have shown no token yet, and charges all for their answers.
func countingStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitorKey{}).(*visitor)
		v.count(+1)
		defer v.count(-1)
		next.ServeHTTP(chargedWriter{w, v.tab}, r)
	})
}

// Vouch says that a request to a public handler has a user's token. Unless that is said of one, its connection is soon closed.
func Vouch(ctx context.Context, user string) {
	if v, ok := ctx.Value(visitorKey{}).(*visitor); ok {
		v.leave()
		v.tab.chargeTo(user)
	}
}

// VouchFor says the same of a connection from Postgres, whose server keeps its own accounts.
func VouchFor(c net.Conn) {
	if v := visitorOf(c); v != nil {
		v.leave()
	}
}
