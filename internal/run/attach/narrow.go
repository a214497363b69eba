package attach

// This file lets a listing pass over the folders of dates that its askers cannot read, so that it costs what they do read.
//
// A narrow listing may only add files. What else it finds may bear on those folders, as a marker above them does, and the record
// of lost rows is one for the whole location. So it then records nothing and all is listed, as after any failure.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

const (
	// leastSkipped files are worth the planning that tells which they are.
	leastSkipped = 256
	// newestDates are always listed, since they show how far a site has got.
	newestDates = 2
)

var errNotNarrow = errors.New("the whole location must be listed")

// A date is a folder of one day, or of a longer period if the table has no days.
type date struct {
	folder string // the partition's terms up to that one
	start  time.Time
	files  int
}

// Dates are those of a site's attached files, the oldest first.
type Dates []date

// DatesOf gives none unless a listing could pass over enough of them.
func DatesOf(table tabledb.Table, at tabledb.Attachment) Dates {
	if at.Format != "" {
		return nil
	}
	byFolder, files := map[string]date{}, 0
	for _, load := range table.Loads {
		for i := 0; load.Site == at.Site && load.Attached != 0 && i < len(load.Partitions); i++ {
			if d, dated := dateOf(load.Partitions[i].Name); dated {
				d.files = byFolder[d.folder].files + int(load.Partitions[i].Splits)
				byFolder[d.folder], files = d, files+int(load.Partitions[i].Splits)
			}
		}
	}
	if files < leastSkipped {
		return nil
	}
	return slices.SortedFunc(maps.Values(byFolder), func(a, b date) int { return a.start.Compare(b.start) })
}

func dateOf(partition string) (d date, dated bool) {
	terms := strings.Split(partition, "/")
	for n := range terms {
		folder := strings.Join(terms[:n+1], "/")
		if p, found := period.Parse(folder); found && (!dated || p.End.Sub(p.Start) >= 24*time.Hour) {
			if d, dated = (date{folder: folder, start: p.Start}), true; p.End.Sub(p.Start) <= 24*time.Hour {
				break
			}
		}
	}
	return d, dated
}

// Folders names them as partitions.
func (all Dates) Folders() (folders []string) {
	for _, d := range all {
		folders = append(folders, d.folder)
	}
	return folders
}

// Unread gives a Question's Skip, for an asker that may read some of the folders.
// The date after one that is read is listed too, since its files show which of the other's came late.
func (all Dates) Unread(read []string) (skip []string) {
	starts, listed := []time.Time(nil), map[time.Time]bool{}
	for _, d := range all {
		starts, listed[d.start] = append(starts, d.start), listed[d.start] || slices.Contains(read, d.folder)
	}
	starts = slices.CompactFunc(starts, time.Time.Equal)
	for i := len(starts) - 1; i >= 0; i-- {
		listed[starts[i]] = listed[starts[i]] || i >= len(starts)-newestDates || i > 0 && listed[starts[i-1]]
	}
	files := 0
	for _, d := range all {
		if !listed[d.start] {
			skip, files = append(skip, d.folder), files+d.files
		}
	}
	if files < leastSkipped {
		return nil
	}
	return skip
}

// A narrowing is what a listing passes over. It is nil for a whole listing.
type narrowing struct {
	folders map[string]bool
	// loads have the partitions in those folders. Their sources are read only if there is something to record.
	loads   []tabledb.Load
	sources []tabledb.Source
}

// narrow returns the table without the site's attached partitions in some folders. It gives nil if anything is amiss with the attachment.
func narrow(table tabledb.Table, at tabledb.Attachment, site piece.Site, q Question) (*narrowing, tabledb.Table) {
	if len(q.Skip) == 0 || q.New != nil || at.Vacated || at.Lost != (tabledb.LostFiles{}) || len(at.Lacks()) > 0 {
		return nil, table
	}
	n, all := &narrowing{folders: map[string]bool{}}, table.Loads
	for _, folder := range q.Skip {
		n.folders[folder] = true
	}
	table.Loads = nil
	for _, load := range all {
		if load.Site == site && load.Attached != 0 {
			if skipped := load.Only(func(p tabledb.Partition) bool { return n.skips(p.Name) }); len(skipped.Partitions) > 0 {
				n.loads, load = append(n.loads, skipped), load.Only(func(p tabledb.Partition) bool { return !n.skips(p.Name) })
			}
		}
		if len(load.Partitions) > 0 {
			table.Loads = append(table.Loads, load)
		}
	}
	return n, table
}

func (n *narrowing) skips(partition string) bool {
	for end, r := range partition + "/" {
		if r == '/' && n.folders[partition[:end]] {
			return true
		}
	}
	return false
}

// paths gives the folders' full names.
func (n *narrowing) paths(location string) (paths []string) {
	if n != nil {
		for folder := range n.folders {
			paths = append(paths, topOf(location)+"/"+folder)
		}
	}
	return paths
}

// checkFound refuses a survey that is empty, or has found those partitions below other folders, as in raw/day=1.
func (n *narrowing) checkFound(files []file) error {
	if n != nil && (len(files) == 0 || slices.ContainsFunc(files, func(f file) bool { return n.skips(f.Partition) })) {
		return errNotNarrow
	}
	return nil
}

// prepareNarrow is for a listing that is to be recorded, before its new files are read. A job's listing makes all files count as
// seen (ahead.go), and so may not pass over any that came after the listing numbered asked.
func (l *lister) prepareNarrow(ctx context.Context, q Question, asked int64) error {
	if l.Narrowed++; l.skipped == nil {
		l.Narrowed = 0
		return nil
	} else if len(l.Retired) > 0 {
		return errNotNarrow
	}
	for _, load := range l.skipped.loads {
		sources, err := l.Ledger.Sources(ctx, load)
		if err != nil {
			return err
		} else if !q.Ahead && slices.ContainsFunc(sources, func(s tabledb.Source) bool { return s.Fingerprint.Ahead > asked }) {
			return errNotNarrow
		}
		l.skipped.sources = append(l.skipped.sources, sources...)
	}
	return nil
}

// finishNarrow has the new files compared with those that were passed over too.
func (l *lister) finishNarrow(a *audit) error {
	if l.skipped == nil {
		return nil
	} else if lost, incomplete := a.lost.Judge(a.Listing); !lost.IsZero() || len(incomplete)+len(l.archived)+len(l.refused) > 0 {
		return errNotNarrow
	}
	l.Old = append(l.Old, l.skipped.sources...)
	return nil
}
