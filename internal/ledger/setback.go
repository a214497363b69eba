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
}

// withSetback notes a site's setback in place of its last one.
func (h head) withSetback(site piece.Site, dropped bool, partitions []string) head {
	if len(partitions) == 0 {
		return h
	}
	partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	h.Setbacks = maps.Collect(maps.All(h.Setbacks)) // a copy, even of none
	h.Setbacks[site] = Setback{time.Now().UTC(), dropped, partitions[max(0, len(partitions)-setbackPartitions):]}
	return h
}

// OpenSetbacks gives each site's setback, with only the partitions that it has not loaded into since.
func (t Table) OpenSetbacks() map[piece.Site]Setback {
	open := map[piece.Site]Setback{}
	for site, setback := range t.setbacks {
		setback.Partitions = slices.DeleteFunc(slices.Clone(setback.Partitions), func(partition string) bool {
			return slices.ContainsFunc(t.Loads, func(l Load) bool { return l.Site == site && l.Committed.After(setback.At) && l.has(partition) })
		})
		if len(setback.Partitions) > 0 {
			open[site] = setback
		}
	}
	return open
}
