package node

import (
	"fmt"
	"io"
	"os"
	"os/user"

	"golang.org/x/sys/unix"

	"braid/internal/base/durable"
)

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
		err = c.upgradeData()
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
