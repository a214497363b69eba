package node

import (
	"errors"
	"fmt"
	"io"

	"braid/internal/base/pki"
	"braid/internal/ledger/voter"
	"braid/internal/serve/membership"
)

// Restore makes a stopped node the one voter of a ledger with a backup's records,
// or, if that is nil, with those of its own copy.
func Restore(c Config, backup io.Reader) error {
	if err := errors.Join(c.Check(), checkOwner(c.Data)); err != nil {
		return err
	}
	identity, err := pki.LoadIdentity(c.Identity)
	if err != nil {
		return fmt.Errorf("identity: %w: restore at a node that has joined the cluster", err)
	}
	lock, err := c.claimData()
	if err != nil {
		return err
	}
	defer lock.Close()
	return voter.Restore(c.LedgerDir(), c.Identity, c.Name, backup, func(r voter.Records) error { return membership.CheckIsOurs(identity, r) })
}
