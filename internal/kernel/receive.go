package kernel

// This file takes checksums of the files that DuckDB writes, before they reach the disk (rule 3). DuckDB has no hook
// for that, so it is given a named pipe in the place of each file.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/kernel/lane"
)

// receive makes a pipe, and stores and sums what write puts into it.
func receive(pipe, to string, sum hash.Hash, write func() error) error {
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		return fmt.Errorf("make the pipe %s: %w", pipe, err)
	}
	// With this end open, the reader neither waits for a writer that may never come, nor ends before one has.
	held, err := os.OpenFile(pipe, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	from, err := os.Open(pipe)
	if err != nil {
		return errors.Join(err, held.Close())
	}
	var storing errgroup.Group
	storing.Go(func() error {
		_, err := drain(from, to, sum)
		return err
	})
	return cmp.Or(write(), held.Close(), storing.Wait())
}

// drain reads a pipe to its end even if the disk fails, since its writer would otherwise wait for ever.
func drain(pipe *os.File, to string, sum hash.Hash) (size int64, err error) {
	defer pipe.Close()
	file, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		size, err = io.Copy(io.MultiWriter(sum, file), pipe)
		err = errors.Join(err, file.Close())
	}
	_, _ = io.Copy(io.Discard, pipe) // the first error is the one to tell
	return size, err
}

// receiveSplits empties a folder, and stores there the files 0.parquet, 1.parquet and so on that write puts into a folder of pipes.
func receiveSplits(dir string, write func(pipes string) error) (splits []Converted, err error) {
	if strings.Contains(dir, `\`) { // DuckDB would make it a slash, and write to another folder
		return nil, fmt.Errorf("files cannot be converted in %s, because its path has a backslash; choose another TMPDIR or data folder", dir)
	}
	r := &splitReceiver{dir: dir, pipes: filepath.Join(dir, "pipes")}
	if err := cmp.Or(os.RemoveAll(dir), os.MkdirAll(r.pipes, 0o700), syscall.Mkfifo(r.pipe(0), 0o600)); err != nil {
		return nil, err
	}
	accepted := make(chan error, 1)
	go func() { accepted <- r.accept() }()
	err = write(r.pipes)
	held, problem := r.end()
	if problem != nil { // DuckDB deletes its files when it fails
		return nil, cmp.Or(err, problem)
	}
	if err := cmp.Or(<-accepted, err, held.Close(), r.storing.Wait()); err != nil {
		return nil, err
	}
	for _, split := range r.splits {
		if split.File.Size > 0 {
			splits = append(splits, *split)
		}
	}
	return splits, nil
}

// A splitReceiver reads one pipe after another, since nobody knows how many files there will be.
type splitReceiver struct {
	dir, pipes string
	splits     []*Converted
	storing    errgroup.Group

	mu      sync.Mutex
	awaited int // the pipe that accept waits at
	ended   bool
}

func (r *splitReceiver) pipe(i int) string { return filepath.Join(r.pipes, fmt.Sprint(i, ".parquet")) }

// accept makes each pipe before it opens the one before. DuckDB waits for that, and so never finds a pipe missing.
// It may begin a file before it has ended the last, so they are stored side by side.
func (r *splitReceiver) accept() error {
	for i := 0; r.await(i); i++ {
		unmade := syscall.Mkfifo(r.pipe(i+1), 0o600)
		from, err := os.Open(r.pipe(i))
		if err != nil {
			return err
		}
		split, sum := &Converted{Path: filepath.Join(r.dir, filepath.Base(from.Name()))}, sha256.New()
		r.splits = append(r.splits, split)
		r.storing.Go(func() (err error) {
			split.File.Size, err = drain(from, split.Path, sum)
			split.File.Hash = piece.Hash(sum.Sum(nil))
			return err
		})
		if unmade != nil {
			return fmt.Errorf("make the pipe %s: %w", r.pipe(i+1), unmade)
		}
	}
	return nil
}

func (r *splitReceiver) await(i int) (more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaited = i
	return !r.ended
}

// end opens the pipe that accept waits at, so that it finds that one empty and returns.
func (r *splitReceiver) end() (*os.File, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
	return os.OpenFile(r.pipe(r.awaited), os.O_RDWR, 0)
}

// WithChecked has use read some files, by their paths, and fails unless the pool's children got the bytes that have those hashes. So does
// use itself, if it opens them through its context's log. That comes before its own error, which a bad read may have caused.
func WithChecked(ctx context.Context, files map[string]piece.File, use func(context.Context) error) error {
	reads := readsum.NewLog(slices.Sorted(maps.Keys(files))...)
	err := use(readsum.With(ctx, reads))
	for _, path := range reads.Paths() {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := CheckFile(path, files[path], reads); err != nil {
			return err
		}
	}
	return err
}

// askChecked is ask for a request that reads one file.
func (p *Pool) askChecked(ctx context.Context, path string, file piece.File, req request) (rep *reply, err error) {
	err = WithChecked(ctx, map[string]piece.File{path: file}, func(ctx context.Context) (err error) {
		rep, err = p.ask(ctx, req, nil)
		return err
	})
	return rep, err
}

// CheckFile reads a file again that was hashed as it was written. Call it after the file has been used, with
// the log of those reads, which are compared with the bytes that match the hash.
func CheckFile(path string, written piece.File, reads *readsum.Log) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, got := sha256.New(), reads.Check(path, written.Size)
	if _, err = io.Copy(io.MultiWriter(sum, io.NewOffsetWriter(got, 0)), file); err != nil {
		return err
	} else if piece.Hash(sum.Sum(nil)) != written.Hash {
		return errorf(Altered, "read %s: %v", path, lane.ErrAltered)
	} else if err := got.Err(); err != nil {
		return errorf(Altered, "%v", err)
	}
	return nil
}
