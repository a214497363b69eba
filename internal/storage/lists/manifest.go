package lists

// This file stores the file of a large manifest. It goes to sites that have just confirmed parts
// of the output, so it needs nothing to be up, or to have room, that the job did not need already.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const (
	manifestMethod = "lists.Manifest"
	// manifestCopies is how many nodes of a site hold each file of an output.
	manifestCopies = 2
)

type manifestRequest struct {
	Attempt piece.Owner
	Data    []byte
}

// PutManifest has a site sync a file for an attempt, and names a node that has: one that stays, if there is any.
func (f *Files) PutManifest(ctx context.Context, attempt piece.Owner, data []byte, site piece.Site) (piece.Node, error) {
	lead, _ := f.mesh.Lead(site)
	ctx, cancel := f.mesh.WhileAlive(ctx, lead)
	defer cancel()
	witness, err := mesh.CallLead[manifestRequest, piece.Node](ctx, f.mesh, site, manifestMethod, manifestRequest{attempt, data})
	if err == nil {
		f.cache.add(sha256.Sum256(data), data)
	}
	return witness, err
}

// takeManifest is content with one node if no second can store it, as the lead is for a part.
func (m *Mirror) takeManifest(ctx context.Context, req *manifestRequest) (*piece.Node, error) {
	// Only a file whose owner the ledger knows is ever deleted.
	id, _ := tabledb.JobOf(req.Attempt)
	if j, err := m.ledger.Local().Job(ctx, id); err != nil {
		return nil, err
	} else if life := j.Life(req.Attempt); life > ledger.Alive {
		return nil, fmt.Errorf("%s is %w", req.Attempt, core.ErrFenced)
	}
	f, hold := m.files, store.Hold{Owner: req.Attempt, File: piece.File{Hash: sha256.Sum256(req.Data), Size: int64(len(req.Data))}, Durable: true}
	nodes := f.mesh.Live()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b piece.Node) int { return int(f.mesh.Standing(a)) - int(f.mesh.Standing(b)) }) // draining nodes last
	var holders []piece.Node
	failures := []error{errors.New("no node could store a manifest")}
	for _, node := range nodes {
		pushing, cancel := f.mesh.WhileAlive(ctx, node)
		err := store.Push(pushing, f.mesh, node, hold, bytes.NewReader(req.Data))
		if cancel(); err != nil {
			failures = append(failures, err)
		} else if holders = append(holders, node); len(holders) == manifestCopies {
			break
		}
	}
	if len(holders) == 0 {
		return nil, errors.Join(failures...)
	}
	return &holders[0], nil
}
