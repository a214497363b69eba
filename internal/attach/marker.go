package attach

// A writer that fills a folder in place says that it is done with a _SUCCESS file, and takes that away before it writes
// the folder again. Many folders never have one, so only a marker that has gone says anything.
//
// What is remembered is how many markers lay in or above each folder that had one, and above each partition's files. So
// a marker may move up or down the tree, but none that stays can stand in for one that has gone.

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/ledger"
)

const marker = "_SUCCESS"

const (
	// mostNamed and mostAwaited bound the lists in an attachment's record, which every job reads.
	mostNamed, mostAwaited = 64, 2000
	// anywhere is the key in Awaited that stands for all which it could not hold. It binds every new file.
	anywhere uint64 = 0
)

// keyOf hashes the name of a partition, or that of a folder with its final slash.
func keyOf(name string) uint64 { return xxh3.HashString(name) }

// markersAbove counts the folders above a file that have a marker, and gives the key of the nearest. Spark puts one at the top of what it writes.
func markersAbove(name string, marked map[string]bool) (count uint8, nearest uint64) {
	for i := range name {
		if name[i] == '/' && marked[name[:i+1]] {
			count, nearest = count+1, keyOf(name[:i+1])
		}
	}
	return count, nearest
}

// markersHad gives the most markers that were seen, by the keys of partitions and folders.
func markersHad(at ledger.Attachment, records []record) map[uint64]uint8 {
	had := map[uint64]uint8{}
	if maps.Copy(had, at.Awaited); len(had) == 0 { // an earlier release kept only names
		for _, partition := range slices.Concat(at.Unfinished, at.Emptied) {
			if had[keyOf(partition)] = 1; partition == "" {
				had[anywhere] = 1
			}
		}
	}
	for _, r := range records {
		for _, s := range r.sources {
			for _, key := range []uint64{keyOf(s.Partition), s.Fingerprint.MarkedIn} {
				if key != 0 && s.Fingerprint.Markers > had[key] {
					had[key] = s.Fingerprint.Markers
				}
			}
		}
	}
	return had
}

// noteMarkers sets the attachment's Unfinished and Awaited. It gives the files without the new ones
// of unfinished partitions, which may be half written.
func noteMarkers(at *ledger.Attachment, listed []file, records []record) []file {
	had, known := markersHad(*at, records), knownIDs(records)
	lacks, most := map[string]bool{}, map[string]uint8{} // by partition
	whole := map[uint64]bool{}                           // by the keys in had below which there are files
	judge := func(partition string, key uint64, has uint8) {
		if count, found := had[key]; found {
			soFar, seen := whole[key]
			whole[key], lacks[partition] = has >= count && (soFar || !seen), lacks[partition] || has < count
		}
	}
	for _, f := range listed {
		most[f.Partition] = max(most[f.Partition], f.markers)
		if f.markers < had[anywhere] && !known[f.source().ID] {
			lacks[f.Partition] = true
		}
		for i := range f.Name {
			if f.Name[i] == '/' {
				judge(f.Partition, keyOf(f.Name[:i+1]), f.markers)
			}
		}
	}
	for partition, count := range most { // its files may have moved to other folders, and some of those never had a marker
		judge(partition, keyOf(partition), count)
	}
	for _, f := range listed { // the files that are left out below cannot show later what their folders have now
		if lacks[f.Partition] {
			delete(whole, keyOf(f.Partition))
			delete(whole, f.markedIn)
		}
	}
	maps.DeleteFunc(had, func(key uint64, _ uint8) bool { return whole[key] })
	if len(had) > mostAwaited {
		had = map[uint64]uint8{anywhere: slices.Max(slices.Collect(maps.Values(had)))}
	}
	at.Awaited, at.Emptied = had, nil
	at.Unfinished = slices.DeleteFunc(slices.Sorted(maps.Keys(lacks)), func(partition string) bool { return !lacks[partition] })
	if len(at.Unfinished) > mostNamed {
		at.Unfinished = []string{""}
	}
	return slices.DeleteFunc(slices.Clone(listed), func(f file) bool { return lacks[f.Partition] && !known[f.source().ID] })
}
