package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"braid/internal/mesh"
	"braid/internal/piece"
)

// How long a node may keep a transfer waiting for its next bytes.
const (
	// A fetch has other holders to turn to. If all are slow, it asks them again.
	hastyPatience = time.Second
	fetchPatience = 8 * time.Second
	// A push waits for a sync, and a read may cross a slow link.
	longPatience = 20 * time.Second
	// A holder that stalled is asked last for this long.
	shunFor = 10 * time.Second
)

var errStalled = errors.New("the node stopped answering")

// Push stores the hold's file, which the reader yields, at a node of this site.
func Push(ctx context.Context, m *mesh.Mesh, to piece.Node, h Hold, r io.Reader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(longPatience, func() { cancel(errStalled) })
	defer stall.Stop()
	var body io.Reader = http.NoBody
	if h.Size > 0 {
		body = readerFunc(func(p []byte) (int, error) {
			stall.Stop() // waiting for the source is not the node's fault
			defer stall.Reset(longPatience)
			return r.Read(p)
		})
	}
	query := url.Values{"owner": {string(h.Owner)}, "durable": {strconv.FormatBool(h.Durable)}}
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, fileURL(m, to, h.Hash, query), body)
	if err != nil {
		return fmt.Errorf("push %v to %s: %w", h.Hash, to, err)
	}
	req.ContentLength = h.Size
	answer, err := call(m, req)
	if err != nil {
		return fmt.Errorf("push %v to %s: %w", h.Hash, to, err)
	}
	return answer.Close()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func call(m *mesh.Mesh, req *http.Request) (io.ReadCloser, error) {
	res, err := m.Client().Do(req)
	if err != nil {
		return nil, causeOf(req.Context(), err)
	}
	if res.StatusCode != http.StatusOK {
		defer res.Body.Close()
		return nil, refusal(res)
	}
	return res.Body, nil
}

func causeOf(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Read streams a file from a node at any site, which verifies it first. Read
// from offset 0, it is checked here too, and a bad one ends in ErrCorrupt. From
// a later offset the caller must check the whole.
func Read(ctx context.Context, m *mesh.Mesh, from piece.Node, file piece.File, offset int64) (io.ReadCloser, error) {
	d, err := openDownload(ctx, m, from, file, offset, longPatience)
	if err != nil {
		return nil, fmt.Errorf("read %v from %s: %w", file.Hash, from, err)
	}
	if offset == 0 {
		d.sum = sha256.New()
	}
	return d, nil
}

// A download is a response's body, given up when it stalls.
type download struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	body     io.ReadCloser
	patience time.Duration
	stall    *time.Timer
	want     piece.Hash
	sum      hash.Hash // nil if the caller checks
}

func openDownload(ctx context.Context, m *mesh.Mesh, from piece.Node, file piece.File, offset int64, patience time.Duration) (*download, error) {
	d := &download{patience: patience, want: file.Hash}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	// The holder reads the whole file before it answers, at 100 MB/s or better.
	d.stall = time.AfterFunc(patience+time.Duration(file.Size)*10, func() { d.cancel(errStalled) })
	defer d.stall.Stop()
	query := url.Values{"offset": {strconv.FormatInt(offset, 10)}}
	req, err := http.NewRequestWithContext(d.ctx, http.MethodGet, fileURL(m, from, file.Hash, query), nil)
	if err == nil {
		d.body, err = call(m, req)
	}
	if err != nil {
		d.cancel(nil)
		return nil, err
	}
	return d, nil
}

func (d *download) Read(p []byte) (int, error) {
	d.stall.Reset(d.patience)
	n, err := d.body.Read(p)
	d.stall.Stop()
	if d.sum != nil {
		d.sum.Write(p[:n])
		if err == io.EOF && piece.Hash(d.sum.Sum(nil)) != d.want {
			return 0, fmt.Errorf("read %v: %w", d.want, ErrCorrupt)
		}
	}
	if err != nil && err != io.EOF {
		err = causeOf(d.ctx, err)
	}
	return n, err
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}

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
	return s.Put(h, d)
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
