package load

// This file is a node's part in a load. The loader's is in crew.go.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/fair"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/source/origin"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

// A Reader describes and converts files in shared folders, for the loaders of its node's site.
//
// It works on private copies. The kernel then opens no path that a user chose, and
// the bytes that were hashed are the bytes that are parsed, whatever is written meanwhile.
type Reader struct {
	mesh   *mesh.Mesh
	store  *store.Store
	pool   *kernel.Pool
	places *origin.Places
	turns  *fair.Semaphore
}

// NewReader makes a node's reader.
func NewReader(m *mesh.Mesh, files *store.Store, pool *kernel.Pool, places *origin.Places) *Reader {
	r := &Reader{mesh: m, store: files, pool: pool, places: places}
	r.turns = fair.NewSemaphore(r.Slots())
	return r
}

// Slots is how many of the node's slots all loads together may use, with users taking turns. A conversion
// queues for its slot with the jobs' tasks but cannot be paused, so the other half is left to those.
func (r *Reader) Slots() int { return (r.pool.Slots() + 1) / 2 }

// Read carries out a request whose options, partitions and types have been checked.
func (r *Reader) Read(ctx context.Context, req *api.ReadFilesRequest) (*api.ReadFilesResponse, error) {
	leave, err := r.turns.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	dir, err := r.store.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	copies, fetched, err := r.fetch(ctx, req.Files, req.Text.GetFormat(), dir)
	if err != nil {
		return nil, err
	}
	res := new(api.ReadFilesResponse)
	err = kernel.WithChecked(ctx, ByPath(copies, fetched), func(ctx context.Context) (err error) {
		if req.Conversion != nil {
			res.Splits, err = r.convert(ctx, req, copies, dir)
		} else {
			res.Files, err = r.describe(ctx, req, copies, fetched)
		}
		return err
	})
	if isFilesFault(err) {
		return &api.ReadFilesResponse{Malformed: true}, nil
	} else if err != nil {
		return nil, err
	}
	return res, nil
}

// ByPath pairs local copies with their hashes.
func ByPath(copies []kernel.Source, fetched []piece.File) map[string]piece.File {
	files := map[string]piece.File{}
	for i, local := range copies {
		files[local.Path] = fetched[i]
	}
	return files
}

func isFilesFault(err error) bool {
	class := kernel.ClassOf(err)
	return class == kernel.Input || class == kernel.Query || errors.As(err, new(undecodable))
}

func (r *Reader) fetch(ctx context.Context, files []*api.SharedFile, format, dir string) (copies []kernel.Source, all []piece.File, err error) {
	var size int64
	for _, f := range files {
		size += f.Size
	}
	if share := r.store.Free() / int64(2*r.Slots()); size > share { // the splits need room too
		return nil, nil, fmt.Errorf("its disk has no room for a copy of %d bytes of files", size)
	}
	for i, f := range files {
		if err := fileformat.CheckName(f.Path, format); err != nil {
			return nil, nil, err
		}
		local := filepath.Join(dir, fmt.Sprint(i, fileformat.Suffix(f.Path)))
		fetched, err := r.places.FetchShared(ctx, f.Path, f.Stamp, IsHiddenFile, local)
		if err != nil {
			return nil, nil, err
		}
		if len(f.Hash) > 0 && !bytes.Equal(f.Hash, fetched.Hash[:]) {
			return nil, nil, fmt.Errorf("read %s: %w", f.Path, origin.ErrOtherFile)
		}
		copies, all = append(copies, kernel.Source{Path: local, Partition: f.Partition, Name: f.Name, LinesBefore: f.LinesBefore}), append(all, fetched)
	}
	return copies, all, nil
}

func extentOf(req *api.ReadFilesRequest) textfile.Extent {
	if req.Whole {
		return textfile.Whole
	}
	return textfile.Sample
}

// describe infers each file's columns by itself, since only the site's answer will show which files are new.
func (r *Reader) describe(ctx context.Context, req *api.ReadFilesRequest, copies []kernel.Source, fetched []piece.File) (all []*api.FileDescription, err error) {
	extent, text := extentOf(req), req.Text.Options()
	for i, local := range copies {
		d := &api.FileDescription{Hash: fetched[i].Hash[:]}
		if _, d.Fingerprint, err = fingerprint(ctx, r.pool, local.Path, text); err != nil {
			return nil, err
		}
		// A malformed file is no error yet: the table may have it already, and then it is passed over.
		if found, err := r.pool.Inspect(ctx, copies[i:i+1], text, extent); err == nil {
			d.Findings = encodeFindings(found)
		} else if !isFilesFault(err) {
			return nil, err
		}
		all = append(all, d)
	}
	return all, nil
}

func (r *Reader) convert(ctx context.Context, req *api.ReadFilesRequest, copies []kernel.Source, dir string) (splits []*api.Split, err error) {
	c := req.Conversion
	converted, err := r.pool.Convert(ctx, kernel.Conversion{
		Sources: copies, Columns: api.Columns(c.Columns), Declared: c.Declared, Text: req.Text.Options(), Extent: extentOf(req), Dir: dir, SplitBytes: c.SplitBytes, InTurn: true,
	})
	if err != nil {
		return nil, err
	}
	for n, each := range converted {
		home, err := Store(ctx, r.mesh, r.store, piece.Owner(c.Load.GetId()), int(c.Index)+n, each)
		if err != nil {
			return nil, fmt.Errorf("store a split of %s: %w", req.Files[0].Path, err)
		}
		splits = append(splits, splitOf(each, copies[0].Partition, &api.File{Hash: each.File.Hash[:], Size: each.File.Size}, home))
		crash.SplitStored.Reach()
	}
	slog.Debug("converted files for a load", "load", c.Load.GetId(), "files", len(copies), "splits", len(splits))
	return splits, nil
}

// Store deals a split to the site's nodes, as a load's index'th, and returns its home. Each node checks it against its hash.
func Store(ctx context.Context, m *mesh.Mesh, own *store.Store, load piece.Owner, index int, converted kernel.Converted) (home uint32, _ error) {
	split, err := os.Open(converted.Path)
	if err != nil {
		return 0, err
	}
	defer split.Close()
	holders, err := deal.Split(ctx, m, own, store.Hold{Owner: load, File: converted.File, Durable: true}, uint32(index), split)
	return deal.Home(m, holders), err
}
