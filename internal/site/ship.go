package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"braid/internal/lead"
	"braid/internal/piece"
)

// Ship sends a file from this site to another, and returns once it is synced
// there. Only the node that leads can.
func (h *Head) Ship(ctx context.Context, owner piece.Owner, file piece.File, to piece.Site) error {
	t := h.term.Load()
	if t == nil {
		return fmt.Errorf("%s does not lead its site now", h.mesh.Self())
	}
	ended := make(chan lead.Outcome, 1)
	t.with(func(l *lead.Lead) { l.Ship(owner, file, to, func(o lead.Outcome) { ended <- o }) })
	select {
	case o := <-ended:
		if o.Fault != lead.None {
			return errors.New(cmp.Or(o.Error, "the node that carried the link has left"))
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
