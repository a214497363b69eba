package site

// This file holds each file of an Iceberg or Delta table to the bytes that its site first read. Neither format records a hash, and any
// node may map any file. So each file has a few witnesses among the site's nodes, chosen by its name, which remember its hash.
//
// These formats never write a data file twice, so the hash is remembered under the table's ID and the file's name and size, whatever becomes of its times.
// It is noted only once a map has read the file without an error. Otherwise a file that came damaged could never be restored.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/source/lake"
	"braid/internal/source/origin"
)

const (
	witnessMethod = "site.Witness"
	// Three witnesses still know a file when two nodes have been lost or added.
	witnesses = 3
	// witnessLimit is what a node that is paused may add to a map.
	witnessLimit = 2 * time.Second
)

// A tableFile is a file's name, with the ID of its table. A table that is made again has another, and may use the same names.
type tableFile struct{ table, name string }

// A sighting is the hash that a file was read with.
type sighting struct {
	File piece.ID
	Hash piece.Hash
	// Note asks the witness to remember it, if it knows no other.
	Note bool
}

// A testimony says whether a witness had a hash of the file, and whether that is another.
type testimony struct{ Known, Differs bool }

// checkWithWitnesses fails if a file has been read with other bytes before. Otherwise it counts the witnesses that know
// these bytes, and those that know none. A witness that does not answer is passed over.
func (w *Worker) checkWithWitnesses(ctx context.Context, file tableFile, read piece.File, note bool) (vouching, unaware int, err error) {
	seen := sighting{piece.Name(file.table, file.name, read.Size), read.Hash, note}
	nodes, ranks := w.mesh.Live(), map[piece.Node][]byte{}
	for _, node := range nodes {
		rank := piece.Name(node, file.name)
		ranks[node] = rank[:]
	}
	slices.SortFunc(nodes, func(a, b piece.Node) int { return bytes.Compare(ranks[a], ranks[b]) })
	for _, node := range nodes[:min(len(nodes), witnesses)] {
		switch said, err := w.askWitness(ctx, node, seen); {
		case err != nil:
		case said.Differs:
			return 0, 0, fmt.Errorf("%s %w: it has other bytes than when it was first read; "+
				"restore it or, if it is sound, have its table compacted, and then repeat `braid attach` at its site", file.name, lake.ErrDamaged)
		case said.Known:
			vouching++
		default:
			unaware++
		}
	}
	return vouching, unaware, ctx.Err()
}

func (w *Worker) askWitness(ctx context.Context, node piece.Node, seen sighting) (*testimony, error) {
	if node == w.mesh.Self() {
		return w.testify(seen)
	}
	ctx, cancel := context.WithTimeout(ctx, witnessLimit)
	defer cancel()
	return mesh.Call[sighting, testimony](ctx, w.mesh, node, witnessMethod, &seen)
}

func (w *Worker) witness(ctx context.Context, seen *sighting) (*testimony, error) {
	if caller := mesh.Caller(ctx); caller.Site() != w.mesh.Self().Site() {
		return nil, fmt.Errorf("%s is not of this site", caller)
	}
	return w.testify(*seen)
}

func (w *Worker) testify(seen sighting) (*testimony, error) {
	known, differs, err := w.store.Seen(seen.File, seen.Hash)
	if err == nil && !known && seen.Note {
		differs, err = w.store.Witness(seen.File, seen.Hash)
	}
	return &testimony{known, differs}, err
}

// fetchWitnessed copies a file of a table. One that no longer has its pinned version, as after a chown or a restore, will
// do if a witness knows its bytes.
func (w *Worker) fetchWitnessed(ctx context.Context, file tableFile, version, to string, made *copies) (piece.File, error) {
	got, err := w.fetchCopy(ctx, file.name, version, to, made)
	touched := errors.Is(err, origin.ErrChanged)
	if touched {
		got, err = w.fetchCopy(ctx, file.name, origin.Latest, to, made)
	}
	if err != nil {
		return got, err
	}
	vouching, unaware, err := w.checkWithWitnesses(ctx, file, got, false)
	if err == nil && touched && vouching == 0 {
		return got, fmt.Errorf("%s %w", file.name, origin.ErrChanged)
	}
	if unaware > 0 {
		made.unwitnessed.Store(file, got)
	}
	return got, err
}

// tellWitnesses is called once a task has read its copies without an error.
func (w *Worker) tellWitnesses(ctx context.Context, made *copies) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fetches)
	for file, read := range made.unwitnessed.Range {
		all.Go(func() error {
			_, _, err := w.checkWithWitnesses(ctx, file.(tableFile), read.(piece.File), true)
			return err
		})
	}
	return all.Wait()
}
