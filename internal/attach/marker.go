package attach

// A writer that fills a folder in place says that it is done with a _SUCCESS file, and takes that away before it writes
// the folder again. Many folders never have one, so only a marker that has gone says anything.

import (
	"maps"
	"slices"

	"braid/internal/ledger"
	"braid/internal/piece"
)

const marker = "_SUCCESS"

// mostNamed bounds each list of partitions in an attachment's record, which every job reads.
const mostNamed = 64

// markersAbove counts the folders above a file that have a marker. Spark puts one at the top of what it writes.
func markersAbove(name string, marked map[string]bool) (count uint8) {
	for i := range name {
		if name[i] == '/' && marked[name[:i+1]] {
			count++
		}
	}
	return count
}

// noteMarkers sets the attachment's Unfinished and Emptied. It gives the files without the new ones
// of unfinished partitions, which may be half written.
func noteMarkers(at *ledger.Attachment, listed []file, records []record) []file {
	had, has, known := map[string]uint8{}, map[string]uint8{}, map[piece.ID]bool{}
	for _, partition := range slices.Concat(at.Unfinished, at.Emptied) { // they may have no old file left to show it
		had[partition] = 1
	}
	for _, r := range records {
		for _, s := range r.sources {
			had[s.Partition], known[s.ID] = max(had[s.Partition], s.Fingerprint.Markers), true
		}
	}
	for _, f := range listed {
		has[f.Partition] = max(has[f.Partition], f.markers)
	}
	all := slices.Contains(at.Unfinished, "")
	lacks := func(partition string) bool { return has[partition] < had[partition] || all && has[partition] == 0 }
	at.Unfinished = slices.DeleteFunc(slices.Sorted(maps.Keys(has)), func(partition string) bool { return !lacks(partition) })
	if len(at.Unfinished) > mostNamed {
		at.Unfinished = []string{""}
	}
	at.Emptied = slices.DeleteFunc(slices.Sorted(maps.Keys(had)), func(partition string) bool {
		_, hasFiles := has[partition]
		return hasFiles || had[partition] == 0 || partition == ""
	})
	at.Emptied = at.Emptied[max(0, len(at.Emptied)-mostNamed):]
	return slices.DeleteFunc(slices.Clone(listed), func(f file) bool { return lacks(f.Partition) && !known[f.source().ID] })
}
