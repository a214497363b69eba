package mesh_test

import (
	"testing"
	"time"

	"braid/internal/mesh/meshtest"
	"braid/internal/piece"
)

// Site a's lead loses its route to b, and all of its neighbours lose theirs to c. So no node has every route of
// another, and none turns private. The lead calls the link to b down, and the others go round by c, which they cannot reach.
func TestBugM235(t *testing.T) {
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0", "c/0")
	serveEcho(c.Mesh("c/0"))
	lead, _ := c.Mesh("a/0").Lead("a")
	gateway := c.Mesh(c.Mesh("a/0").Gateways("a")[0])
	dial := func() error {
		conn, err := gateway.Dial(t.Context(), "c/0", "test.echo")
		if err == nil {
			conn.Close()
		}
		return err
	}
	meshtest.Eventually(t, "a gateway reaches c before the fault", func() bool { return dial() == nil })
	c.Block(func(x, y piece.Node) bool {
		return x.Site() == "a" && (x == lead && y.Site() == "b" || x != lead && y.Site() == "c")
	})
	for began := time.Now(); ; time.Sleep(time.Second) {
		if err := dial(); err == nil {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatalf("%s cannot reach c, though its lead can: %v", gateway.Self(), err)
		}
	}
}
