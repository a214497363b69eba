package wan

import (
	"bufio"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// A session is a link's connections to one gateway. If one breaks, all do. The
// link's goroutine calls its methods, except for run.
type session struct {
	ctx       context.Context
	fail      context.CancelCauseFunc
	dialer    dialer
	gateway   piece.Node
	handshake time.Duration
	id        uint64
	control   net.Conn
	pings     chan ping
	lanes     []*lane
	unopened  chan *lane
	outbox    outbox
	nextLane  int
	starved   atomic.Bool // the link is waiting for a free lane
}

// A lane is one connection for batches.
type lane struct {
	index        int
	conn         net.Conn // set before free first is
	free         atomic.Bool
	used         bool
	shunnedUntil stamp
	batches      chan batch
}

func newSession(ctx context.Context, d dialer, gateway piece.Node, control, first net.Conn, handshake time.Duration) *session {
	s := &session{
		dialer: d, gateway: gateway, handshake: handshake, id: rand.Uint64(), control: control,
		pings: make(chan ping, 16), unopened: make(chan *lane, maxLanes),
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.addLane(first)
	context.AfterFunc(s.ctx, func() { abort(control); abort(first) })
	return s
}

func (s *session) close() { s.fail(nil) }

// run works the connections until the session ends, and says why it did.
func (s *session) run(heard func(reply), laneFree func()) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { s.fail(s.writePings()) })
	wg.Go(func() { s.fail(s.readReplies(heard)) })
	for {
		select {
		case l := <-s.unopened:
			wg.Go(func() { s.runLane(l, laneFree) })
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
}

func (s *session) writePings() error {
	tuneControl(s.control)
	_, err := s.control.Write(frame(hello{Session: s.id, Control: true}))
	for err == nil {
		select {
		case p := <-s.pings:
			_, err = s.control.Write(frame(p))
		case <-s.ctx.Done():
			return nil
		}
	}
	return err
}

func (s *session) readReplies(heard func(reply)) error {
	in := bufio.NewReader(s.control)
	for {
		var r reply
		if err := readMessage(in, &r); err != nil {
			return err
		}
		heard(r)
	}
}

func (s *session) runLane(l *lane, laneFree func()) {
	for l.conn == nil {
		if conn, err := s.dialer.dial(s.ctx, s.gateway); err == nil {
			l.conn = conn
			break
		}
		select {
		case <-time.After(redialEvery):
		case <-s.ctx.Done():
			return
		}
	}
	context.AfterFunc(s.ctx, func() { abort(l.conn) })
	tuneLane(l.conn, l.index)
	_, err := l.conn.Write(frame(hello{Session: s.id}))
	for err == nil {
		if l.free.Store(true); s.starved.Swap(false) {
			laneFree()
		}
		select {
		case b := <-l.batches:
			err = writeBatch(l.conn, b)
		case <-s.ctx.Done():
			return
		}
	}
	s.fail(err)
}

func (s *session) addLane(conn net.Conn) {
	l := &lane{index: len(s.lanes), conn: conn, batches: make(chan batch, 1)}
	s.lanes = append(s.lanes, l)
	s.unopened <- l
}

// widen opens lanes until there are so many.
func (s *session) widen(lanes int) {
	for len(s.lanes) < lanes {
		s.addLane(nil)
	}
}

// freeLane takes the lanes in turn, passing over those in which a batch would
// have to wait: every later batch would then wait for it at the receiver. A lane
// that was stuck lately comes last, and except never. It also says how much of
// the weight to put in.
func (s *session) freeLane(now stamp, weight int, except *lane) (*lane, int) {
	s.starved.Store(true)
	var best *lane
	var bestRoom int
	for range s.lanes {
		s.nextLane = (s.nextLane + 1) % len(s.lanes)
		l := s.lanes[s.nextLane]
		if l == except || !l.free.Load() {
			continue
		}
		room := math.MinInt
		if now >= l.shunnedUntil {
			room = roomIn(l.conn)
		}
		if best == nil || room > bestRoom {
			best, bestRoom = l, room
		}
		if bestRoom >= weight {
			break
		}
	}
	if best != nil {
		s.starved.Store(false)
	}
	return best, min(weight, max(bestRoom, leastBatch))
}

// send needs a lane that is free.
func (l *lane) send(b batch) {
	l.used = true
	l.free.Store(false)
	l.batches <- b
}

func (s *session) stranded() (bytes int64) {
	for _, l := range s.lanes {
		if l.used {
			bytes += stranded(l.conn)
		}
	}
	return bytes
}

// ping drops the ping if the control connection is stuck.
func (s *session) ping(p ping) {
	select {
	case s.pings <- p:
	default:
	}
}

// abort closes a connection and throws away what it has not sent, which would
// otherwise cross the link for nobody.
func abort(conn net.Conn) {
	if socket := mesh.TCP(conn); socket != nil {
		_ = socket.SetLinger(0)
	}
	_ = conn.Close()
}
