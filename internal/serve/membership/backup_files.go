package membership

// This file makes sure that a node does not leave with the last sound copy of a file that only a backup names.

import (
	"context"
	"errors"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

// backupClaims has one claim for all the files that a backup holds, or none if no backup holds any. The ledger has
// forgotten which those are, so it goes by the node's own list, and a node that is down cannot be checked.
func backupClaims(ctx context.Context, d *Manager, p parting) ([]claim, error) {
	_, holding, err := ledger.BackupsOf(p.book).Newest(ctx)
	if err != nil || !holding || p.down {
		return nil, err
	}
	return []claim{{"backup", "the newest backup (a new backup releases those)", func(ctx context.Context) (readers []string, holds bool) {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		owners, err := store.Owners(asking, d.Mesh, p.node)
		holds = err == nil
		for _, owner := range owners {
			read, sound := checkHeld(ctx, d, p, owner)
			readers, holds = append(readers, read...), holds && sound
		}
		return readers, holds
	}}}, nil
}

func checkHeld(ctx context.Context, d *Manager, p parting, owner piece.Owner) (readers []string, holds bool) {
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	fate, err := p.book.Fate(asking, owner)
	if errors.Is(err, core.ErrNotFound) { // its manifest was replaced or dropped just then
		fate, err = d.Ledger.Fate(asking, owner)
	}
	if err != nil || fate.Hold == (ledger.Hold{}) {
		return nil, err == nil || errors.Is(err, tabledb.ErrListLost) // checkLoad reads all files of such a load
	}
	files, err := store.Kept(asking, d.Mesh, p.node, owner)
	if err != nil {
		return nil, false
	}
	return d.readBack(ctx, p, owner, files, p.copies(owner))
}
