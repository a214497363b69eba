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
	"strconv"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// longPatience is how long a node may keep a transfer waiting for its next bytes.
// A push waits for a sync, and a read may cross a slow link.
const longPatience = 20 * time.Second

// readTime is how long a slow disk, of 100 MB/s, takes to read so many bytes.
func readTime(size int64) time.Duration { return time.Duration(size) * 10 * time.Nanosecond }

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
	res, err := call(m, req)
	if err != nil {
		return fmt.Errorf("push %v to %s: %w", h.Hash, to, err)
	}
	return res.Body.Close()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func call(m *mesh.Mesh, req *http.Request) (*http.Response, error) {
	res, err := m.Client().Do(req)
	if err != nil {
		return nil, causeOf(req.Context(), err)
	}
	if res.StatusCode != http.StatusOK {
		defer res.Body.Close()
		return nil, refusal(res)
	}
	return res, nil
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
	size     int64 // of the body
	patience time.Duration
	stall    *time.Timer
	want     piece.Hash
	sum      hash.Hash // nil if the caller checks
}

func openDownload(ctx context.Context, m *mesh.Mesh, from piece.Node, file piece.File, offset int64, patience time.Duration) (*download, error) {
	d := &download{patience: patience, want: file.Hash}
	query := url.Values{"offset": {strconv.FormatInt(offset, 10)}}
	// The holder reads the whole file before it answers.
	return d, d.open(ctx, m, http.MethodGet, fileURL(m, from, file.Hash, query), nil, patience+readTime(file.Size))
}

// open waits so long for the answer to begin.
func (d *download) open(ctx context.Context, m *mesh.Mesh, method, url string, body io.Reader, wait time.Duration) error {
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	d.stall = time.AfterFunc(wait, func() { d.cancel(errStalled) })
	defer d.stall.Stop()
	var res *http.Response
	req, err := http.NewRequestWithContext(d.ctx, method, url, body)
	if err == nil {
		res, err = call(m, req)
	}
	if err != nil {
		d.cancel(nil)
		return err
	}
	d.body, d.size = res.Body, res.ContentLength
	return nil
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
