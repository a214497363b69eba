package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
)

const (
	// partsAtOnce is enough streams to fill a long link, and to use several.
	partsAtOnce = 12
	// confirmLimit outlasts an election and the replacing of a voter, but not
	// the command line's usual patience.
	confirmLimit = 50 * time.Second
)

// Output describes a finished job's output. A name means its newest job, and is
// refused unless that has finished.
//
// If the ledger stays silent, an id gets its output unconfirmed, since an id never
// has another. A name goes on waiting: it might give last night's.
func (c *Client) Output(ctx context.Context, job string) (*api.Output, error) {
	began := time.Now()
	return ask(ctx, c, func(node api.BraidClient, ctx context.Context, req *api.OutputRequest) (*api.Output, error) {
		out, err := node.GetOutput(ctx, req)
		if IsUnavailable(err) && time.Since(began) > confirmLimit {
			if out, err := node.GetOutput(ctx, &api.OutputRequest{Job: job, Unconfirmed: true}); err == nil && out.Job.Id == job {
				return out, nil
			}
		}
		return out, err
	}, &api.OutputRequest{Job: job})
}

// FindOutput is Output with the request's options: for when most of the ledger is
// out of reach, or for an older output of a name.
func (c *Client) FindOutput(ctx context.Context, req *api.OutputRequest) (*api.Output, error) {
	return ask(ctx, c, api.BraidClient.GetOutput, req)
}

// Get is Output and then Save.
func (c *Client) Get(ctx context.Context, job, dir string) (*api.Output, error) {
	out, err := c.Output(ctx, job)
	if err != nil {
		return nil, err
	}
	return out, c.Save(ctx, out, dir)
}

// Save puts an output in a new folder, as Parquet files whose name order is
// their row order. The folder appears whole or not at all. If it exists
// already, it must be empty.
func (c *Client) Save(ctx context.Context, out *api.Output, dir string) error {
	dir = filepath.Clean(dir)
	if err := checkFolder(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
		return err
	}
	hidden, err := os.MkdirTemp(filepath.Dir(dir), ".braid-get-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(hidden)
	parts := filepath.Join(hidden, "parts") // unlike hidden, it has the usual permissions
	if err := os.Mkdir(parts, 0o777); err != nil {
		return err
	}
	if _, err := c.SaveParts(ctx, out, parts); err != nil {
		return err
	}
	_ = syscall.Rmdir(dir) // never a file; if something stays, Rename says so
	return os.Rename(parts, dir)
}

// SaveParts saves all of an output's parts in a folder, and lists them in order.
func (c *Client) SaveParts(ctx context.Context, out *api.Output, dir string) ([]string, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	paths := make([]string, len(out.Parts))
	for i := range out.Parts {
		paths[i] = filepath.Join(dir, fmt.Sprintf("part-%07d.parquet", i))
		group.Go(func() error { return c.SavePart(ctx, out, i, paths[i]) })
	}
	return paths, group.Wait()
}

// SavePart saves one part of an output, and checks it against its hash.
func (c *Client) SavePart(ctx context.Context, out *api.Output, index int, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	req := &api.ReadPartRequest{Job: out.Job.Id, Index: int32(index)}
	sum := sha256.New()
	read := func(node api.BraidClient) error {
		if err := readPart(ctx, node, req, io.MultiWriter(file, sum)); err != nil {
			return err
		}
		if bytes.Equal(sum.Sum(nil), out.Parts[index].File.Hash) {
			return nil
		}
		req.Offset = 0
		sum.Reset()
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("its bytes do not match its hash"))
	}
	for {
		// Patience is for a part that makes no headway, not for a long one.
		before := req.Offset
		if err = c.try(ctx, c.patience, read); !IsUnavailable(err) || req.Offset <= before {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("read part %d of job %s: %w", index, out.Job.Id, err)
	}
	if err := file.Truncate(req.Offset); err != nil {
		return err
	}
	return file.Close()
}

// readPart copies the rest of a part, and moves the request's offset with it.
func readPart(ctx context.Context, node api.BraidClient, req *api.ReadPartRequest, to io.Writer) error {
	stream, err := node.ReadPart(ctx, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		n, err := to.Write(stream.Msg().Data)
		if err != nil {
			return err
		}
		req.Offset += int64(n)
	}
	return stream.Err()
}
