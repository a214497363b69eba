package client

import (
	"context"
	"crypto/sha256"
	"errors"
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

// Backup saves a copy of the ledger. The file appears whole or not at all.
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
	err = c.try(ctx, c.patience, func(node api.BraidClient) (err error) {
		saved, err = saveBackup(ctx, node, file)
		return err
	})
	if err == nil {
		err = errors.Join(file.Truncate(saved.Size), file.Sync())
	}
	if err != nil {
		return nil, err
	}
	return saved, durable.Rename(file.Name(), path)
}

func saveBackup(ctx context.Context, node api.BraidClient, file io.WriterAt) (*api.File, error) {
	stream, err := node.Backup(ctx, new(api.BackupRequest))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	sum, size := sha256.New(), int64(0)
	for stream.Receive() {
		n, err := file.WriteAt(stream.Msg().Data, size)
		if err != nil {
			return nil, err
		}
		sum.Write(stream.Msg().Data)
		size += int64(n)
	}
	return &api.File{Hash: sum.Sum(nil), Size: size}, stream.Err()
}
