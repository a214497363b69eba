package ledger

import (
	"maps"
	"slices"
	"time"

	"braid/internal/piece"
)

// setbackPartitions bounds what a table's head, which every load rewrites, keeps for each site.
const setbackPartitions = 16

// A Setback is the last time that a site had rows for some partitions which the table
// lacks: its load failed, or its rows were dropped there alone. The table is valid as it
// is, so no job waits for them, but a job that reads those partitions is warned.
type Setback struct {
	At         time.Time
	Dropped    bool `cbor:",omitempty"` // or else a load failed
	Partitions []string
	// Names is the failed load's. At is when that began.
	Names []uint32 `cbor:",omitempty"`
	// Unread says that it failed before it knew which files were new. Any later load then makes it good.
	Unread bool `cbor:",omitempty"`
}

// withSetback notes a site's setback in place of its last one.
func (h head) withSetback(site piece.Site, s Setback) head {
	if len(s.Partitions) == 0 {
		return h
	}
	partitions := slices.Compact(slices.Sorted(slices.Values(s.Partitions)))
	s.Partitions = partitions[max(0, len(partitions)-setbackPartitions):]
	h.Setbacks = maps.Collect(maps.All(h.Setbacks)) // a copy, even of none
	h.Setbacks[site] = s
	return h
}

// OpenSetbacks gives each site's setback, with only the partitions that it has not made good since, and that have not expired. A failed
// load is made good by a seal, or by one that has a file of the same name: the next hour's files say nothing of those that failed.
func (t Table) OpenSetbacks() map[piece.Site]Setback {
	open := map[piece.Site]Setback{}
	for site, setback := range t.setbacks {
		setback.Partitions = slices.DeleteFunc(slices.Clone(setback.Partitions), func(partition string) bool {
			return t.Retention.HasExpired(partition) || !setback.Dropped && t.SealedAt(site)(partition) || slices.ContainsFunc(t.Loads, func(l Load) bool {
				again := len(setback.Names) == 0 || slices.ContainsFunc(l.Names, func(name uint32) bool { return slices.Contains(setback.Names, name) })
				return l.Site == site && l.Committed.After(setback.At) && (setback.Unread || l.has(partition) && again)
			})
		})
		if len(setback.Partitions) > 0 {
			open[site] = setback
		}
	}
	return open
}
