package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/piece"
)

// knockLimit allows for one lost packet on a long link.
const knockLimit = 2500 * time.Millisecond

// Walled lists the gateways of other sites to which this node cannot connect,
// though the link to their site is up. Dial would hide that, by going another way.
// It costs three packets for each, and no handshake.
func (m *Mesh) Walled(ctx context.Context) []piece.Node {
	ctx, cancel := context.WithTimeout(ctx, knockLimit)
	defer cancel()
	var gateways []piece.Node
	for _, site := range m.Sites() {
		if site != m.Self().Site() && m.LinkUp(site) {
			gateways = append(gateways, m.Gateways(site)...)
		}
	}
	var knocking sync.WaitGroup
	for i, gateway := range gateways {
		knocking.Go(func() {
			if conn, err := m.config.DialTCP(ctx, m.view.address(gateway)); err == nil {
				gateways[i] = ""
				conn.Close()
			}
		})
	}
	knocking.Wait()
	return slices.DeleteFunc(gateways, func(n piece.Node) bool { return n == "" })
}
