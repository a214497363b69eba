package membership

import (
	"context"
	"sync"

	"braid/internal/base/host"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const releaseMethod, siteReleasesMethod = "membership.Release", "membership.SiteReleases"

// releases has the release of each node that answered.
type releases map[piece.Node]string

// serveReleases has a site's lead ask its own nodes, so that only one call crosses each link.
func serveReleases(m *mesh.Mesh) {
	mesh.Serve(m, releaseMethod, func(context.Context, *struct{}) (*string, error) { return new(host.Release()), nil })
	mesh.Serve(m, siteReleasesMethod, func(ctx context.Context, _ *struct{}) (*releases, error) {
		ctx, cancel := context.WithTimeout(ctx, askLimit/4)
		defer cancel()
		found := releases{m.Self(): host.Release()}
		var mu sync.Mutex
		var asking sync.WaitGroup
		for _, peer := range m.Peers() {
			if !peer.Alive || peer.Node == m.Self() || peer.Node.Site() != m.Self().Site() {
				continue
			}
			asking.Go(func() {
				if release, err := mesh.Call[struct{}, string](ctx, m, peer.Node, releaseMethod, &struct{}{}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					found[peer.Node] = *release
				}
			})
		}
		asking.Wait()
		return &found, nil
	})
}
