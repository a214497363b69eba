package ledger

// This file tells whether a site has lost files of the outputs that only a backup still names.

import (
	"context"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// listedOutputs gives the jobs in a backup's list whose outputs are still kept.
func listedOutputs(ctx context.Context, l *Ledger, list []uint64) ([]Job, error) {
	kept, err := l.KeptJobs(ctx)
	return except(kept, func(j Job) bool { return j.Life(j.Attempt) != Kept || !isListed(list, j.Attempt) }), err
}

func countOutputFiles(ctx context.Context, l *Ledger, list []uint64) (map[piece.Site]int, error) {
	if len(list) == 0 {
		return nil, nil
	}
	kept, err := listedOutputs(ctx, l, list)
	counts := map[piece.Site]int{}
	for _, j := range kept {
		for _, site := range j.Output.Sites {
			counts[site] += j.Output.FilesAt(site)
		}
	}
	return counts, err
}

// LostHere counts the files of dropped outputs that the newest saved backup names at this node's site, and that are not
// in the site's stock. An output that is still kept counts as whole, since it is repaired.
func (bs Backups) LostHere(ctx context.Context, stock map[piece.Owner]int) (int, error) {
	held, err := view(ctx, bs.l, readHeld)
	i, here := slices.IndexFunc(held.Holding, func(b backup) bool { return b.Saved }), bs.l.self.Node().Site()
	isRestored := slices.ContainsFunc(held.Holding, func(b backup) bool { return b.wasRestored(held.readAt) }) // and that copy has no list of itself
	if err != nil || i < 0 || isRestored || held.Holding[i].Outputs[here] == 0 {
		return 0, err
	}
	list, err := readBackupList(ctx, bs.l, held.Holding[i])
	if err != nil {
		return 0, err
	}
	kept, err := listedOutputs(ctx, bs.l, list)
	if err != nil {
		return 0, err
	}
	has, lost := maps.Collect(maps.All(stock)), held.Holding[i].Outputs[here]
	for _, j := range kept {
		has[j.Attempt] = max(has[j.Attempt], j.Output.FilesAt(here))
	}
	for owner, files := range has {
		if _, isOutput := JobOf(owner); isOutput && isListed(list, owner) {
			lost -= files
		}
	}
	return max(0, lost), nil
}
