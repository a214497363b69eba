package mesh

import (
	"errors"
	"net"
	"testing"
	"time"
)

func TestAStreamBreaksOnlyIfItsPeerIsFarBehindAndHasStoppedReading(t *testing.T) {
	for _, c := range []struct {
		backlog int64
		still   time.Duration
		breaks  bool
	}{
		{2 * stuckBacklog, 0, false},
		{stuckBacklog / 2, 2 * stuckAfter, false},
		{2 * stuckBacklog, 2 * stuckAfter, true},
		{mostBacklog, 0, true},
	} {
		m := fuzzMesh()
		m.ctx = t.Context()
		near, far := net.Pipe()
		s := newStream[string, string](m, &conn{Conn: near, socket: m.newSocket(near), peer: "a/1"})
		s.mu.Lock()
		s.backlog, s.movedAt = c.backlog, uptime()-c.still
		s.mu.Unlock()
		s.Send("one more")
		far.Close()
		if _, err := s.Recv(); errors.Is(err, errOverfull) != c.breaks {
			t.Errorf("%d bytes behind, and still for %v: %v", c.backlog, c.still, err)
		}
	}
}
