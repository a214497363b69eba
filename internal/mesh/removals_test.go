package mesh_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func TestNodesThatMissedTheirRemovalLearnItFromWhoeverRefusesThem(t *testing.T) {
	for name, story := range map[string]struct {
		removed []string
		back    []piece.Node
		duckDB  string
	}{
		"neighbours":               {removed: []string{"a/1", "a/2"}, back: []piece.Node{"a/1", "a/2"}},
		"nodes of another site":    {removed: []string{"b/0", "b/1"}, back: []piece.Node{"b/0", "b/1"}},
		"a site":                   {removed: []string{"b"}, back: []piece.Node{"b/0", "b/1"}},
		"it missed an upgrade too": {removed: []string{"b"}, back: []piece.Node{"b/0"}, duckDB: "1.0.0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := meshtest.New(t, append(story.back, "a/0")...)
			stays := c.Restart("a/0")
			for _, name := range story.removed {
				stays.Enact(mesh.StatusChange{Name: name, Standing: mesh.Removed, Count: 1})
			}
			for _, node := range story.back {
				c.Restart(node, func(config *mesh.Config) { config.DuckDB = story.duckDB })
			}
			for _, node := range story.back {
				meshtest.Eventually(t, string(node)+" knows", func() bool { return c.Mesh(node).Standing(node) == mesh.Removed })
			}
		})
	}
}

func TestARemovedNodeIsNotAskedWhoIsRemoved(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1")
	m := c.Restart("a/0")
	// The removal comes between the choice of an address and the handshake.
	ctx := mesh.WhenConnected(t.Context(), func() { m.Enact(mesh.StatusChange{Name: "a/1", Standing: mesh.Removed}) })
	c.Restart("a/1")
	if _, err := m.Dial(ctx, "a/1", "braid/removals"); err == nil || m.Standing("a/1") != mesh.Removed {
		t.Errorf("a/1 is %v, and the call gave %v", m.Standing("a/1"), err)
	}
}

func TestASiteWhoseNodesAreAllRemovedStaysKnown(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "b/0", "d/0")
	withoutD := func(config *mesh.Config) { config.Peers = config.Peers[:2] }
	c.Restart("a/0").Enact(mesh.StatusChange{Name: "d/0", Standing: mesh.Removed, Count: 1})
	if sites := c.Restart("a/0", withoutD).Sites(); !slices.Contains(sites, "d") {
		t.Fatalf("after a restart the sites are %v", sites)
	}
	newcomer := c.Restart("b/0", withoutD)
	meshtest.Eventually(t, "a node that never met d knows of it", func() bool { return slices.Contains(newcomer.Sites(), "d") })
}
