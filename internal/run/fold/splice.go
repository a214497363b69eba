package fold

// This file writes the splits of batches and folds.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

const (
	// fullSplit, in bytes, is half of what a loader writes. Such a split is kept as it is, and only gets a second owner.
	fullSplit = 4 << 20
	// bytesAtOnce bounds the copies on this node's disk, and how long one conversion holds a slot.
	bytesAtOnce, splitsAtOnce = 64 << 20, 1024
	fetchesAtOnce             = 8
)

// A Splicer reads and writes its site's splits from one node.
type Splicer struct {
	Mesh  *mesh.Mesh
	Store *store.Store
	Pool  *kernel.Pool
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error)
}

// A splice is one call of Splice.
type splice struct {
	Splicer
	load    piece.Owner
	columns []piece.Column
	holders map[piece.Hash][]piece.Node
}

// Splice is a tabledb.Splicer.
func (s Splicer) Splice(ctx context.Context, load piece.Owner, columns []piece.Column, rows []tabledb.Stretch) (all []piece.Split, _ error) {
	if err := deal.CheckReplacing(s.Mesh); err != nil {
		return nil, err
	}
	wanted := map[piece.Owner][]piece.Hash{}
	for _, r := range rows {
		wanted[r.Owner] = append(wanted[r.Owner], r.Hash)
	}
	holders, err := s.Locate(ctx, s.Mesh, s.Mesh.Self().Site(), wanted)
	if err != nil {
		return nil, fmt.Errorf("find the splits: %w", err)
	}
	for sp := (splice{s, load, columns, holders}); len(rows) > 0; {
		n, write := nextRun(rows), sp.rewrite
		if n == 1 && rows[0].IsWhole() {
			write = sp.keep
		}
		splits, err := write(ctx, rows[:n])
		if err != nil {
			return nil, err
		}
		all, rows = append(all, splits...), rows[n:]
	}
	return all, nil
}

// nextRun counts the first stretches that are written together. A full split is a run by itself.
func nextRun(rows []tabledb.Stretch) int {
	var bytes int64
	for i, r := range rows {
		if bytes += r.Size; r.IsWhole() && r.Size >= fullSplit || bytes > bytesAtOnce || i == splitsAtOnce {
			return max(i, 1)
		}
	}
	return len(rows)
}

func (s splice) keep(ctx context.Context, rows []tabledb.Stretch) ([]piece.Split, error) {
	split := rows[0].Split
	hold := store.Hold{Owner: s.load, File: split.File, Durable: true}
	found, err := deal.ReplacingAgain(ctx, s.Mesh, s.Store, split.Owner, hold, s.holders[split.Hash])
	if err == nil && !found {
		err = lost(split)
	}
	return []piece.Split{split}, err
}

func lost(split piece.Split) error {
	return fmt.Errorf("no live node has split %v of %s", split.Hash, split.Owner)
}

func (s splice) rewrite(ctx context.Context, rows []tabledb.Stretch) (splits []piece.Split, _ error) {
	dir, err := s.Store.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	conversion, files := kernel.Conversion{Columns: s.columns, Dir: dir, Ranges: rangesOf(rows), InTurn: true}, map[string]piece.File{}
	var fetching errgroup.Group
	fetching.SetLimit(fetchesAtOnce)
	for i, r := range rows {
		path := filepath.Join(dir, fmt.Sprint(i, ".parquet"))
		conversion.Sources, files[path] = append(conversion.Sources, kernel.Source{Path: path}), r.File
		fetching.Go(func() error { return s.fetch(ctx, r.Split, path) })
	}
	if err := fetching.Wait(); err != nil {
		return nil, err
	}
	var converted []kernel.Converted
	if err := kernel.WithChecked(ctx, files, func(ctx context.Context) (err error) {
		converted, err = s.Pool.Convert(ctx, conversion)
		return err
	}); err != nil {
		return nil, err
	}
	return tabledb.InParallel(ctx, converted, s.deal)
}

// rangesOf counts rows through the stretches' splits in turn, and joins the ranges that touch.
func rangesOf(rows []tabledb.Stretch) (ranges []piece.RowRange) {
	var passed int64
	for _, r := range rows {
		if n, taken := len(ranges), r.Shifted(passed); n > 0 && ranges[n-1].Before == taken.From {
			ranges[n-1].Before = taken.Before
		} else {
			ranges = append(ranges, taken)
		}
		passed += r.Rows
	}
	return ranges
}

// fetch leaves the check of the copy's hash to its reader.
func (s splice) fetch(ctx context.Context, split piece.Split, path string) error {
	holders, failures := s.holders[split.Hash], []error{lost(split)}
	for _, i := range rand.Perm(len(holders)) {
		err := s.fetchFrom(ctx, holders[i], split.File, path)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (s splice) fetchFrom(ctx context.Context, node piece.Node, file piece.File, path string) error {
	ctx, cancel := s.Mesh.WhileAlive(ctx, node)
	defer cancel()
	download, err := store.Read(ctx, s.Mesh, node, file, 0)
	if err != nil {
		return err
	}
	defer download.Close()
	local, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(local, download)
	return errors.Join(err, local.Close())
}

func (s splice) deal(ctx context.Context, c kernel.Converted) (piece.Split, error) {
	file, err := os.Open(c.Path)
	if err != nil {
		return piece.Split{}, err
	}
	defer file.Close()
	hold := store.Hold{Owner: s.load, File: c.File, Durable: true}
	nodes, err := deal.Replacing(ctx, s.Mesh, s.Store, hold, rand.Uint32(), file)
	return piece.Split{File: c.File, Rows: c.Rows, Stats: c.Stats, Home: deal.Home(s.Mesh, nodes)}, err
}
