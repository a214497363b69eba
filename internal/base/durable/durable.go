// Package durable changes folders so that the change survives a power cut. Syncing a file
// keeps its bytes, but its name is kept only by syncing the folder that has it.
package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// Rename moves a file or a folder that has been synced, so that a power cut does not move it back.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(to))
}

// MakeFolder is os.MkdirAll, but the folders that it makes survive a power cut.
func MakeFolder(dir string, mode os.FileMode) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return os.MkdirAll(dir, mode)
	}
	if err := MakeFolder(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, mode); err != nil {
		return err
	}
	return syncFolder(parent)
}

// syncFolder does what it can for a folder that the user may write but not read, or whose file system cannot sync one.
func syncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
