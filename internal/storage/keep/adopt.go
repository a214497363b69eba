package keep

// This file finds copies of outputs at this site that no manifest names. A job may sync a part at a third site
// just as it finishes, and a keeper may die between sending a file and naming it. Such a copy cannot simply be
// deleted, as it may be about to be named. So it is named, and then goes as any surplus copy does.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// An adopter is the state of the one duty that names copies.
type adopter struct {
	stocked uint64 // the version of the stock as last taken
	// due has the attempts of which the site has more files than their records say, and seen those that have been looked into, with that number.
	due, seen map[piece.Owner]int
}

func (t *leadership) adopt(ctx context.Context, _ Policy) (failure error) {
	a := &t.adopter
	if stock, version := t.Stock(); version != a.stocked && t.outputs.all() != nil {
		a.stocked, a.due = version, map[piece.Owner]int{}
		maps.DeleteFunc(a.seen, func(owner piece.Owner, files int) bool { return stock[owner] != files })
		for owner, files := range stock {
			if id, isAttempt := tabledb.JobOf(owner); isAttempt && !id.IsSlice() && a.seen[owner] == 0 {
				if j, _ := t.outputs.get(id); files > j.Output.FilesAt(t.site) {
					a.due[owner] = files
				}
			}
		}
	}
	for attempt, files := range a.due {
		switch running, err := t.adoptCopies(ctx, attempt, files); {
		case err != nil && !errors.Is(err, core.ErrNotFound): // which means dropped meanwhile
			failure = err
		case !running:
			a.seen[attempt] = files
			delete(a.due, attempt)
		}
	}
	return failure
}

// adoptCopies names this site for each file of an output that it can read from its disks.
func (t *leadership) adoptCopies(ctx context.Context, attempt piece.Owner, stock int) (running bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	id, _ := tabledb.JobOf(attempt)
	j, err := t.Ledger.Local().Job(ctx, id)
	if life := j.Life(attempt); err != nil || life != ledger.Kept || stock <= j.Output.FilesAt(t.site) {
		return err == nil && life <= ledger.Alive, err
	}
	all, err := t.Ledger.Local().Copies().Contents(ctx, j)
	if err != nil {
		return false, err
	}
	unnamed := func(file int) bool {
		return !slices.Contains(all.Holders[file].Sites, t.site) && !slices.Contains(all.Holders[file].Unwanted, t.site)
	}
	var copies []ledger.Copy
	for _, batch := range batches(all.Files, unnamed) {
		asked := confirmation{Owner: attempt}
		for _, file := range batch {
			asked.Files = append(asked.Files, all.Files[file])
		}
		sound, err := t.confirm(ctx, &asked)
		if err != nil {
			return false, err
		}
		for _, file := range batch {
			if slices.Contains(*sound, all.Files[file].Hash) {
				copies = append(copies, ledger.Copy{File: file, Site: t.site})
			}
		}
	}
	if len(copies) == 0 {
		return false, nil
	}
	slog.Info("found copies of an output that its manifest does not name", "job", id, "files", len(copies))
	return false, t.Ledger.Copies().Add(ctx, id, copies)
}
