package direct

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/storage/store"
)

const (
	// A query whose first part takes longer is better off as a job, which has every slot and shows in `braid jobs`.
	trialTime = 5 * time.Second
	// A lead that takes longer is dead or paused.
	locatePatience = 4 * time.Second
	// These apply where the policy sets no limit, as they do to a job.
	defaultTime, leastSpill = 6 * time.Hour, 64 << 20
)

func (s *Selector) runHere(ctx context.Context, req *Request, send func(*Reply) error) error {
	dir, err := s.Store.TempDir()
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	release, err := s.turns.Acquire(fair.For(ctx, req.User, 0))
	if err != nil {
		return err
	}
	began := time.Now()
	out, err := s.run(ctx, req, dir)
	release() // a slow receiver holds only disk
	switch class := kernel.ClassOf(err); {
	case class == kernel.Query:
		return connect.NewError(connect.CodeInvalidArgument, err)
	case class == kernel.Memory:
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%w; with ORDER BY the query is a job, which may have more memory", err))
	case err != nil:
		return err
	}
	return sendFile(out, time.Since(began), send)
}

func (s *Selector) run(ctx context.Context, req *Request, dir string) (out kernel.Output, err error) {
	input := filepath.Join(dir, "input.parquet")
	if err := s.fetch(ctx, req.Part, input); err != nil {
		return out, err
	}
	segment := []piece.Split{{Mask: req.Mask}}
	if err := s.Resolve(ctx, segment, false); err != nil {
		return out, err
	}
	exceeded := func(r piece.Resource, limit int64, byDefault string) error {
		why := piece.Allowance{Policy: req.Limits}.Exceeded(r, limit, "one part of the table needed more", byDefault)
		return connect.NewError(connect.CodeResourceExhausted, errors.New(why))
	}
	mostTime := cmp.Or(time.Duration(req.Limits[piece.Time]), defaultTime)
	if req.Trial {
		mostTime = min(mostTime, trialTime)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, mostTime, exceeded(piece.Time, int64(mostTime), "which is the same for every query"))
	defer cancel()
	room := max(leastSpill, s.Store.Free()/2/slots)
	mostSpill := min(cmp.Or(req.Limits[piece.Spill], room), room)
	task := kernel.Task{Op: kernel.Reduce, Unshuffled: true, Publish: true, Stage: &req.Stage, Inputs: []string{input}, Masks: piece.Masks{}.With(0, segment[0].Mask), Dir: dir}
	task.Guard = func(written int64) (int64, error) {
		if written > mostSpill {
			return 0, exceeded(piece.Spill, mostSpill, "an eighth of that node's free space")
		}
		return mostSpill - written, nil
	}
	err = kernel.WithChecked(ctx, map[string]piece.File{input: req.Part}, func(ctx context.Context) error {
		result, err := s.pool.Run(ctx, task)
		if err == nil {
			out = result.Outputs[0]
		}
		return err
	})
	return out, cmp.Or(context.Cause(ctx), err)
}

// fetch copies a part from a node of this site. It takes them in a random order, so that another try gets past a damaged copy.
func (s *Selector) fetch(ctx context.Context, part piece.File, path string) error {
	asking, cancel := context.WithTimeout(ctx, locatePatience)
	defer cancel()
	located, err := s.Locate(asking, s.Mesh, s.Mesh.Self().Site(), []piece.Hash{part.Hash})
	nodes := slices.Concat(located...)
	err = cmp.Or(err, errors.New("no live node of the site holds the part"))
	for _, i := range rand.Perm(len(nodes)) {
		if err = s.copyFrom(ctx, nodes[i], part, path); err == nil {
			break
		}
	}
	return err
}

func (s *Selector) copyFrom(ctx context.Context, node piece.Node, part piece.File, path string) error {
	ctx, cancel := s.Mesh.WhileAlive(ctx, node)
	defer cancel()
	from, err := store.Read(ctx, s.Mesh, node, part, 0)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Close())
}

// sendFile first takes the hash that the receiver will check, from bytes that match the task's own checksum.
func sendFile(out kernel.Output, took time.Duration, send func(*Reply) error) error {
	file, err := os.Open(out.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash, checksum := sha256.New(), xxh3.New()
	size, err := io.Copy(io.MultiWriter(hash, checksum), file)
	if err != nil || checksum.Sum64() != out.Checksum {
		return cmp.Or(err, errors.New("the disk has changed the selected rows"))
	}
	err = send(&Reply{File: piece.File{Hash: piece.Hash(hash.Sum(nil)), Size: size}, Rows: out.Rows, Took: took})
	buffer := make([]byte, min(size, api.ChunkSize))
	for at := int64(0); at < size && err == nil; at += api.ChunkSize {
		chunk := buffer[:min(size-at, api.ChunkSize)]
		if _, err = file.ReadAt(chunk, at); err == nil {
			err = send(&Reply{Data: chunk})
		}
	}
	return err
}
