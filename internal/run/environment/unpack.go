package environment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"braid/internal/base/bundle"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/python"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

// unusedFor outlasts the pauses between a night's jobs. An unpacked copy has no checksums, so it should not lie for days.
const unusedFor = time.Hour

// Folders has the environments that one node has unpacked. They are temporary files, which a restart deletes.
type Folders struct {
	Config
	life context.Context

	mu  sync.Mutex
	all map[piece.Owner]*folder
}

type folder struct {
	ready chan struct{}
	// These two are set before ready is closed.
	python.Environment
	failure error

	users    int
	lastUsed time.Time
}

// NewFolders unpacks until the context ends.
func NewFolders(ctx context.Context, c Config) *Folders {
	return &Folders{Config: c, life: ctx, all: map[piece.Owner]*folder{}}
}

// Open lends a build's folder until the context ends. It unpacks that first if need be, once for all who wait.
func (fs *Folders) Open(ctx context.Context, id piece.Owner) (python.Environment, error) {
	fs.mu.Lock()
	f := fs.all[id]
	if f == nil {
		f = &folder{ready: make(chan struct{})}
		fs.all[id] = f
		go fs.fill(id, f)
	}
	f.users++
	fs.mu.Unlock()
	context.AfterFunc(ctx, func() {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		f.users, f.lastUsed = f.users-1, time.Now()
	})
	select {
	case <-ctx.Done():
		return python.Environment{}, ctx.Err()
	case <-f.ready:
		return f.Environment, f.failure
	}
}

func (fs *Folders) fill(id piece.Owner, f *folder) {
	defer close(f.ready)
	if f.Environment, f.failure = fs.unpack(fs.life, id); f.failure != nil {
		_ = os.RemoveAll(f.Dir)
		fs.mu.Lock()
		defer fs.mu.Unlock()
		delete(fs.all, id)
	}
}

func (fs *Folders) unpack(ctx context.Context, id piece.Owner) (env python.Environment, _ error) {
	b, err := fs.build(ctx, id)
	if errors.Is(err, core.ErrNotFound) {
		return env, refusal("a function's environment has been removed or replaced")
	} else if err != nil {
		return env, err
	}
	if int64(len(b.Chunks))*bundle.ChunkSize > fs.Store.Free() {
		return env, fmt.Errorf("unpack the environment %s: %w", b.Name, store.ErrFull)
	}
	if env.Dir, err = fs.Store.TempDir(); err != nil {
		return env, err
	}
	began := time.Now()
	env.Python, err = b.Python, bundle.Unpack(env.Dir, len(b.Chunks), func(i int) ([]byte, error) { return fs.read(ctx, b, i) })
	if errors.Is(err, bundle.ErrMalformed) {
		return env, refusal("the environment %s cannot be unpacked, since %v; add it again", b.Name, err)
	} else if err == nil {
		slog.Info("unpacked an environment", "name", b.Name, "build", id, "took", time.Since(began))
	}
	return env, err
}

func refusal(format string, args ...any) error {
	return &kernel.Error{Class: kernel.Query, Text: fmt.Sprintf(format, args...)}
}

func (fs *Folders) build(ctx context.Context, id piece.Owner) (ledger.Build, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*answerWithin)
	defer cancel()
	return ledger.Environments{Ledger: fs.Ledger.Local()}.Build(ctx, id)
}

// read takes a chunk from this site. Only the lead fetches from others, so that a chunk crosses a link once for all nodes.
func (fs *Folders) read(ctx context.Context, b ledger.Build, i int) ([]byte, error) {
	for here := fs.Mesh.Self().Site(); ; ctxtime.Sleep(ctx, time.Second) {
		data, err := fs.Files.Read(ctx, b.Chunks[i], here)
		if !errors.Is(err, tabledb.ErrListLost) {
			return data, err
		}
		if progress := Bring(ctx, fs.Mesh, here, b); strings.Contains(progress.Failure, tabledb.ErrListLost.Error()) {
			return nil, refusal("no live node at any site has all of the environment %s; bring those back, or add it again", b.Name)
		} else if progress.Failure != "" {
			return nil, errors.New(progress.Failure)
		}
	}
}

// Run deletes the folders that are not needed any more, until the context ends.
func (fs *Folders) Run(ctx context.Context) {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, lookEvery) {
		fs.mu.Lock()
		all := maps.Clone(fs.all)
		fs.mu.Unlock()
		for id, f := range all {
			if _, err := fs.build(ctx, id); fs.forget(id, f, errors.Is(err, core.ErrNotFound)) {
				_ = os.RemoveAll(f.Dir) // or else a restart does
			}
		}
	}
}

func (fs *Folders) forget(id piece.Owner, f *folder, ended bool) bool {
	select {
	case <-f.ready:
	default:
		return false
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.all[id] != f || f.users > 0 || !ended && time.Since(f.lastUsed) < unusedFor {
		return false
	}
	delete(fs.all, id)
	return true
}
