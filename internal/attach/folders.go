package attach

// A partition or a date may lie in several folders, each with its own writer and marker. When they are written again,
// the first that is back says nothing of the others, and neither does the number of its rows.

import (
	"maps"
	"slices"

	"braid/internal/ledger"
)

// A folderSet has the keys of the folders with some files' nearest markers, and unmarked for the files without one.
type folderSet map[uint64]bool

const unmarked uint64 = 0

// foldersOf gives the folders of each partition and date.
func foldersOf(sources []ledger.Source) map[string]folderSet {
	folders := map[string]folderSet{}
	for _, s := range sources {
		if folders[s.Partition][s.Fingerprint.MarkedIn] {
			continue
		}
		for _, name := range []string{s.Partition, dateOf(s.Partition)} {
			if folders[name] == nil {
				folders[name] = folderSet{}
			}
			folders[name][s.Fingerprint.MarkedIn] = true
		}
	}
	return folders
}

func sourcesOf(files []file) (sources []ledger.Source) {
	for _, f := range files {
		sources = append(sources, f.source())
	}
	return sources
}

// noteFolders sets the attachment's Folders, once Vanished and Had are set, and takes out of Had what has all its markers back.
// Finished are the listed files that noteMarkers has let pass, and marked the folders that had a marker in the same listing.
func noteFolders(at *ledger.Attachment, before ledger.Attachment, listed, finished []file, marked map[string]bool, records []record) {
	stays, isPartition := folderSet{}, map[string]bool{}
	for folder := range marked {
		stays[keyOf(folder)] = true
	}
	for _, f := range listed {
		isPartition[f.Partition] = true
	}
	var sources []ledger.Source
	for _, r := range records {
		sources = append(sources, r.sources...)
	}
	had := map[string][]uint64{}
	for name, folders := range foldersOf(sources) {
		if _, counted := before.Had[name]; len(folders) < 2 || counted { // what is partly back does not show all that it had
			continue
		}
		keys := slices.Sorted(maps.Keys(folders))
		allWent := !slices.ContainsFunc(keys, func(key uint64) bool { return key == unmarked || stays[key] })
		if isPartition[name] || allWent && slices.Contains(at.Vanished, name) {
			had[name] = keys
		}
	}
	maps.Copy(had, before.Folders)

	has, hasFinished, room := foldersOf(sourcesOf(listed)), foldersOf(sourcesOf(finished)), mostAwaited
	at.Folders = map[string][]uint64{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(had))) { // the latest dates have room first
		keys, hasFiles := had[name], has[name] != nil || name == ""
		switch {
		case !slices.ContainsFunc(keys, func(key uint64) bool { return key != unmarked && !stays[key] }):
			if hasFiles && !slices.Contains(keys, unmarked) {
				delete(at.Had, name)
			}
		case hasFinished[name].hasOtherThan(keys): // its files have moved, so the old folders will not be back
		case hasFiles:
			at.Folders[name] = keys
		case len(keys) <= room && (slices.Contains(at.Vanished, name) || slices.Contains(at.Vanished, dateOf(name))):
			at.Folders[name], room = keys, room-len(keys) // without room, its rows are counted
		}
	}
	if len(at.Folders) > mostVanished+len(at.Vanished) {
		at.Folders = map[string][]uint64{"": stillGone(at.Folders, has, stays)}
	}
}

func (s folderSet) hasOtherThan(keys []uint64) bool {
	for key := range s {
		if key != unmarked && !slices.Contains(keys, key) {
			return true
		}
	}
	return false
}

// stillGone gives the folders without a marker of all that has files, for a record that cannot name so many partitions.
func stillGone(folders map[string][]uint64, has map[string]folderSet, stays folderSet) []uint64 {
	gone := folderSet{}
	for name, keys := range folders {
		for _, key := range keys {
			if !stays[key] && (has[name] != nil || name == "") {
				gone[key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(gone))
}
