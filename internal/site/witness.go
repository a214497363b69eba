package site

// This file holds each file of an Iceberg or Delta table to the bytes that its site first read. Neither format records a hash, and any
// node may map any file. So each file has a few witnesses among the site's nodes, chosen by its name, which remember its hash.

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/lake"
	"braid/internal/mesh"
	"braid/internal/piece"
)

const (
	witnessMethod = "site.Witness"
	// Three witnesses still know a file when two nodes have been lost or added.
	witnesses = 3
	// witnessLimit is what a node that is paused may add to a map.
	witnessLimit = 2 * time.Second
)

// A sighting is the hash that one version of a file was read with.
type sighting struct {
	File piece.ID
	Hash piece.Hash
}

// checkWithWitnesses fails if a file has been read with other bytes before. A witness that does not answer is passed over.
func (w *Worker) checkWithWitnesses(ctx context.Context, name, version string, read piece.File) error {
	seen := sighting{piece.Name(name, version), read.Hash}
	nodes, ranks := w.mesh.Live(), map[piece.Node][]byte{}
	for _, node := range nodes {
		rank := piece.Name(node, name)
		ranks[node] = rank[:]
	}
	slices.SortFunc(nodes, func(a, b piece.Node) int { return bytes.Compare(ranks[a], ranks[b]) })
	for _, node := range nodes[:min(len(nodes), witnesses)] {
		if differs, err := w.askWitness(ctx, node, seen); err == nil && differs {
			return fmt.Errorf("%s %w: it has other bytes than when it was first read, with the same size and version; "+
				"restore it or, if it is sound, have its table compacted, and then repeat `braid attach` at its site", name, lake.ErrDamaged)
		}
	}
	return ctx.Err()
}

func (w *Worker) askWitness(ctx context.Context, node piece.Node, seen sighting) (differs bool, err error) {
	if node == w.mesh.Self() {
		return w.store.Witness(seen.File, seen.Hash)
	}
	ctx, cancel := context.WithTimeout(ctx, witnessLimit)
	defer cancel()
	answer, err := mesh.Call[sighting, bool](ctx, w.mesh, node, witnessMethod, &seen)
	return err == nil && *answer, err
}

func (w *Worker) witness(ctx context.Context, seen *sighting) (differs *bool, err error) {
	if caller := mesh.Caller(ctx); caller.Site() != w.mesh.Self().Site() {
		return nil, fmt.Errorf("%s is not of this site", caller)
	}
	found, err := w.store.Witness(seen.File, seen.Hash)
	return &found, err
}
