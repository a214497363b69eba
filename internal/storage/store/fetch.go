package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const (
	// A fetch has other holders to turn to. If all are slow, it asks them again.
	hastyPatience = time.Second
	fetchPatience = 8 * time.Second
	// A holder that stalled is asked last for this long.
	shunFor = 10 * time.Second
)

// Fetch makes the hold, copying its file from one of the nodes unless it is here
// already. It returns ErrMissing only if every node says that it has no good copy.
func (s *Store) Fetch(ctx context.Context, m *mesh.Mesh, h Hold, from []piece.Node) error {
	done, err := s.fetches.takeTurn(ctx, h.Hash)
	if err != nil {
		return err
	}
	defer done()
	if found, err := s.Link(h); found || err != nil {
		return err
	}
	from = slices.DeleteFunc(s.fetches.inOrder(from), func(n piece.Node) bool { return n == m.Self() })
	why := ErrMissing
	for _, patience := range []time.Duration{hastyPatience, fetchPatience} {
		var stalled []piece.Node
		for _, node := range from {
			err := s.fetchFrom(ctx, m, h, node, patience)
			if err == nil || errors.Is(err, ErrFull) || ctx.Err() != nil {
				return err
			}
			if errors.Is(err, errStalled) {
				s.fetches.shun(node)
				stalled = append(stalled, node)
			}
			if !isBad(err) && (patience == fetchPatience || !errors.Is(err, errStalled)) {
				why = fmt.Errorf("from %s: %w", node, err)
			}
		}
		from = stalled
	}
	return fmt.Errorf("fetch %v: %w", h.Hash, why)
}

func (s *Store) fetchFrom(ctx context.Context, m *mesh.Mesh, h Hold, from piece.Node, patience time.Duration) error {
	d, err := openDownload(ctx, m, from, h.File, 0, patience)
	if err != nil {
		return err
	}
	defer d.Close()
	return s.Put(h, readerFunc(func(p []byte) (int, error) {
		n, err := d.Read(p)
		s.count.fetched.Add(int64(n))
		return n, err
	}))
}

// fetches is what concurrent and successive fetches share.
type fetches struct {
	mu      sync.Mutex
	running map[piece.Hash]chan struct{}
	stalled sync.Map // piece.Node to the time.Time of its last stall
}

// takeTurn lets one fetch of a file run at a time, so the others find it here.
func (f *fetches) takeTurn(ctx context.Context, hash piece.Hash) (done func(), err error) {
	for {
		f.mu.Lock()
		turn, taken := f.running[hash]
		if !taken {
			turn = make(chan struct{})
			f.running[hash] = turn
		}
		f.mu.Unlock()
		if !taken {
			return func() {
				f.mu.Lock()
				defer f.mu.Unlock()
				delete(f.running, hash)
				close(turn)
			}, nil
		}
		select {
		case <-turn:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *fetches) shun(node piece.Node) { f.stalled.Store(node, time.Now()) }

// inOrder copies the nodes, with those that stalled lately at the end.
func (f *fetches) inOrder(nodes []piece.Node) []piece.Node {
	var prompt, shunned []piece.Node
	for _, node := range nodes {
		if at, ok := f.stalled.Load(node); ok && time.Since(at.(time.Time)) < shunFor {
			shunned = append(shunned, node)
		} else {
			prompt = append(prompt, node)
		}
	}
	return append(prompt, shunned...)
}
