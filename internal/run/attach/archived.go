package attach

// A store lists an archived object like any other, but gives its bytes only after a restore, which takes hours. A job's listing
// leaves out one that it needs to read, and package intact holds its partition. See journal/store-faults.md.

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
	"braid/internal/source/origin"
)

const (
	// probesAtOnce is high, since each is only a short request.
	probesAtOnce = 32
	// mostNames keeps an answer short, since it crosses a link.
	mostNames = 64
)

// findArchived asks first for the new files that are likely to be archived. So a user hears of one before the others are read,
// and a listing that finds nothing else writes nothing to the ledger. The rest are found when they are fetched.
func (l *lister) findArchived(ctx context.Context, a *audit, records []record) error {
	known, wasArchived := knownIDs(records), map[uint64]bool{}
	for _, u := range a.lost.Unread {
		wasArchived[u.Place] = true
	}
	isArchived := make([]bool, len(a.listed))
	all, probing := errgroup.WithContext(ctx)
	all.SetLimit(probesAtOnce)
	for i, f := range a.listed {
		if (f.Cold || wasArchived[f.place]) && !known[f.source().ID] && probing.Err() == nil {
			all.Go(func() error {
				if isArchived[i] = l.Places.IsArchived(probing, f.Name, f.Version); isArchived[i] {
					return l.refuseArchived(f.Name)
				}
				return nil
			})
		}
	}
	err := all.Wait()
	_, l.archived = sift(a.listed, isArchived)
	l.leaveOutArchived(a, nil)
	return err
}

// refuseArchived stops `braid attach`, whose success says that jobs can read the whole location.
func (l *lister) refuseArchived(names ...string) error {
	if !l.byUser || len(names) == 0 {
		return nil
	}
	return refusal{fmt.Errorf("%s %w; restore it in the store or, to do without its rows, move it out of the location; then repeat `braid attach`",
		names[0], origin.ErrArchived)}
}

// leaveOutArchived takes the archived files that have been found so far out of the listing, its audit and the given files.
func (l *lister) leaveOutArchived(a *audit, listed []file) []file {
	if len(l.archived) == 0 {
		return listed
	}
	out := map[piece.ID]bool{}
	a.Archived = nil
	for _, f := range l.archived {
		as := intactFile(f.source())
		out[f.source().ID], a.Archived = true, append(a.Archived, intact.Unread{Partition: as.Partition, Place: as.Place, Version: as.Version})
	}
	return l.leaveOut(a, listed, out)
}

// leaveOut takes some files, by their sources' IDs, out of the listing, its audit and the given files.
func (l *lister) leaveOut(a *audit, listed []file, out map[piece.ID]bool) []file {
	isOut := func(f file) bool { return out[f.source().ID] }
	a.listed = slices.DeleteFunc(a.listed, isOut)
	l.Sources = slices.DeleteFunc(l.Sources, func(s tabledb.Source) bool { return out[s.ID] })
	return slices.DeleteFunc(listed, isOut)
}

// namesByPartition gives one file for each partition, beginning with the last, which are usually the newest dates.
func namesByPartition(files []file) map[string]string {
	names := map[string]string{}
	for _, f := range slices.Backward(files) {
		if len(names) < mostNames {
			names[f.Partition] = f.Name
		}
	}
	return names
}
