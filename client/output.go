package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/durable"
)

// Output describes a finished job's output. A name means its newest job, and is
// refused unless that has finished. It needs most of the ledger's voters, since
// only they know whether the output has been dropped.
func (c *Client) Output(ctx context.Context, job string) (*api.Output, error) {
	return c.FindOutput(ctx, &api.OutputRequest{Job: job})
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
// already, it must be empty or hold just this output. After a failure, saving to it again resumes.
// It writes only local folders, and refuses a URL.
func (c *Client) Save(ctx context.Context, out *api.Output, dir string) error {
	if err := CheckLocal(dir); err != nil {
		return err
	}
	dir = filepath.Clean(dir)
	if err := checkFolder(dir); err != nil {
		return repeatedSave{c, out, dir}.finish(ctx, err)
	}
	if err := durable.MakeFolder(filepath.Dir(dir), 0o777); err != nil {
		return err
	}
	d, err := c.Download(ctx, out, filepath.Dir(dir), filepath.Base(dir))
	if err != nil {
		return err
	}
	parts, err := d.Folder()
	if err == nil {
		_ = syscall.Rmdir(dir)                                               // never a file; if something stays, Rename says so
		if err = durable.Rename(parts, dir); err != nil && holds(dir, out) { // another download of it was sooner
			err = SyncFile(filepath.Dir(dir))
		}
	}
	return d.Close(err)
}

// A repeatedSave has found its folder in use.
type repeatedSave struct {
	client *Client
	out    *api.Output
	dir    string
}

// finish gives the refusal, unless the folder holds the output already. Then it does what a Save that was killed after its rename has left undone.
func (r repeatedSave) finish(ctx context.Context, refusal error) error {
	out, dir := r.out, r.dir
	if entries, _ := os.ReadDir(dir); len(entries) != len(out.Parts) {
		return refusal
	}
	if err := r.learnMaskedHashes(ctx); err != nil {
		return err
	}
	if !holds(dir, out) {
		return refusal
	}
	if d, err := openDownload(filepath.Dir(dir), filepath.Base(dir)); err == nil {
		_ = d.Close(nil) // which gives back its argument
	}
	return SyncFile(filepath.Dir(dir))
}

// learnMaskedHashes reads each part that has deleted rows. Until then its hash is that of the stored file, which still has them.
func (r repeatedSave) learnMaskedHashes(ctx context.Context) error {
	if !slices.ContainsFunc(r.out.Parts, func(part *api.Part) bool { return part.Segment.GetMasked() }) {
		return nil
	}
	scratch, err := os.MkdirTemp("", "braid-get-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	for _, part := range r.out.Parts {
		if !part.Segment.GetMasked() {
			continue
		}
		if err := saveMasked(ctx, r.client, part, filepath.Join(scratch, "part")); err != nil {
			return err
		}
	}
	return nil
}

// holds reports whether a folder has all of an output's parts, with the right bytes, and nothing else.
func holds(dir string, out *api.Output) bool {
	entries, err := os.ReadDir(dir)
	if err != nil || len(entries) != len(out.Parts) {
		return false
	}
	for i, entry := range entries {
		if entry.Name() != partName(i) || !entry.Type().IsRegular() || !hasHash(filepath.Join(dir, entry.Name()), out.Parts[i].File.Hash) {
			return false
		}
	}
	return true
}

func hasHash(path string, hash []byte) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return err == nil && bytes.Equal(sum.Sum(nil), hash)
}

// SavePart saves one part of an output, and checks it against its hash.
func (c *Client) SavePart(ctx context.Context, out *api.Output, index int, path string) error {
	if err := CheckLocal(path); err != nil {
		return err
	}
	if err := os.WriteFile(path, nil, 0o666); err != nil {
		return err
	}
	return c.resumePart(ctx, out, index, path)
}

// resumePart is SavePart, but takes what is in the file already for the part's first bytes.
// If they were not, the hash shows it, and the part is fetched again from its beginning.
func (c *Client) resumePart(ctx context.Context, out *api.Output, index int, path string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	req := &api.ReadPartRequest{Job: out.Job.Id, Index: int32(index)}
	if segment := out.Parts[index].Segment; segment.GetMasked() {
		return saveMasked(ctx, c, out.Parts[index], path)
	} else if segment != nil {
		req.Job, req.Index = segment.Job, segment.Index
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	want, sum := out.Parts[index].File, sha256.New()
	if req.Offset, err = io.Copy(sum, file); err != nil || bytes.Equal(sum.Sum(nil), want.Hash) {
		return err
	}
	startOver := func() error {
		req.Offset = 0
		sum.Reset()
		return file.Truncate(0)
	}
	if req.Offset >= want.Size {
		if err := startOver(); err != nil {
			return err
		}
	}
	read := func(node api.BraidClient) error {
		if err := readPart(ctx, node, req, io.MultiWriter(file, sum)); err != nil {
			return err
		}
		if bytes.Equal(sum.Sum(nil), want.Hash) {
			return nil
		}
		if err := startOver(); err != nil {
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
