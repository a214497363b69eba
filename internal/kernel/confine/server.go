package confine

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"
)

// A Server is a command that stays, and answers one request after another. It is for one goroutine.
// The box's Output bounds each answer, with what the command logs meanwhile. Its Patience is not used.
type Server struct {
	watch    *watch
	requests *os.File
	answers  *bufio.Reader
	stop     chan error
	ended    chan struct{}
	failure  error // set before ended is closed
}

// A turn is one request that has not been answered.
type turn struct {
	number   int64
	patience time.Duration
}

// turns tells the patrol how long a server has been busy with one request.
type turns struct {
	count int64
	open  atomic.Pointer[turn]
}

var errStopped = errors.New("the command was stopped")

// Serve starts the command. The caller must Close the server.
func (b *Box) Serve() (*Server, error) {
	stdin, requests, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	s := &Server{watch: &watch{Box: b, stdin: stdin, turns: new(turns)}, requests: requests, stop: make(chan error, 1), ended: make(chan struct{})}
	began := make(chan io.Reader, 1)
	go func() {
		defer close(s.ended)
		defer stdin.Close()
		s.failure = s.watch.withStderr(s.watch.run(func(stdout io.Reader) error {
			stdin.Close() // so that a request to a command that has ended fails
			began <- stdout
			return <-s.stop
		}))
	}()
	select {
	case stdout := <-began:
		s.answers = bufio.NewReaderSize(stdout, 64<<10)
		return s, nil
	case <-s.ended:
		requests.Close()
		return nil, s.failure
	}
}

// Ask sends a request, and has read take the answer. Read returns a *Failure if the answer is at fault. After any error the server has ended.
func (s *Server) Ask(request []byte, patience time.Duration, read func(answer io.Reader) error) error {
	w := s.watch
	w.mu.Lock()
	w.written = 0
	w.mu.Unlock()
	w.turns.count++
	w.turns.open.Store(&turn{w.turns.count, patience})
	_, err := s.requests.Write(request)
	if err == nil {
		err = read(s.answers)
	}
	if err == nil {
		w.turns.open.Store(nil)
		return nil
	}
	if _, own := errors.AsType[*Failure](err); !own { // its pipes have closed, and its end will say why
		err = nil
	}
	return cmp.Or(s.end(err), w.withStderr(&Failure{Reason: "exited"}))
}

// Close kills the command, and returns when it has ended.
func (s *Server) Close() { _ = s.end(errStopped) }

// end kills the command for a reason, or without one waits for it to exit.
func (s *Server) end(reason error) error {
	select {
	case s.stop <- reason:
	default:
	}
	<-s.ended
	s.requests.Close()
	return s.failure
}

// PID is that of the command's first process, from which all its others descend. It holds until the server is closed or fails.
func (s *Server) PID() int { return s.watch.pid }
