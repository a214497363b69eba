package wan

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const (
	// A sender pings every second, so one that is silent this long has gone.
	senderSilence = 10 * time.Second
	maxAnswers    = 128 // in one reply
	// Only a fast link has batches of bulky bytes, which are worth a buffer for each lane and a goroutine for each write.
	bulky = 64 << 10
)

var errOverrun = errors.New("the sender overran its window")

// A receiver is the far end of all links that lead to this node.
type receiver struct {
	depot *depot
	start time.Time

	mu       sync.Mutex
	sessions map[piece.Node]*inflow
	opened   chan struct{} // closed when a session opens
}

func newReceiver(d *depot) *receiver {
	return &receiver{depot: d, start: time.Now(), sessions: map[piece.Node]*inflow{}, opened: make(chan struct{})}
}

func (r *receiver) serve(ctx context.Context, listener net.Listener) {
	var wg sync.WaitGroup
	defer r.depot.close()
	defer wg.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		wg.Go(func() {
			defer abort(conn)
			defer context.AfterFunc(ctx, func() { abort(conn) })()
			if err := r.admit(ctx, conn); err != nil {
				slog.Debug("incoming link closed", "from", mesh.Peer(conn), "why", err)
			}
		})
	}
}

func (r *receiver) admit(ctx context.Context, conn net.Conn) error {
	in := bufio.NewReader(conn)
	var h hello
	_ = conn.SetReadDeadline(time.Now().Add(senderSilence))
	if err := readMessage(in, &h); err != nil {
		return err
	}
	_ = conn.SetReadDeadline(time.Time{})
	if h.Control {
		return r.runSession(ctx, h.Session, conn, in)
	}
	f, err := r.find(ctx, mesh.Peer(conn), h.Session)
	if err != nil {
		return err
	}
	defer context.AfterFunc(f.ctx, func() { abort(conn) })()
	for err == nil {
		var b *batch
		if b, err = readBatch(in); err == nil {
			if len(b.bytes) >= bulky {
				mesh.ReadAhead(conn)
			}
			err = f.take(b)
		}
	}
	f.fail(err)
	return err
}

// find waits for a lane's session, whose hello may be the later one.
func (r *receiver) find(ctx context.Context, from piece.Node, id uint64) (*inflow, error) {
	ctx, cancel := context.WithTimeout(ctx, senderSilence)
	defer cancel()
	for {
		r.mu.Lock()
		f, opened := r.sessions[from], r.opened
		r.mu.Unlock()
		if f != nil && f.id == id {
			return f, nil
		}
		select {
		case <-opened:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *receiver) runSession(ctx context.Context, id uint64, control net.Conn, in *bufio.Reader) error {
	f := newInflow(ctx, id, r.start)
	defer close(f.ended)
	r.mu.Lock()
	old := r.sessions[mesh.Peer(control)]
	r.sessions[mesh.Peer(control)] = f
	close(r.opened)
	r.opened = make(chan struct{})
	r.mu.Unlock()

	var wg sync.WaitGroup
	defer wg.Wait()
	tuneControl(control)
	context.AfterFunc(f.ctx, func() { abort(control) })
	wg.Go(func() { f.fail(f.readPings(control, in)) })
	wg.Go(func() { f.fail(f.writeReplies(control)) })
	if old != nil { // its half-received files must be set aside before they are asked for
		old.fail(nil)
		<-old.ended
	}
	u := r.depot.unpacker(f.answer)
	defer u.close()
	for b := f.nextBatch(); b != nil; b = f.nextBatch() {
		if err := u.apply(b); err != nil {
			f.fail(err)
			break
		}
		if slices.ContainsFunc(b.writes, write.isUnderWay) {
			wg.Go(func() { f.release(b) })
		} else {
			f.release(b)
		}
	}
	return context.Cause(f.ctx)
}

// An inflow is the receiving end of a session. It puts batches in order, and
// reports on their arrival whether or not the disk keeps up.
type inflow struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	id      uint64
	start   time.Time
	ended   chan struct{}
	inOrder chan struct{} // the next batch may have come
	toSay   chan struct{}

	mu       sync.Mutex
	batches  map[uint64]*batch
	nextSeq  uint64
	tally    report
	reportBy stamp // even if no ping comes
	interval time.Duration
	unsaid   reply
}

func newInflow(ctx context.Context, id uint64, start time.Time) *inflow {
	f := &inflow{
		id: id, start: start, ended: make(chan struct{}), inOrder: make(chan struct{}, 1), toSay: make(chan struct{}, 1),
		batches: map[uint64]*batch{}, tally: report{Delay: math.MaxInt64}, interval: idlePing,
	}
	f.ctx, f.fail = context.WithCancelCause(ctx)
	return f
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (f *inflow) readPings(control net.Conn, in *bufio.Reader) error {
	for {
		var p ping
		_ = control.SetReadDeadline(time.Now().Add(senderSilence))
		if err := readMessage(in, &p); err != nil {
			return err
		}
		f.mu.Lock()
		f.interval = p.Next
		f.note(p.Sent, true)
		f.mu.Unlock()
	}
}

func (f *inflow) take(b *batch) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if b.Seq < f.nextSeq || f.batches[b.Seq] != nil {
		return nil // it was late, and was sent again
	}
	if f.tally.Waiting > maxUnapplied+maxBatch {
		return errOverrun
	}
	f.batches[b.Seq] = b
	for f.batches[f.tally.Missing] != nil {
		f.tally.Missing++
	}
	f.tally.Received += int64(b.weight())
	f.tally.Waiting += int64(b.weight())
	f.note(b.Sent, false)
	nudge(f.inOrder)
	return nil
}

// note counts an arrival, and reports if it was a ping or a ping is overdue.
func (f *inflow) note(sent stamp, isPing bool) {
	now := time.Since(f.start)
	f.tally.Delay = min(f.tally.Delay, now-sent)
	if isPing || now >= f.reportBy {
		f.tally.At, f.tally.Echo, f.tally.Pinged = now, sent, isPing
		f.unsaid.Report = new(f.tally)
		f.tally.Delay, f.reportBy = math.MaxInt64, now+2*f.interval
		nudge(f.toSay)
	}
}

// nextBatch returns nil once the session has ended and no more are in order.
func (f *inflow) nextBatch() *batch {
	for {
		f.mu.Lock()
		b := f.batches[f.nextSeq]
		if b != nil {
			delete(f.batches, f.nextSeq)
			f.nextSeq++
		} else if f.ctx.Err() != nil {
			clear(f.batches)
		}
		f.mu.Unlock()
		if b != nil || f.ctx.Err() != nil {
			return b
		}
		select {
		case <-f.inOrder:
		case <-f.ctx.Done():
		}
	}
}

// release counts a batch as applied, once its bytes have been written.
func (f *inflow) release(b *batch) {
	for _, w := range b.writes {
		<-w
	}
	giveBack(b.bytes)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tally.Waiting -= int64(b.weight())
}

func (f *inflow) answer(a answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsaid.Answers = append(f.unsaid.Answers, a)
	nudge(f.toSay)
}

func (f *inflow) writeReplies(control net.Conn) error {
	for {
		select {
		case <-f.toSay:
		case <-f.ctx.Done():
			return nil
		}
		f.mu.Lock()
		r := f.unsaid
		if f.unsaid = (reply{}); len(r.Answers) > maxAnswers {
			r.Answers, f.unsaid.Answers = r.Answers[:maxAnswers], r.Answers[maxAnswers:]
			nudge(f.toSay)
		}
		f.mu.Unlock()
		if _, err := control.Write(frame(r)); err != nil {
			return err
		}
	}
}
