package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/base/pki"
)

func TestAStoreThatCannotBeSeenDoesNotMakeAFolderANewOne(t *testing.T) {
	dir := t.TempDir()
	path, profile := filepath.Join(dir, "node.yaml"), filepath.Join(dir, "admin.yaml")
	c := Config{Peer: Peer{Name: "a/0", Address: "127.0.0.1:1"}, Data: t.TempDir()}
	_, err := Init(path, c, profile)
	if err := errors.Join(err, os.Rename(path, unfinished(path)), os.Symlink(c.StoreDir(), c.StoreDir())); err != nil {
		t.Fatal(err)
	}
	if label, err := c.readLabel(); err == nil {
		t.Errorf("its format was guessed: %+v", label)
	}
	undoInit(path, profile)
	if _, err := pki.LoadAuthority(dir); err != nil {
		t.Errorf("the cluster's key was deleted: %v", err)
	}
}
