package membership

import (
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"braid/internal/base/pki"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// Every client is shown a node's certificate.
func TestACertificateIsRevivedOnlyForTheHolderOfItsKey(t *testing.T) {
	nodes := meshtest.New(t, "a/0", "a/1")
	d := &Manager{Config: Config{Mesh: nodes.Restart("a/0")}, strangers: rate.NewLimiter(rate.Inf, 0)}
	server := httptest.NewServer(d.reviveHandler())
	defer server.Close()
	client := connect.NewClient[revival, []byte](server.Client(), server.URL+revivePath, connect.WithCodec(mesh.Codec{}))

	shown := d.Mesh.Identity().Certificate().Leaf.Raw
	for name, proof := range map[string][]byte{
		"no proof":                   nil,
		"another node's key":         nodes.Restart("a/1").Identity().Sign(asksRevival(shown)).Proof,
		"a proof of some other word": d.Mesh.Identity().Sign(pki.State("load")).Proof,
	} {
		_, err := client.CallUnary(t.Context(), connect.NewRequest(&revival{Plea: pki.Signature{Certificate: shown, Proof: proof}}))
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("with %s, it gave %v", name, err)
		}
	}
}
