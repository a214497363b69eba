package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"braid/api"
	"braid/internal/base/durable"
)

// Policy changes the times that are set, if any, and returns the policy in force.
func (c *Client) Policy(ctx context.Context, change *api.Policy) (*api.Policy, error) {
	return ask(ctx, c, api.BraidClient.Keep, change)
}

// Backup saves a copy of the ledger. The file appears whole or not at all. The cluster then keeps
// the files that this copy names, in the place of those that earlier ones name.
func (c *Client) Backup(ctx context.Context, path string) (*api.File, error) {
	if err := CheckFile(path); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".braid-backup-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	var saved *api.File
	var id string
	err = c.try(ctx, c.patience, func(node api.BraidClient) (err error) {
		saved, id, err = saveBackup(ctx, node, file)
		return err
	})
	if err == nil {
		err = errors.Join(file.Truncate(saved.Size), file.Sync())
	}
	if err != nil {
		return nil, err
	}
	if err := durable.Rename(file.Name(), path); err != nil {
		return nil, err
	}
	if _, err := ask(ctx, c, api.BraidClient.BackupSaved, &api.BackupSavedRequest{Id: id}); err != nil {
		return saved, fmt.Errorf("%s is saved and can be restored, but the cluster may go on keeping the files of earlier backups too: %w", path, err)
	}
	return saved, nil
}

func saveBackup(ctx context.Context, node api.BraidClient, file io.WriterAt) (_ *api.File, id string, _ error) {
	stream, err := node.Backup(ctx, new(api.BackupRequest))
	if err != nil {
		return nil, "", err
	}
	defer stream.Close()
	sum, size := sha256.New(), int64(0)
	for stream.Receive() {
		n, err := file.WriteAt(stream.Msg().Data, size)
		if err != nil {
			return nil, "", err
		}
		sum.Write(stream.Msg().Data)
		size += int64(n)
	}
	return &api.File{Hash: sum.Sum(nil), Size: size}, stream.ResponseHeader().Get(api.BackupHeader), stream.Err()
}
