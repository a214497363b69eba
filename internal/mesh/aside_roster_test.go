package mesh_test

import (
	"context"
	"testing"

	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// A context ends its children one by one, in no order. With very many, some connections break long before the leadership ends.
func TestALeadThatStandsAsideDoesNotTakeItsFollowersForDead(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "a/4", "a/5")
	name, _ := c.Mesh("a/0").Lead("a")
	lead := c.Mesh(name)
	for range 100_000 {
		_, cancel := context.WithCancel(mesh.Duty(lead))
		defer cancel()
	}
	c.Settle()
	lead.StandAside("disk", "its disk is slow")
	for _, member := range lead.Roster() {
		if !member.Alive {
			t.Errorf("it takes %s for dead", member.Node)
		}
	}
}
