package fold

import (
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

const (
	// settled is how old a load must be. By then it has left its site's log, and no drop that was sent before it can still arrive.
	settled = 3 * time.Minute
	// Fewer than leastLoads in an hour are not worth writing again. mostLoads keeps the write that ends them under a megabyte.
	leastLoads, mostLoads = 8, 128
	// mostFiles keeps a fold's list of files to some 4 MB.
	mostFiles = 16384
)

// Due gives the groups of a site's loads to fold now: those of each closed hour, and of the open hour as many as fill a fold.
func Due(h tabledb.History, site piece.Site, now time.Time) (due [][]tabledb.Load) {
	table := h.Latest()
	if slices.ContainsFunc(table.Columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, piece.RowNumberColumn) }) {
		return nil
	}
	var own []tabledb.Load
	for i := range table.Loads {
		if load := &table.Loads[i]; load.Site == site && load.MayMerge() && now.Sub(load.Committed) >= settled {
			own = append(own, *load)
		}
	}
	for _, alike := range tabledb.Alike(h, own) {
		slices.SortStableFunc(alike, func(a, b tabledb.Load) int { return hourOf(a).Compare(hourOf(b)) })
		for len(alike) > 0 {
			n, isFull := nextFold(alike)
			if isFull && n > 1 || n >= leastLoads && now.Sub(hourOf(alike[0])) >= time.Hour+settled {
				due = append(due, alike[:n])
			}
			alike = alike[n:]
		}
	}
	return due
}

func hourOf(load tabledb.Load) time.Time { return load.Committed.Truncate(time.Hour) }

func nextFold(loads []tabledb.Load) (n int, isFull bool) {
	files := 0
	for i, load := range loads {
		if files += load.Sum().Files; !hourOf(load).Equal(hourOf(loads[0])) {
			return i, false
		} else if i == mostLoads || files > mostFiles {
			return max(i, 1), true
		}
	}
	return len(loads), false
}
