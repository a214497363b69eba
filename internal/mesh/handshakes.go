package mesh

// This file bounds the handshakes that a node gets from one peer, however slow the node is. A handshake costs as much as
// dozens of calls. If callers gave theirs up when their patience ended and began new ones, a node that had fallen
// behind would do nothing else, and would never catch up. So only a few are under way at a time, each runs to its end,
// and the next caller takes over one whose caller has left. See journal/handshake-storm.md.

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
)

const (
	// So many dials may be under way to one service of one node. Between sites they mostly wait for round trips.
	dialsInSite, dialsBetweenSites = 2, 8
	// unconnectedLimit is how long a dial counts among those while its packets get no answer. It costs the
	// peer nothing, and must not hold up other dials once the network has healed.
	unconnectedLimit = 500 * time.Millisecond
	// unclaimedLimit is how long a finished dial waits for a caller. A stream's other end waits longer for its first heartbeat.
	unclaimedLimit = time.Second
)

type dialTarget struct {
	node    piece.Node
	service string
}

// A dialQueue admits the dials to one target.
type dialQueue struct {
	slots chan struct{}
	// abandoned has the dials whose callers have left.
	abandoned chan *pendingDial
}

// A pendingDial runs apart from its caller.
type pendingDial struct {
	cancel    context.CancelFunc
	connected atomic.Bool

	done chan struct{} // closed once conn or err is set
	conn *conn
	err  error

	// unclaimed closes the connection of an abandoned dial. Whoever stops it owns the dial.
	unclaimed func() (stopped bool)
}

// A dialer has a node's queues.
type dialer struct {
	mesh *Mesh

	mu     sync.Mutex
	queues map[dialTarget]*dialQueue
}

func (r *dialer) queue(to dialTarget) *dialQueue {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queues[to] == nil {
		size := dialsBetweenSites
		if to.node.Site() == r.mesh.Self().Site() {
			size = dialsInSite
		}
		r.queues[to] = &dialQueue{slots: make(chan struct{}, size), abandoned: make(chan *pendingDial, size)}
	}
	return r.queues[to]
}

// dial is Dial for a caller that may come to need no connection. It then leaves the queue, but awaits a dial that has begun.
func (r *dialer) dial(ctx context.Context, needless <-chan struct{}, to dialTarget) (net.Conn, error) {
	limit := r.limit(to.node)
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer in %v", limit))
	defer cancel()
	for q := r.queue(to); ; {
		d, own := q.await(ctx, needless)
		if own {
			d = r.start(ctx, q, to)
		} else if d == nil {
			return nil, to.unreachable(context.Cause(ctx))
		}
		select {
		case <-d.done:
		case <-ctx.Done():
			q.abandon(d)
			return nil, to.unreachable(context.Cause(ctx))
		}
		if d.err == nil {
			return d.conn, nil
		} else if own { // another caller's failure may be stale
			return nil, d.err
		}
	}
}

// limit is how long a dial that may take a detour can last.
func (r *dialer) limit(node piece.Node) time.Duration {
	if !r.mesh.Reachable(node.Site()) {
		return darkLimit
	}
	return dialLimit
}

func (to dialTarget) unreachable(why error) error {
	if why == nil {
		why = context.Canceled
	}
	return fmt.Errorf("dial %s for %s: %w: %w", to.node, to.service, ErrUnreachable, why)
}

// await gives an abandoned dial, or else a slot for a new one, or neither if the caller has left. The abandoned
// come first, because some services keep only a node's latest connection.
func (q *dialQueue) await(ctx context.Context, needless <-chan struct{}) (d *pendingDial, slot bool) {
	for ctx.Err() == nil {
		select {
		case d = <-q.abandoned:
		default:
			select {
			case d = <-q.abandoned:
			case q.slots <- struct{}{}:
				return nil, true
			case <-needless:
				return nil, false
			case <-ctx.Done():
				return nil, false
			}
		}
		if d.unclaimed() {
			return d, false
		}
	}
	return nil, false
}

// start uses a slot that the caller has taken.
func (r *dialer) start(caller context.Context, q *dialQueue, to dialTarget) *pendingDial {
	m := r.mesh
	ctx, cancel := context.WithCancel(m.ctx)
	d := &pendingDial{cancel: cancel, done: make(chan struct{})}
	release := sync.OnceFunc(func() { <-q.slots })
	unconnected := time.AfterFunc(unconnectedLimit, release)
	ctx = WhenConnected(ctx, func() {
		unconnected.Stop()
		d.connected.Store(true)
		tellConnected(caller)
	})
	go func() {
		defer close(d.done)
		defer cancel()
		defer release()
		defer unconnected.Stop()
		var p path
		if d.conn, p, d.err = m.dial(ctx, to.node, to.service, true); d.err == nil && to.node.Site() != m.Self().Site() {
			m.watchPath(d.conn, p)
		}
	}()
	return d
}

// abandon leaves a dial to the next caller, if the peer may have begun to pay for it.
func (q *dialQueue) abandon(d *pendingDial) {
	expired, expire := context.WithCancel(context.Background())
	d.unclaimed = context.AfterFunc(expired, func() {
		if d.err == nil {
			d.conn.Close()
		}
	})
	wait := time.Duration(0)
	if d.connected.Load() {
		select {
		case q.abandoned <- d:
			wait = unclaimedLimit
		default:
		}
	}
	if wait == 0 {
		d.cancel()
	}
	go func() {
		<-d.done
		time.AfterFunc(wait, expire)
	}()
}
