package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/durable"
)

// Policy changes the times that are set, if any, and returns the policy in force.
func (c *Client) Policy(ctx context.Context, change *api.Policy) (*api.Policy, error) {
	return ask(ctx, c, api.BraidClient.Keep, change)
}

// Backup saves a copy of the ledger. The file appears whole or not at all. The cluster then keeps
// the files that this copy names, in the place of those that earlier ones name.
func (c *Client) Backup(ctx context.Context, path string) (saved *api.File, err error) {
	const mostCopies = 4
	if err := CheckFile(path); err != nil {
		return nil, err
	}
	for copies, again := 0, true; again && copies < mostCopies; copies++ {
		saved, again, err = backUpOnce(ctx, c, path)
	}
	return saved, err
}

// backUpOnce asks for another try if a later backup has taken over the hold on files, or if the patience was spent while a node was sending.
func backUpOnce(ctx context.Context, c *Client, path string) (saved *api.File, again bool, err error) {
	file, err := os.CreateTemp(filepath.Dir(path), ".braid-backup-")
	if err != nil {
		return nil, false, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	before, _ := os.Stat(path) // nil if there is none
	var header http.Header
	err = c.try(ctx, c.patience, func(node api.BraidClient) (err error) {
		saved, header, err = saveBackup(ctx, node, file)
		return err
	})
	if err == nil {
		err = errors.Join(file.Truncate(saved.Size), file.Sync())
	}
	if err != nil {
		return nil, IsUnavailable(err) && saved.GetSize() > 0, err
	}
	if now, err := os.Stat(path); err == nil && !os.SameFile(before, now) {
		return nil, true, fmt.Errorf("another command has written %s meanwhile", path)
	}
	if err := durable.Rename(file.Name(), path); err != nil {
		return nil, false, err
	}
	if sites := header.Values(api.BackupLacksHeader); len(sites) > 0 && c.lacks != nil {
		c.lacks(sites)
	}
	if _, err = ask(ctx, c, api.BraidClient.BackupSaved, &api.BackupSavedRequest{Id: header.Get(api.BackupHeader)}); connect.CodeOf(err) == connect.CodeNotFound {
		return nil, true, fmt.Errorf("%s may not be restored whole, since a later backup was saved first and only that holds its files", path)
	} else if err != nil {
		return saved, false, fmt.Errorf("%s is saved and can be restored, but the cluster may go on keeping the files of earlier backups too: %w", path, err)
	}
	return saved, false, nil
}

func saveBackup(ctx context.Context, node api.BraidClient, file io.WriterAt) (*api.File, http.Header, error) {
	stream, err := node.Backup(ctx, new(api.BackupRequest))
	if err != nil {
		return nil, nil, err
	}
	defer stream.Close()
	sum, size := sha256.New(), int64(0)
	for stream.Receive() {
		n, err := file.WriteAt(stream.Msg().Data, size)
		if err != nil {
			return nil, nil, err
		}
		sum.Write(stream.Msg().Data)
		size += int64(n)
	}
	return &api.File{Hash: sum.Sum(nil), Size: size}, stream.ResponseHeader(), stream.Err()
}
