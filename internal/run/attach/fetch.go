package attach

// A listing that fails keeps nothing of what it has read, and among many thousands of requests to a store some always fail.
// So a file is tried again, and then its lot goes to another node. See journal/store-faults.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/source/origin"
)

const (
	// fetchTries outlast some ten seconds of faults. With more, a job would hear too late that its store is down.
	fetchTries = 8
	// firstPause doubles with each try. Up to half of a pause is taken off at random, so that nodes do not return together.
	firstPause = 100 * time.Millisecond
)

// A crew is the nodes that read one listing's lots, each one at a time.
type crew struct {
	mesh *mesh.Mesh
	idle chan piece.Node
	left atomic.Int64 // idle or busy
}

func newCrew(m *mesh.Mesh) *crew {
	nodes := m.Live()
	c := &crew{mesh: m, idle: make(chan piece.Node, len(nodes))}
	for _, node := range nodes {
		c.idle <- node
	}
	c.left.Store(int64(len(nodes)))
	return c
}

// read has one node read the whole lot. One that cannot fetch it leaves the crew, and the last to leave gives the error.
// The caller must then end the context, for which other lots are waiting.
func (c *crew) read(ctx context.Context, given lot) (*yield, error) {
	for {
		var node piece.Node
		select {
		case node = <-c.idle:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		y, err := call[lot, yield](ctx, c.mesh, node, readMethod, given)
		if err != nil || y.Unfetched == "" {
			c.idle <- node
			return y, err
		}
		if c.left.Add(-1) == 0 {
			return nil, errors.New(y.Unfetched)
		}
		slog.Warn("a node cannot fetch attached files, so the others read its part", "node", node, "table", given.Table, "err", y.Unfetched)
	}
}

// fetchAll makes the local copies. It takes the files that are archived out of the lot, and returns their names.
func (r *reader) fetchAll(ctx context.Context) (archived []string, err error) {
	isArchived := make([]bool, len(r.Files))
	var mu sync.Mutex
	var growing error
	if err := r.each(ctx, func(ctx context.Context, i int) (err error) {
		r.fetched[i], err = r.fetch(ctx, r.Files[i], r.sources[i].Path)
		if isArchived[i] = errors.Is(err, origin.ErrArchived); isArchived[i] {
			return nil
		} else if !errors.Is(err, origin.ErrChanged) {
			return err
		}
		found, err := r.fetchLog(ctx, r.Files[i], r.sources[i].Path, err)
		if err != nil && !errors.Is(err, errGrowing) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		r.fetched[i], r.sightings[r.Files[i].Name], growing = found.Seen, found, cmp.Or(growing, err)
		return nil
	}); err != nil || growing != nil {
		return nil, cmp.Or(err, growing)
	}
	var out []file
	r.Files, out = sift(r.Files, isArchived)
	for _, f := range out {
		archived = append(archived, f.Name)
	}
	r.SplitBytes, _ = sift(r.SplitBytes, isArchived)
	r.sources, _ = sift(r.sources, isArchived)
	r.fetched, _ = sift(r.fetched, isArchived)
	return archived, nil
}

func sift[T any](all []T, isOut []bool) (in, out []T) {
	for i, each := range all {
		if isOut[i] {
			out = append(out, each)
		} else {
			in = append(in, each)
		}
	}
	return in, out
}

// fetch begins each try with an empty copy, so every check of version, length and checksum is made on one whole answer.
func (r *reader) fetch(ctx context.Context, f file, to string) (piece.File, error) {
	for try, pause := 1, firstPause; ; try, pause = try+1, 2*pause {
		got, err := r.Places.Fetch(ctx, f.Name, f.Version, to)
		if err == nil && got.Size != f.Size {
			err = fmt.Errorf("read %s: %d bytes came, and it was listed with %d; look at the store, and at any proxy before it", f.Name, got.Size, f.Size)
		}
		if err == nil || try == fetchTries || ctx.Err() != nil || !origin.InStore(f.Name) || !origin.MayPass(err) {
			return got, err
		}
		ctxtime.Sleep(ctx, pause-rand.N(pause/2))
	}
}
