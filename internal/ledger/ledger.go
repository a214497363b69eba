package ledger

import (
	"errors"

	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
)

// IsFinal reports whether every node would get the same error at every try, so that a job which meets it should fail at once.
func IsFinal(err error) bool {
	return errors.Is(err, core.ErrForged) || errors.Is(err, splitlist.ErrMalformed) || errors.Is(err, ErrUnits) || errors.Is(err, core.ErrTooLarge)
}

const (
	// So many submissions, pins or claims are under a second of the slowest link. The rest
	// of a burst waits here, where it delays no publishing write, and no other user.
	submitWindow = 96
)
