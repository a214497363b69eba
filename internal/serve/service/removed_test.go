package service_test

import (
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/mesh"
)

// Its ledger may be one that a restore has replaced, and it runs on for a moment to pass the news on.
func TestARemovedNodeConfirmsNothing(t *testing.T) {
	c := start(t, "a/0")
	ctx, node := c.direct("a/0")
	declaration := &api.DeclareRequest{Table: "t", Sites: []string{"a"}}
	must(node.Declare(ctx, declaration))
	c.Mesh("a/0").Enact(mesh.StatusChange{Name: "a/0", Standing: mesh.Removed})
	_, err := node.Declare(ctx, declaration)
	wantCode(t, "a change at a removed node", err, connect.CodeUnavailable)
}
