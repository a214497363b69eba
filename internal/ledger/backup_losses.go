package ledger

// This file tells whether a site has lost files of the outputs that only a backup still names.

import (
	"context"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// listedOutputs gives the jobs in a backup's list whose outputs are still kept.
func listedOutputs(ctx context.Context, l *Ledger, list []uint64) ([]Job, error) {
	if len(list) == 0 {
		return nil, nil
	}
	kept, err := l.KeptJobs(ctx)
	return tabledb.Except(kept, func(j Job) bool { return j.Life(j.Attempt) != Kept || !isListed(list, j.Attempt) }), err
}

func countFiles(outputs []Job) map[piece.Site]int {
	counts := map[piece.Site]int{}
	for _, j := range outputs {
		for _, site := range j.Output.Sites {
			counts[site] += j.Output.FilesAt(site)
		}
	}
	return counts
}

// hashesOfCounts gives the entries of a backup's list that say which sites had files of an output, and how many.
func hashesOfCounts(j Job) (list []uint64) {
	for site, files := range countFiles([]Job{j}) {
		list = append(list, hashOfNames(j.Attempt, "at", string(site)), hashOfNames(j.Attempt, "at", string(site), files))
	}
	return list
}

// namedOf says how many of a site's files of an output the backup may name. Any more have come since, and make up for no loss.
func (b backup) namedOf(list []uint64, owner piece.Owner, site piece.Site, files int) int {
	if !b.BySite {
		return files
	}
	if !isListed(list, owner, "at", string(site)) {
		return 0
	}
	for named := range files {
		if isListed(list, owner, "at", string(site), named) {
			return named
		}
	}
	return files
}

// newestSaved gives the zero backup if no saved one holds its files.
func (bs Backups) newestSaved(held heldBackups) backup {
	for _, b := range slices.Backward(held.Holding) {
		if bs.isSaved(b, held.readAt) {
			return b
		}
	}
	return backup{}
}

// CountRestored gives a restored backup the counts that its own copy of the ledger cannot have.
func (bs Backups) CountRestored(ctx context.Context) error {
	held, err := view(ctx, bs.l.Local(), readHeld)
	b := bs.newestSaved(held)
	if err != nil || b.ID == "" || b.Taken || b.BySite {
		return err
	}
	kept, err := bs.l.KeptJobs(ctx)
	if err != nil {
		return err
	}
	kept = tabledb.Except(kept, func(j Job) bool { return j.Life(j.Attempt) != Kept || j.Seq/RevisionJump > b.Revision/RevisionJump })
	var list []uint64
	for _, j := range kept {
		list = append(append(list, hashOfNames(j.Attempt)), hashesOfCounts(j)...)
	}
	slices.Sort(list)
	return bs.setList(ctx, b.ID, &list, countFiles(kept))
}

// LostHere counts the files of dropped outputs that the newest saved backup names at this node's site, and that are not
// in the site's stock. An output that is still kept counts as whole, since it is repaired.
func (bs Backups) LostHere(ctx context.Context, stock map[piece.Owner]int) (int, error) {
	held, err := view(ctx, bs.l, readHeld)
	b, here := bs.newestSaved(held), bs.l.Self.Node().Site()
	if err != nil || b.Outputs[here] == 0 {
		return 0, err
	}
	list, err := readBackupList(ctx, bs.l, b)
	if err != nil {
		return 0, err
	}
	kept, err := listedOutputs(ctx, bs.l, list)
	if err != nil {
		return 0, err
	}
	has, lost := maps.Collect(maps.All(stock)), b.Outputs[here]
	for _, j := range kept {
		has[j.Attempt] = max(has[j.Attempt], j.Output.FilesAt(here))
	}
	for owner, files := range has {
		if _, isOutput := tabledb.JobOf(owner); isOutput && isListed(list, owner) {
			lost -= b.namedOf(list, owner, here, files)
		}
	}
	return max(0, lost), nil
}
