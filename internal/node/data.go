package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"

	"golang.org/x/sys/unix"
	"sigs.k8s.io/yaml"

	"braid/internal/durable"
	"braid/internal/piece"
	"braid/internal/pki"
)

// dataFormat is the version of everything in a data folder. Before 2, loads were not signed.
// Before 3, their lists of splits were in the ledger. Before 4, the ledger's checksums left out its keys,
// and a load did not record where it came from.
const dataFormat = 4

// A dataLabel says what a data folder is, and whose.
type dataLabel struct {
	Format int        `json:"format"`
	Node   piece.Node `json:"node"`
}

// claimData makes sure that the data folder is this node's, in a format that
// it knows, and locks it until the result is closed.
func (c Config) claimData() (io.Closer, error) {
	if err := durable.MakeFolder(c.Data, 0o700); err != nil {
		return nil, fmt.Errorf("data: %w", err)
	}
	folder, err := os.Open(c.Data)
	if err != nil {
		return nil, fmt.Errorf("data: %w", err)
	}
	if err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another node is using %s (%w): stop it, or give each node its own folder", c.Data, err)
	} else {
		err = c.checkLabel()
	}
	if err != nil {
		folder.Close()
		return nil, fmt.Errorf("data: %w", err)
	}
	return folder, nil
}

// checkOwner stops root from leaving files that the node's own user could not read.
func checkOwner(dir string) error {
	var folder unix.Stat_t
	if os.Geteuid() != 0 || unix.Stat(dir, &folder) != nil || folder.Uid == 0 {
		return nil
	}
	owner := fmt.Sprint(folder.Uid)
	if known, err := user.LookupId(owner); err == nil {
		owner = known.Username
	}
	return fmt.Errorf("%s belongs to %s, who could not read what root wrote there: put `runuser -u %[2]s --` before this command", dir, owner)
}

func (c Config) checkLabel() error {
	path := filepath.Join(c.Data, "label.yaml")
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A node makes its store before it uses tmp, which it empties at each start.
	if _, noStore := os.Stat(c.StoreDir()); err != nil && noStore != nil {
		if others, _ := os.ReadDir(c.TempDir()); len(others) > 0 {
			return fmt.Errorf("%s is not a node's folder, and the node would delete what is in %s: name another folder, or empty this one", c.Data, c.TempDir())
		}
	}
	var label dataLabel
	switch {
	// A damaged label must not keep a node down: every file is checked when it is read.
	case yaml.Unmarshal(text, &label) != nil || label.Format == 0 || pki.CheckName(label.Node) != nil:
		text, err := yaml.Marshal(dataLabel{Format: dataFormat, Node: c.Name})
		if err != nil {
			return err
		}
		return pki.WriteSecret(path, text)
	case label.Format != dataFormat:
		return fmt.Errorf("%s is in format %d and this braid knows only %d: run the release that wrote it", c.Data, label.Format, dataFormat)
	case label.Node != c.Name:
		return fmt.Errorf("%s belongs to %s, not %s: name another folder, or empty this one", c.Data, label.Node, c.Name)
	}
	return nil
}
