package lead

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// This file is the end of an owner's files at the site (rule 6). Only the ledger ends an owner. The
// caller passes on what it says of all Owners, of those that Decide finds unjudged, and of any that changes.
//
// The ledger's word is final: an owner that has ended never lives again, and a file that it has stopped
// keeping here may be deleted at any later time (ledger.Fate.Keeps). So it does not matter how late a release is
// made, or obeyed, or by which of two leads. Nothing that this lead sees for itself is a reason to
// delete a synced file: not a silent driver, a failed task or a full disk. A hold is one owner's, so
// releasing it leaves the file to any other owner. The shelf only delays a release. Surplus copies
// of a file that is kept are a different matter, and package replica has their argument.

// Owners lists those for whom the site runs anything, or holds labels or scratch. It leaves out the finished
// jobs whose scratch is all on the shelf, so at a site with nothing to do it is empty.
func (l *Lead) Owners() []piece.Owner {
	unshelved := maps.Clone(l.catalog.unsynced)
	for _, shelved := range l.shelf {
		for _, h := range l.catalog.files[shelved.hash] {
			if h.owner == shelved.owner && !h.durable {
				tally(unshelved, h.owner, -1)
			}
		}
	}
	owners := slices.Collect(maps.Keys(unshelved))
	owners = slices.AppendSeq(owners, maps.Keys(l.catalog.labels))
	owners = slices.AppendSeq(owners, maps.Keys(l.byOwner))
	for _, n := range l.nodes {
		owners = slices.AppendSeq(owners, maps.Keys(n.labelled))
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// Ended stops the tasks of an owner that the ledger says will make nothing more,
// and forgets what its files contain.
func (l *Lead) Ended(owner piece.Owner) {
	if a := l.byOwner[owner]; a != nil {
		l.shelve(a)
		delete(l.byOwner, owner)
		l.lookups.unpin(owner)
		l.Replicas.Finished(owner)
		l.attempts = slices.DeleteFunc(l.attempts, func(b *Job) bool { return b == a })
		for _, r := range l.sortedRuns(func(r *TaskRun) bool { return r.attempt == a }) {
			r.cancel()
		}
	}
	delete(l.catalog.labels, owner)
	delete(l.recovery.memos, owner)
	delete(l.recovery.found, owner)
}

// Release ends an owner that the ledger says will make nothing more, and has
// nodes delete its files (rule 6), but for the synced ones that it keeps and
// those on the shelf.
func (l *Lead) Release(owner piece.Owner, keeps func(piece.Hash) bool) {
	l.Ended(owner)
	l.Replicas.Judged(owner, keeps) // for the synced files that are not in the catalog
	releases := map[*Node][]Hold{}
	for _, n := range l.nodes {
		if n.labelled[owner] {
			delete(n.labelled, owner)
			releases[n] = nil // it may have only labels to forget
		}
	}
	shelved := l.shelf.of(owner)
	for hash := range l.catalog.owners[owner] {
		for _, h := range l.catalog.files[hash] {
			if h.owner == owner && (!h.durable || !keeps(hash)) && !shelved[hash] {
				releases[h.node] = append(releases[h.node], Hold{owner, piece.File{Hash: hash, Size: h.size}, h.durable})
			}
		}
	}
	for n, holds := range releases {
		slices.SortFunc(holds, func(a, b Hold) int { return compareHashes(a.File.Hash, b.File.Hash) })
		n.directive.Release = append(n.directive.Release, Release{owner, holds})
	}
}

// Unshelve lets the next Release of an owner take all that it does not keep.
func (l *Lead) Unshelve(owner piece.Owner) {
	l.Ended(owner)
	l.shelf = slices.DeleteFunc(l.shelf, func(f shelved) bool { return f.owner == owner })
}
