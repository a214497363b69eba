package node

import (
	"errors"
	"io"

	"braid/internal/ledger/voter"
)

// Restore makes a stopped node the one voter of a ledger with a backup's records,
// or, if that is nil, with those of its own copy.
func Restore(c Config, backup io.Reader) error {
	if err := errors.Join(c.Check(), checkOwner(c.Data)); err != nil {
		return err
	}
	lock, err := c.claimData()
	if err != nil {
		return err
	}
	defer lock.Close()
	return voter.Restore(c.LedgerDir(), c.Identity, c.Name, backup)
}
