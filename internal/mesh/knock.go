package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
)

// knockLimit allows for one lost packet on a long link.
const knockLimit = 2500 * time.Millisecond

// knock reports whether this node can connect to an address.
func (m *Mesh) knock(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, knockLimit)
	defer cancel()
	conn, err := m.config.DialTCP(ctx, addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// Walled lists the gateways of other sites to which this node cannot connect,
// though the link to their site is up. Dial would hide that, by going another way.
// It costs three packets for each, and no handshake.
func (m *Mesh) Walled(ctx context.Context) []piece.Node {
	var gateways []piece.Node
	for _, site := range m.Sites() {
		if site != m.Self().Site() && m.LinkUp(site) {
			gateways = append(gateways, m.Gateways(site)...)
		}
	}
	var knocking sync.WaitGroup
	for i, gateway := range gateways {
		knocking.Go(func() {
			if m.knock(ctx, m.view.address(gateway)) {
				gateways[i] = ""
			}
		})
	}
	knocking.Wait()
	return slices.DeleteFunc(gateways, func(n piece.Node) bool { return n == "" })
}
