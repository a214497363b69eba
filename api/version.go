package api

import (
	"net/http"

	"connectrpc.com/connect"

	"braid/internal/base/codec"
)

// VersionHeader names the Version that a client was built with. A node refuses any other than its own, and a Go client that names none.
const VersionHeader = "Braid-Version"

// Version is the wire version, which `braid --version` prints.
const Version = codec.WireVersion

// WithVersion adds VersionHeader to the requests of a client for NewBraidClient.
func WithVersion(client connect.HTTPClient) connect.HTTPClient { return versioned{client} }

type versioned struct{ next connect.HTTPClient }

func (v versioned) Do(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(VersionHeader, Version)
	return v.next.Do(r)
}
