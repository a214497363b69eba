package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
)

const (
	// A stream that has nothing to say sends a heartbeat, and one that misses
	// missLimit of them in a row is broken.
	siteBeat  = 500 * time.Millisecond
	linkBeat  = time.Second
	missLimit = 5
	// A peer may fall far behind while it keeps reading: to break its stream would only have everything sent
	// again. One that is stuckBacklog behind and has taken nothing for stuckAfter is stuck.
	stuckBacklog, stuckAfter = 2 * MaxMessage, 30 * time.Second
	// mostBacklog bounds what waits in a stream, and so one message. It only guards the process's memory:
	// senders of bulk hold back long before it, by Backlog.
	mostBacklog = 4 << 30
	// window is how far back a message between sites may refer to earlier ones.
	window = 256 << 10
)

var (
	errSilent   = errors.New("the peer fell silent")
	errOverfull = errors.New("the peer is too far behind")
)

// A Stream sends messages of type Out and receives those of type In, in order
// and without gaps, until it breaks. What was sent last may then be lost.
type Stream[Out, In any] struct {
	conn  *conn
	beat  time.Duration
	inbox chan []byte
	wake  chan struct{}
	heard atomic.Int64 // the uptime when bytes last arrived
	ended context.Context
	end   context.CancelCauseFunc

	mu    sync.Mutex
	queue []byte
	// backlog counts the bytes that are queued or being written. It last shrank, or was 0, at the uptime movedAt.
	backlog int64
	movedAt time.Duration
}

// OpenStream connects to a service that AcceptStreams offers. The context
// bounds only the opening.
func OpenStream[Out, In any](ctx context.Context, m *Mesh, node piece.Node, service string) (*Stream[Out, In], error) {
	c, err := m.Dial(ctx, node, service)
	if err != nil {
		return nil, err
	}
	return newStream[Out, In](m, c.(*conn)), nil
}

// AcceptStreams runs a handler in its own goroutine for each stream opened to
// the service, and closes the stream when the handler returns.
func AcceptStreams[Out, In any](m *Mesh, service string, handle func(*Stream[Out, In])) {
	m.serveConns(service, func(c *conn) {
		s := newStream[Out, In](m, c)
		defer s.Close()
		handle(s)
	})
}

func newStream[Out, In any](m *Mesh, c *conn) *Stream[Out, In] {
	s := &Stream[Out, In]{conn: c, beat: siteBeat, inbox: make(chan []byte, 16), wake: make(chan struct{}, 1)}
	s.ended, s.end = context.WithCancelCause(context.Background())
	wide := c.peer.Site() != m.Self().Site()
	if wide {
		s.beat = linkBeat
	}
	go s.readAll(wide)
	go s.writeAll(wide)
	return s
}

// Peer is the node at the other end.
func (s *Stream[Out, In]) Peer() piece.Node { return s.conn.peer }

// Done is closed when the stream has broken or been closed.
func (s *Stream[Out, In]) Done() <-chan struct{} { return s.ended.Done() }

// Send queues a message and returns at once; the caller may then change it.
// A message may be of any length that fits in memory. Failures show in Recv.
func (s *Stream[Out, In]) Send(message Out) {
	body, err := codec.Wire.Marshal(message)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.ended.Err() != nil:
	case err != nil:
		s.fail(fmt.Errorf("encode %T: %w", message, err))
	case s.backlog+int64(len(body)) > mostBacklog, s.backlog > stuckBacklog && uptime()-s.movedAt > stuckAfter:
		slog.Warn("broke a stream whose peer is too far behind", "peer", s.Peer(), "waiting", s.backlog, "next", len(body))
		s.fail(errOverfull)
	default:
		if s.backlog == 0 {
			s.movedAt = uptime()
		}
		queued := len(s.queue)
		s.queue = appendFrames(s.queue, body)
		s.backlog += int64(len(s.queue) - queued)
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Backlog is how many bytes of the messages that were sent have yet to leave this process.
func (s *Stream[Out, In]) Backlog() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog
}

// Recv waits for the next message. After an error the stream is useless; the
// error is io.EOF if the peer closed it or died. A message that fails its own
// Check method, if it has one, is an error too.
func (s *Stream[Out, In]) Recv() (In, error) {
	var message In
	var body []byte
	select {
	case body = <-s.inbox:
	case <-s.Done():
		select {
		case body = <-s.inbox:
		default:
			return message, context.Cause(s.ended)
		}
	}
	err := codec.Wire.Unmarshal(body, &message)
	if checked, ok := any(&message).(interface{ Check() error }); ok && err == nil {
		err = checked.Check()
	}
	if err != nil {
		err = fmt.Errorf("decode a %T from %s: %w", message, s.Peer(), err)
		s.fail(err)
		return message, err
	}
	return message, nil
}

// Close ends the stream without waiting. Queued messages are still sent, for a few seconds.
func (s *Stream[Out, In]) Close() {
	if s.ended.Err() == nil {
		s.end(net.ErrClosed)
		time.AfterFunc(lingerLimit, s.conn.socket.abort)
	}
}

func (s *Stream[Out, In]) fail(err error) {
	s.end(err)
	s.conn.socket.abort()
}

func (s *Stream[Out, In]) readAll(compressed bool) {
	var r io.Reader = patientReader{s.conn, s.beat, &s.heard}
	if compressed {
		decoder := must(zstd.NewReader(r,
			zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(window)))
		defer decoder.Close()
		r = decoder
	}
	for {
		body, err := readFrames(r, mostBacklog)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = io.EOF // the compressed stream is never given an end
		}
		if err != nil {
			s.fail(err)
			return
		}
		if body != nil && s.ended.Err() == nil {
			select {
			case s.inbox <- body:
			case <-s.Done():
			}
		}
	}
}

// writeAll leaves failures to readAll, which first delivers what has arrived.
func (s *Stream[Out, In]) writeAll(compressed bool) {
	write := func(frames []byte) error {
		_, err := s.conn.Write(frames)
		return err
	}
	if compressed {
		write = compressTo(s.conn)
	}
	idle := time.NewTimer(s.beat)
	defer idle.Stop()
	for last := false; !last; {
		var err error
		select {
		case <-s.wake:
			err = s.writeQueue(write)
		case <-idle.C:
			err = write(appendFrame(nil, nil))
		case <-s.Done():
			err, last = s.writeQueue(write), true
		}
		if err != nil {
			return
		}
		// The next heartbeat is due within one beat, at the same moment as that of the process's other
		// streams. A lead has one to each node, and waking costs it more than writing does.
		idle.Reset(s.beat - uptime()%s.beat)
	}
	_ = s.conn.CloseWrite()
}

func (s *Stream[Out, In]) writeQueue(write func([]byte) error) error {
	s.mu.Lock()
	frames := s.queue
	s.queue = nil
	s.mu.Unlock()
	for some := range slices.Chunk(frames, frameSize) {
		if err := write(some); err != nil {
			return err
		}
		s.mu.Lock()
		s.backlog, s.movedAt = s.backlog-int64(len(some)), uptime()
		s.mu.Unlock()
	}
	return nil
}

// compressTo returns a function that compresses a batch against the earlier ones and sends it.
func compressTo(w io.Writer) func([]byte) error {
	encoder := must(zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(window), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)))
	return func(frames []byte) error {
		if _, err := encoder.Write(frames); err != nil {
			return err
		}
		return encoder.Flush()
	}
}

var processStart = time.Now()

func uptime() time.Duration { return time.Since(processStart) }

// A patientReader fails after several beats of silence. It counts beats, not
// time, so that a process that was itself paused or starved blames no one.
type patientReader struct {
	conn  net.Conn
	beat  time.Duration
	heard *atomic.Int64
}

func (r patientReader) Read(b []byte) (int, error) {
	// The first wait is longer, so that a heartbeat on time costs one wake-up.
	wait := 2 * r.beat
	for range missLimit - 1 {
		_ = r.conn.SetReadDeadline(time.Now().Add(wait))
		n, err := r.conn.Read(b)
		if n > 0 {
			r.heard.Store(int64(uptime()))
			return n, nil
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		wait = r.beat
	}
	return 0, errSilent
}
