package site

// This file has a node that holds a part say which partitions and bounds it has. No row leaves the node.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const censusMethod = "site.Census"

// ErrNoCensus means that no other try would do better.
var ErrNoCensus = errors.New("DuckDB cannot find the partitions and bounds of the statement's rows")

// ServeCensus answers TakeCensus on the node's port.
func ServeCensus(m *mesh.Mesh, files *store.Store, pool *kernel.Pool, vectors *Vectors) {
	mesh.Serve(m, censusMethod, func(ctx context.Context, req *kernel.CensusRequest) (*piece.Census, error) {
		if deletes, known := vectors.cache.get(req.File.Hash); known && req.OnlyDeletes {
			return &piece.Census{Deletes: deletes}, nil
		}
		loan, held := files.Borrow(req.File.Hash)
		if !held {
			return nil, store.ErrMissing
		}
		census, err := kernel.TakeCensus(ctx, pool, loan.Path, *req)
		if err == nil && req.Deletes {
			vectors.cache.add(req.File.Hash, census.Deletes)
		}
		if err == nil {
			return withoutLargeBitmaps(census, req), nil
		}
		// DuckDB's words may have values that must not leave the site.
		slog.Warn("find the partitions of a part", "part", req.File.Hash, "err", err)
		if kernel.ClassOf(err) == kernel.Query {
			return nil, connect.NewError(connect.CodeInvalidArgument, ErrNoCensus)
		}
		return nil, errors.New("its log says why it failed")
	})
}

// withoutLargeBitmaps spares the links those that a driver would not put into the ledger.
func withoutLargeBitmaps(census piece.Census, req *kernel.CensusRequest) *piece.Census {
	if !req.OnlyDeletes && bitmapBytes(census.Deletes) > MostInlineBytes {
		census.Deletes = slices.Clone(census.Deletes)
		for i := range census.Deletes {
			census.Deletes[i].Bitmap = nil
		}
	}
	return &census
}

// TakeCensus asks the holders of an attempt's part until one answers. It begins with this node's site.
func TakeCensus(ctx context.Context, m *mesh.Mesh, owner piece.Owner, sites []piece.Site, req kernel.CensusRequest) (piece.Census, error) {
	if i := slices.Index(sites, m.Self().Site()); i > 0 {
		sites = slices.Concat(sites[i:], sites[:i])
	}
	why := errors.New("no live node holds it")
	for _, at := range sites {
		found, _ := LocateOwned(ctx, m, at, map[piece.Owner][]piece.Hash{owner: {req.File.Hash}}) // another site may do
		nodes := found[req.File.Hash]
		for _, i := range rand.Perm(len(nodes)) {
			asking, cancel := m.WhileAlive(ctx, nodes[i])
			census, err := mesh.Call[kernel.CensusRequest, piece.Census](asking, m, nodes[i], censusMethod, &req)
			if cancel(); err == nil {
				return *census, nil
			} else if connect.CodeOf(err) == connect.CodeInvalidArgument {
				return piece.Census{}, fmt.Errorf("%w; the table is as it was, and the log of %s says why", ErrNoCensus, nodes[i])
			}
			why = fmt.Errorf("at %s: %w", nodes[i], err)
		}
	}
	return piece.Census{}, fmt.Errorf("find the partitions of part %v: %w", req.File.Hash, why)
}
