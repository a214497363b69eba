package node

import (
	"io"
	"log/slog"

	"braid/internal/mesh"
)

// StartMesh gives a test all that a thief would have of a node: its key, and its peers.
func (c Config) StartMesh() (*mesh.Mesh, error) { return c.startMesh(slog.New(slog.DiscardHandler)) }

func (c Config) ClaimData() (io.Closer, error) { return c.claimData() }
