package mesh_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

type greeting struct {
	Text   string
	Caller piece.Node
}

func serveEcho(m *mesh.Mesh) {
	mesh.Serve(m, "test.Echo", func(ctx context.Context, g *greeting) (*greeting, error) {
		if g.Text == "" {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("nothing to echo"))
		}
		return &greeting{Text: g.Text, Caller: mesh.Caller(ctx)}, nil
	})
	mesh.AcceptStreams(m, "test.echo", func(s *mesh.Stream[string, string]) {
		for {
			text, err := s.Recv()
			if err != nil || text == "bye" {
				return
			}
			s.Send(text)
		}
	})
}

func TestCallsNameTheCallerAndKeepErrorCodes(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0")
	serveEcho(c.Mesh("a/0"))
	long := strings.Repeat("\xff key", 1000)
	for _, from := range []piece.Node{"a/0", "a/1", "b/0"} {
		got, err := mesh.Call[greeting, greeting](t.Context(), c.Mesh(from), "a/0", "test.Echo", &greeting{Text: long})
		if err != nil || got.Text != long || got.Caller != from {
			t.Fatalf("from %s: got %.40v, %v", from, got, err)
		}
		_, err = mesh.Call[greeting, greeting](t.Context(), c.Mesh(from), "a/0", "test.Echo", &greeting{})
		if connect.CodeOf(err) != connect.CodeNotFound || errors.Is(err, mesh.ErrUnreachable) {
			t.Fatalf("from %s: got %v, want the handler's error", from, err)
		}
	}
	c.Stop("a/1")
	_, err := mesh.Call[greeting, greeting](t.Context(), c.Mesh("b/0"), "a/1", "test.Echo", &greeting{})
	if !errors.Is(err, mesh.ErrUnreachable) {
		t.Fatalf("a stopped node: got %v", err)
	}
}

func TestStreamsKeepOrderAndDeliverAllBeforeClosing(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0")
	serveEcho(c.Mesh("a/0"))
	message := func(i int) string { return strings.Repeat(fmt.Sprint(i), i%700) }
	for _, from := range []piece.Node{"a/1", "b/0"} {
		s, err := mesh.OpenStream[string, string](t.Context(), c.Mesh(from), "a/0", "test.echo")
		if err != nil {
			t.Fatal(err)
		}
		for i := range 2000 {
			s.Send(message(i))
		}
		s.Send("bye")
		for i := range 2000 {
			if got, err := s.Recv(); err != nil || got != message(i) {
				t.Fatalf("from %s, message %d: got %.20q, %v", from, i, got, err)
			}
		}
		if _, err := s.Recv(); err != io.EOF {
			t.Fatalf("from %s, at the end: got %v", from, err)
		}
	}
}

func TestAStreamCarriesAMessageLongerThanACallAndALongQueue(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1")
	const messages, length = 3, mesh.MaxMessage + 1
	queued := make(chan struct{})
	mesh.AcceptStreams(c.Mesh("a/0"), "test.measure", func(s *mesh.Stream[uint32, []byte]) {
		<-queued
		for {
			body, err := s.Recv()
			if err != nil {
				return
			}
			s.Send(crc32.ChecksumIEEE(body))
		}
	})
	s, err := mesh.OpenStream[[]byte, uint32](t.Context(), c.Mesh("a/1"), "a/0", "test.measure")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	// These fill the peer's inbox, so all that follows must wait in the queue.
	const small = 20
	for range small {
		s.Send([]byte{})
	}
	body := bytes.Repeat([]byte("1234567"), length/7+1)
	for range messages {
		s.Send(body)
	}
	if backlog := s.Backlog(); backlog < 2*mesh.MaxMessage {
		t.Errorf("the backlog is only %d bytes", backlog)
	}
	close(queued)
	for i := range small + messages {
		if sum, err := s.Recv(); err != nil || i >= small && sum != crc32.ChecksumIEEE(body) {
			t.Fatalf("message %d: got %x, %v", i, sum, err)
		}
	}
}

type positive int

func (p positive) Check() error {
	if p <= 0 {
		return errors.New("it is not positive")
	}
	return nil
}

func TestAMessageThatFailsItsCheckBreaksTheStream(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1")
	mesh.AcceptStreams(c.Mesh("a/0"), "test.count", func(s *mesh.Stream[int, int]) {
		s.Send(1)
		s.Send(0)
		<-s.Done()
	})
	s, err := mesh.OpenStream[int, positive](t.Context(), c.Mesh("a/1"), "a/0", "test.count")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if n, err := s.Recv(); n != 1 || err != nil {
		t.Fatalf("a sound message gave %v, %v", n, err)
	}
	if _, err := s.Recv(); err == nil || !strings.Contains(err.Error(), "not positive") {
		t.Errorf("an unsound one gave %v", err)
	}
}
