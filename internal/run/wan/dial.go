package wan

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const (
	// Attempts overlap, so that neither a paused gateway nor TCP's back-off holds
	// up the next. One that cannot get through costs a few packets.
	redialEvery = 500 * time.Millisecond
	dialTimeout = 5 * time.Second
	// After so many attempts the link is taken to be cut, and tried half as often.
	eagerAttempts = 10
	// mostShaking is how many attempts may be at their handshakes, each with its own gateway. The second gets past one that is paused.
	mostShaking = 2
)

// A dialer makes sessions with the gateways of one site.
type dialer struct {
	mesh *mesh.Mesh
	to   piece.Site
	// offset sends each of a link's carriers to another gateway.
	offset int
}

// connect tries the gateways in turn until one answers. It returns nil if the
// context ends first.
func (d dialer) connect(ctx context.Context, prefer, avoid piece.Node) *session {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	racing, cancel := context.WithCancel(ctx)
	defer cancel()
	won, refused := make(chan *session), make(chan struct{}, 1)
	var begun []*attempt
	for i := 0; ; i++ {
		changed, gateways := d.mesh.Changed(), d.gateways(prefer, avoid)
		begun = slices.DeleteFunc(begun, func(a *attempt) bool { return a.ended.Load() })
		if len(gateways) > 0 {
			changed = nil
			if a := choose(gateways, i, begun); a != nil {
				begun = append(begun, a)
				attempts.Go(func() { d.race(ctx, racing, a, won, refused) })
			}
		}
		hurry, pause := refused, redialEvery
		if i+1 >= len(gateways) {
			hurry = nil // all have been tried once
		}
		if i >= eagerAttempts {
			pause *= 2
		}
		select {
		case s := <-won:
			return s
		case <-ctx.Done():
			return nil
		case <-hurry:
		case <-changed:
		case <-time.After(pause):
		}
	}
}

// An attempt is one try at a session.
type attempt struct {
	gateway          piece.Node
	connected, ended atomic.Bool
}

// choose gives the next attempt, or nil if those under way must end first. One that has connected is slow
// and not lost, and more handshakes would only add to the congestion that slows it.
func choose(gateways []piece.Node, turn int, begun []*attempt) *attempt {
	shaking := slices.DeleteFunc(slices.Clone(begun), func(a *attempt) bool { return !a.connected.Load() })
	for i := range gateways {
		gateway := gateways[(turn+i)%len(gateways)]
		if len(shaking) < mostShaking && !slices.ContainsFunc(shaking, func(a *attempt) bool { return a.gateway == gateway }) {
			return &attempt{gateway: gateway}
		}
	}
	return nil
}

// gateways lists the candidates. Each site starts at a different one, which
// spreads the incoming links over them.
func (d dialer) gateways(prefer, avoid piece.Node) []piece.Node {
	nodes := slices.Sorted(slices.Values(d.mesh.Gateways(d.to)))
	if len(nodes) == 0 {
		return nil
	}
	senders := slices.DeleteFunc(d.mesh.Sites(), func(s piece.Site) bool { return s == d.to })
	first := max(0, slices.Index(senders, d.mesh.Self().Site())) + d.offset
	if i := slices.Index(nodes, prefer); i >= 0 {
		first = i
	} else if i := slices.Index(nodes, avoid); i >= 0 {
		first = i + 1
	}
	first %= len(nodes)
	return slices.Concat(nodes[first:], nodes[:first])
}

// race makes one attempt: the control connection and the first lane, side by side.
func (d dialer) race(life, racing context.Context, a *attempt, won chan<- *session, refused chan<- struct{}) {
	began, gateway := time.Now(), a.gateway
	racing = mesh.WhenConnected(racing, func() { a.connected.Store(true) })
	var conns [2]net.Conn
	var errs [2]error
	var wg sync.WaitGroup
	for i := range conns {
		wg.Go(func() { conns[i], errs[i] = d.dial(racing, gateway) })
	}
	wg.Wait()
	if errors.Join(errs[:]...) == nil {
		s := newSession(life, d, gateway, conns[0], conns[1], time.Since(began))
		select {
		case won <- s:
			return
		case <-racing.Done():
			s.close()
		}
	}
	for i, conn := range conns {
		if errs[i] == nil {
			abort(conn)
		}
	}
	a.ended.Store(true)
	select {
	case refused <- struct{}{}:
	default:
	}
}

func (d dialer) dial(ctx context.Context, gateway piece.Node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return d.mesh.DialDirect(ctx, gateway, service)
}
