package mesh_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// A slowPort counts the handshakes that begin for one service, and holds them while it is locked.
type slowPort struct {
	net.Listener
	service string
	hellos  atomic.Int64
	held    sync.RWMutex
}

func (p *slowPort) Accept() (net.Conn, error) {
	c, err := p.Listener.Accept()
	return &slowConn{Conn: c, port: p}, err
}

type slowConn struct {
	net.Conn
	port *slowPort
}

func (c *slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if bytes.Contains(b[:n], []byte(c.port.service)) { // only a hello has it in the clear
		c.port.hellos.Add(1)
		c.port.held.RLock()
		defer c.port.held.RUnlock()
	}
	return n, err
}

// startSlowLead gives a lead with such a port, and its follower.
func startSlowLead(t *testing.T, service string) (port *slowPort, lead, follower *mesh.Mesh) {
	c, port := meshtest.New(t, "a/0", "a/1"), &slowPort{service: service}
	lead = c.Restart("a/0", func(config *mesh.Config) { port.Listener, config.Listener = config.Listener, port })
	follower = c.Restart("a/1")
	c.Settle()
	return port, lead, follower
}

func TestImpatientCallersDoNotAddToASlowLeadsHandshakes(t *testing.T) {
	t.Parallel()
	for service, try := range map[string]func(context.Context, *mesh.Mesh) error{
		"mesh.http": func(ctx context.Context, m *mesh.Mesh) error {
			_, err := mesh.Call[greeting, greeting](ctx, m, "a/0", "test.Echo", &greeting{Text: "hello"})
			return err
		},
		"test.echo": func(ctx context.Context, m *mesh.Mesh) error {
			s, err := mesh.OpenStream[string, string](ctx, m, "a/0", "test.echo")
			if err == nil {
				s.Close()
			}
			return err
		},
	} {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			port, lead, follower := startSlowLead(t, service)
			serveEcho(lead)
			port.held.Lock()
			before := port.hellos.Load()
			const callers, tries = 50, 10
			var calling sync.WaitGroup
			for range callers {
				calling.Go(func() {
					for range tries {
						ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
						_ = try(ctx, follower) // an idle connection may still serve it
						cancel()
					}
				})
			}
			calling.Wait()
			hellos := port.hellos.Load() - before
			port.held.Unlock()
			// Two are under way at a time. On a crowded machine, a few more replace those that were slow to connect.
			if t.Log(hellos, "handshakes"); hellos >= callers {
				t.Errorf("%d tries by each of %d callers began %d handshakes", tries, callers, hellos)
			}
			meshtest.Eventually(t, "a caller is served", func() bool { return try(t.Context(), follower) == nil })
		})
	}
}

func TestACallThatTimesOutKeepsItsConnectionAndEndsItsHandler(t *testing.T) {
	t.Parallel()
	port, lead, follower := startSlowLead(t, "mesh.http")
	var ended atomic.Int64
	mesh.Serve(lead, "test.Late", func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		<-ctx.Done()
		time.Sleep(10 * time.Millisecond) // so that the caller has left
		ended.Add(1)
		return nil, ctx.Err()
	})
	const calls = 60
	meshtest.Eventually(t, "enough calls have timed out", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := mesh.Call[struct{}, struct{}](ctx, follower, "a/0", "test.Late", &struct{}{}); err == nil {
			t.Error("a call that had no answer gave no error")
		}
		return ended.Load() >= calls
	})
	if t.Log(port.hellos.Load(), "handshakes"); port.hellos.Load() >= calls {
		t.Errorf("%d calls took %d handshakes", ended.Load(), port.hellos.Load())
	}
}

// The three neighbours that a/2 asks to knock are turned away, as by a full queue, while a fourth gets through.
func TestANodeWhosePortTakesOnlySomeConnectionsDoesNotBlameItsFirewall(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var served atomic.Pointer[mesh.Mesh]
	var rechecks atomic.Int64
	c, wall := startWalled(t, func(from, to piece.Node) bool {
		if to == "a/2" && from == "a/4" {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if s, err := mesh.OpenStream[string, string](ctx, served.Load(), to, "test.echo"); err == nil {
				s.Send("hello")
				_, _ = s.Recv() // it has been served by then, or the stream has broken
				s.Close()
			}
			rechecks.Add(1)
		}
		return to == "a/2" && from != "a/1"
	}, "a/0", "a/1", "a/2", "a/3", "a/4")
	serveEcho(c.Mesh("a/2"))
	served.Store(c.Mesh("a/1"))
	duty := mesh.Duty(c.Mesh("a/2"))
	wall.Store(true)
	meshtest.Eventually(t, "it has checked its port three times more", func() bool { return rechecks.Load() >= 3 })
	if duty.Err() != nil {
		t.Error("it stood aside")
	}
}
