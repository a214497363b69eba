package mesh

// This file tells a node of a removal that it has missed.
//
// A node that was down or cut off when it was removed is refused by all who know of that, so no gossip reaches it. With others
// like it, it would go on as a second cluster, which after a restore may even have the old ledger's quorum. A TLS alert
// cannot say why a caller is refused. So a node that gets one calls again, with the one protocol that is open to removed nodes.

import (
	"errors"
	"net"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	// removalsProtocol has no version, since a removed machine misses upgrades too. Its one message must never change.
	removalsProtocol = anyVersion + "removals"
	// removalsBytes is some 100,000 removals.
	removalsBytes = 8 << 20
)

// isAlert reports whether the peer has ended a connection with a TLS alert, as it does when it refuses a certificate.
func isAlert(err error) bool {
	alert, is := errors.AsType[*net.OpError](err)
	return is && alert.Op == "remote error"
}

// Read is where a caller first sees that it was refused, since its own part of a TLS 1.3 handshake ends before it is judged.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if isAlert(err) {
		select {
		case c.refusers <- c.peer:
		default:
		}
	}
	return n, err
}

// askRefusers asks the peers that refuse this node whether it has been removed. A question that fails is asked at the next refusal.
func askRefusers(m *Mesh) {
	for {
		select {
		case <-m.ctx.Done():
			return
		case peer := <-m.refusers:
			if err := learnRemovals(m, peer); err != nil {
				m.log.Debug("cannot ask a peer why it refuses this node", "peer", peer, "err", err)
			}
			ctxtime.Sleep(m.ctx, refusalMemory)
		}
	}
}

func learnRemovals(m *Mesh, peer piece.Node) error {
	c, err := m.Dial(m.ctx, peer, removalsProtocol)
	if err != nil {
		return err
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(dialLimit))
	var removals []StatusChange
	if err := readMessage(c, removalsBytes, &removals); err != nil {
		return err
	}
	m.Enact(removals...)
	return nil
}

// tellRemovals gives all removals and not only the caller's, which then passes them on to the removed nodes that still talk to it.
func tellRemovals(m *Mesh, c *conn) {
	defer c.Close()
	removals := slices.DeleteFunc(m.StatusChanges(), func(d StatusChange) bool { return d.Standing != Removed })
	_ = c.SetDeadline(time.Now().Add(dialLimit))
	if writeMessage(c, removals) == nil {
		drain(c)
	}
}
