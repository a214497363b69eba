package attach

// This file has what sets apart a listing that is made ahead of any job, so that slices and copies can be made of new files.
//
// Such a listing must not change what a later job waits for. A writer may add small files all day and compact them before the
// night, and a job that had seen the small ones would wait for them. So files count as seen only once a job's listing has
// shown them, and any change to those is left for the next job to find.

import (
	"errors"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
)

// errLeftToJobs is a failure, so that no job can take the ledger's older listing for a fresh one.
var errLeftToJobs = errors.New("its files will be listed when a job asks")

// isAhead reports whether no job's listing has shown a file yet.
func isAhead(at tabledb.Attachment, s tabledb.Source) bool { return s.Fingerprint.Ahead > at.Asked }

// confirmsAhead reports whether a listing must be recorded even if nothing has changed, because a job now sees such files.
func confirmsAhead(q Question, at tabledb.Attachment, records []record) bool {
	return !q.Ahead && slices.ContainsFunc(records, func(r record) bool {
		return slices.ContainsFunc(r.sources, func(s tabledb.Source) bool { return isAhead(at, s) })
	})
}

// noteAhead marks a listing's new files if it is made ahead, and otherwise all files as seen. It refuses one that adds too little.
func noteAhead(q Question, listing *tabledb.Listing, records []record, fresh []file) error {
	seen := map[string]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			seen[s.Partition] = seen[s.Partition] || !isAhead(listing.Attachment, s)
		}
	}
	listing.Unseen = slices.DeleteFunc(slices.Clone(listing.Changed), func(partition string) bool { return seen[partition] })
	if !q.Ahead {
		listing.Asked = listing.Listings + 1
		return nil
	}
	known, size := knownIDs(records), int64(0)
	for _, f := range fresh {
		size += f.Size
	}
	if size == 0 || size < q.Least {
		return errLeftToJobs
	}
	for i, s := range listing.Sources {
		if !known[s.ID] {
			listing.Sources[i].Fingerprint.Ahead = listing.Listings + 1
		}
	}
	return nil
}

// disturbs reports whether a folder's files differ in a way that could make jobs wait, or end their wait.
// The oldest dates may go, as under a store's lifecycle rule, since no job that leaves them out waits for them.
func (a *audit) disturbs(at tabledb.Attachment, records []record) bool {
	var oldest time.Time
	present := map[piece.ID]tabledb.Source{}
	for _, f := range a.listed {
		s := f.source()
		if p, dated := period.Parse(f.Partition); dated && (oldest.IsZero() || p.Start.Before(oldest)) {
			oldest = p.Start
		}
		if _, known := a.known[s.ID]; !known && a.lacks(f.Partition) {
			return true
		}
		present[s.ID] = s
	}
	return at.Vacated || slices.ContainsFunc(records, func(r record) bool {
		return r.unlisted || slices.ContainsFunc(r.sources, func(s tabledb.Source) bool {
			if now, found := present[s.ID]; isAhead(at, s) || found && now.Fingerprint.MarkedIn == s.Fingerprint.MarkedIn {
				return false
			}
			p, dated := period.Parse(s.Partition)
			return !dated || p.End.After(oldest)
		})
	})
}

func (a *audit) lacks(partition string) bool {
	return slices.Contains(a.lost.Unlisted, partition) || slices.ContainsFunc(a.lost.Gaps, func(g intact.Gap) bool { return g.Partition == partition })
}
