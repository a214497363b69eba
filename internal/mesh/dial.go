package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"braid/internal/base/piece"
)

const (
	// dialLimit outlasts the time that it takes to call a link down, so a dial
	// begun just after a cut still goes around it.
	dialLimit = 8 * time.Second
	// darkLimit is the shorter limit for a site to which no path is known.
	darkLimit = 2 * time.Second
	// headStart is how long a path is tried alone: four long round trips.
	headStart = 1200 * time.Millisecond
	// refusalMemory keeps eager callers from spending a link on handshakes
	// with a node that has just refused.
	refusalMemory = 500 * time.Millisecond
)

// errNotListening means that a path worked and the node is not at its end.
var errNotListening = errors.New("the node is not running")

// Dial connects to a service of any node: directly if it can, else through a
// gateway or other sites. TLS runs from end to end either way. The mesh breaks
// the connection if its path fails, or if it is a detour that is no longer needed.
// It waits its turn among this node's dials to that service (handshakes.go).
func (m *Mesh) Dial(ctx context.Context, node piece.Node, service string) (net.Conn, error) {
	return m.dialer.dial(ctx, nil, dialTarget{node, service})
}

// DialDirect is Dial over the link between the two sites only. Noticing that
// the link has failed is left to the caller, as is limiting its handshakes.
func (m *Mesh) DialDirect(ctx context.Context, node piece.Node, service string) (net.Conn, error) {
	c, _, err := m.dial(ctx, node, service, false)
	if err != nil {
		return nil, err
	}
	return c, nil
}

type connectedKey struct{}

// WhenConnected gives a context with which a dial calls back as each of its handshakes begins. Those cost kilobytes, and a connection that is not taken only a few packets.
func WhenConnected(ctx context.Context, connected func()) context.Context {
	return context.WithValue(ctx, connectedKey{}, connected)
}

func tellConnected(ctx context.Context) {
	if connected, asked := ctx.Value(connectedKey{}).(func()); asked {
		connected()
	}
}

type refusal struct {
	service string
	err     error
	until   time.Time
}

func (m *Mesh) dial(ctx context.Context, node piece.Node, service string, detours bool) (*conn, path, error) {
	if m.onDuty().Err() != nil && m.ctx.Err() == nil {
		return nil, nil, dialTarget{node, service}.unreachable(errAside)
	}
	limit := dialLimit
	if detours {
		limit = m.dialer.limit(node)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer in %v", limit))
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()

	m.mu.Lock()
	last := m.refusals[node]
	m.mu.Unlock()
	won := attempt{err: last.err}
	if last.service != service || time.Now().After(last.until) {
		r := race{mesh: m, node: node, service: service, detours: detours, results: make(chan attempt)}
		if won = r.run(ctx); isRefusal(won.err) && len(won.path) > 1 {
			m.mu.Lock()
			m.refusals[node] = refusal{service, won.err, time.Now().Add(refusalMemory)}
			m.mu.Unlock()
		}
	}
	if won.err != nil {
		return nil, nil, dialTarget{node, service}.unreachable(won.err)
	}
	return won.conn, won.path, nil
}

// isRefusal tells the errors that no other path would cure.
func isRefusal(err error) bool {
	return errors.Is(err, errNotListening) || errors.Is(err, ErrNoService) || errors.Is(err, ErrVersion)
}

// A race tries the paths to a node, each with a head start over the next.
type race struct {
	mesh    *Mesh
	node    piece.Node
	service string
	detours bool
	results chan attempt
	tried   []path
	running int
}

type attempt struct {
	conn *conn
	path path
	err  error
}

func (r *race) run(ctx context.Context) attempt {
	last := attempt{err: errors.New("no address is known for it")}
	changed := r.mesh.Changed()
	next := time.NewTicker(headStart)
	defer next.Stop()
	for r.startNext(ctx, maxPaths); r.running > 0; {
		select {
		case last = <-r.results:
			r.running--
			if last.err == nil {
				r.mesh.view.prefer(last.path, r.tried)
			}
			// A firewall can refuse for a neighbour that is running.
			walled := errors.Is(last.err, errNotListening) && len(last.path) == 1 && r.node.Site() == r.mesh.Self().Site()
			if last.err == nil || isRefusal(last.err) && !walled {
				return last
			}
			r.startNext(ctx, maxPaths)
		case <-next.C:
			r.startNext(ctx, maxPaths)
		case <-changed:
			changed = r.mesh.Changed()
			r.startNext(ctx, 1)
		case <-ctx.Done():
			return attempt{err: context.Cause(ctx)}
		}
	}
	return last
}

// startNext starts the first untried path among the best few.
func (r *race) startNext(ctx context.Context, among int) {
	// Who is alive inside the site is the lead's word, which is stale once the lead is lost.
	stale := r.node.Site() == r.mesh.Self().Site() && r.mesh.currentLeadership() == nil && !r.mesh.hearsLead()
	paths := r.mesh.view.paths(r.node, r.detours && !stale)
	for _, p := range paths[:min(among, len(paths))] {
		if slices.ContainsFunc(r.tried, p.equal) {
			continue
		}
		r.tried = append(r.tried, p)
		r.running++
		go func() {
			c, err := r.mesh.connect(ctx, p, r.service)
			select {
			case r.results <- attempt{c, p, err}:
			case <-ctx.Done():
				if err == nil {
					c.Close()
				}
			}
		}()
		return
	}
}

// connect reaches a service over one path.
func (m *Mesh) connect(ctx context.Context, p path, service string) (*conn, error) {
	s, bytes, err := m.open(ctx, p)
	if err != nil {
		return nil, err
	}
	c, err := m.greet(ctx, s, bytes, p.target(), service)
	if err != nil {
		s.Close()
	}
	return c, err
}

// open returns a channel of bytes to the port of a path's last node, and the socket under it.
func (m *Mesh) open(ctx context.Context, p path) (*socket, net.Conn, error) {
	addr := m.view.address(p[0])
	if addr == "" {
		return nil, nil, fmt.Errorf("%s knows no address for %s", m.Self(), p[0])
	}
	if p[0].Site() == m.Self().Site() {
		m.view.noteReached(p[0], false)
	}
	overdue := time.AfterFunc(knockLimit, func() { m.noteFailedExit(p[0].Site()) })
	raw, err := m.config.DialTCP(ctx, addr)
	overdue.Stop()
	if m.view.noteReached(p[0], err == nil); err != nil {
		m.noteFailedExit(p[0].Site())
	}
	if errors.Is(err, syscall.ECONNREFUSED) && len(p) == 1 {
		return nil, nil, fmt.Errorf("%w: %w", errNotListening, err)
	} else if err != nil {
		return nil, nil, err
	}
	tellConnected(ctx)
	s := m.newSocket(raw)
	if len(p) == 1 {
		return s, s, nil
	}
	t, err := m.openTunnel(ctx, s, p)
	if err != nil {
		s.Close()
		// Not wrapped: a relay's refusal must not be taken for the target's.
		return nil, nil, fmt.Errorf("through %s: %v", p[0], err)
	}
	return s, t, nil
}
