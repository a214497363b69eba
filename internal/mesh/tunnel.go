package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// A tunnel carries bytes through relays, each of which reads a request,
// connects onwards and copies. The last relay answers for them all. The
// caller's handshake follows the request at once, which saves a round trip.
const (
	tunnelService = "mesh.tunnel"
	// maxHops allows a gateway at each of many sites, and ends any loop.
	maxHops          = 16
	tunnelFrameLimit = 4 << 10
)

type tunnelRequest struct{ Onwards path }

type tunnelAnswer struct {
	Error        string `cbor:",omitempty"`
	NotListening bool   `cbor:",omitempty"`
	// WideAddr lets the caller dial the target without a gateway next time.
	WideAddr string `cbor:",omitempty"`
}

// A tunnel is a connection to a relay, whose answer has yet to be read.
type tunnel struct {
	*conn
	answered func(tunnelAnswer) // nil once it has been
}

func (m *Mesh) openTunnel(ctx context.Context, s *socket, p path) (*tunnel, error) {
	c, err := m.greet(ctx, s, s, p[0], tunnelService)
	if err != nil {
		return nil, err
	}
	t := &tunnel{conn: c, answered: func(a tunnelAnswer) { m.view.learnAddress(p.target(), a.WideAddr) }}
	return t, writeMessage(c, tunnelRequest{Onwards: p[1:]})
}

func (t *tunnel) Read(b []byte) (int, error) {
	if t.answered != nil {
		var answer tunnelAnswer
		if err := readMessage(t.conn, tunnelFrameLimit, &answer); err != nil {
			return 0, fmt.Errorf("through %s: %w", t.peer, err)
		}
		if answer.NotListening {
			return 0, errNotListening
		} else if answer.Error != "" {
			return 0, fmt.Errorf("through %s: %s", t.peer, answer.Error)
		}
		t.answered(answer)
		t.answered = nil
	}
	return t.conn.Read(b)
}

func (m *Mesh) relay(from *conn) {
	defer from.Close()
	onwards, err := m.connectOnwards(from)
	if err != nil {
		_ = writeMessage(from, tunnelAnswer{Error: err.Error(), NotListening: errors.Is(err, errNotListening)})
		drain(from)
		return
	}
	defer onwards.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		pass(from, onwards)
	}()
	pass(onwards, from)
	<-done
}

func (m *Mesh) connectOnwards(from *conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(m.ctx, dialLimit)
	defer cancel()
	var request tunnelRequest
	_ = from.SetReadDeadline(time.Now().Add(handshakeLimit))
	if err := readMessage(from, tunnelFrameLimit, &request); err != nil {
		return nil, err
	}
	_ = from.SetReadDeadline(time.Time{})
	p := request.Onwards
	if len(p) == 0 || len(p) > maxHops {
		return nil, fmt.Errorf("a path of %d hops", len(p))
	}
	s, bytes, err := m.open(ctx, m.view.leadOutFor(from.peer, p))
	if err != nil {
		return nil, err
	}
	if t, ok := bytes.(*tunnel); ok {
		return t.conn, nil // its answer passes through unread
	}
	if err := writeMessage(from, tunnelAnswer{WideAddr: m.view.wideAddress(p[0])}); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// lingerLimit is how long the other direction may go on after one has ended.
const lingerLimit = 5 * time.Second

// pass copies one direction of a tunnel and hands its end on. Closing at once
// instead could reset the connection and lose bytes that are still in flight.
func pass(to, from net.Conn) {
	_, _ = io.Copy(to, from)
	_ = to.SetDeadline(time.Now().Add(lingerLimit))
	_ = closeWrite(to)
}

// drain waits for the peer to close, so that it gets to read what was written.
func drain(c net.Conn) {
	_ = c.SetReadDeadline(time.Now().Add(lingerLimit))
	_, _ = io.Copy(io.Discard, c)
}
