package attach

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"braid/internal/ledger"
	"braid/internal/load"
	"braid/internal/origin"
	"braid/internal/piece"
)

// A file is one that was listed.
type file struct {
	origin.File
	Partition string
	markers   uint8
	markedIn  uint64
}

func (f file) source() ledger.Source {
	return ledger.Source{ID: sourceID(f.Name, f.Version), Partition: f.Partition, Fingerprint: ledger.Fingerprint{Markers: f.markers, MarkedIn: f.markedIn}}
}

// remarks reports whether a file's markers are to replace those that were recorded of it.
func (f file) remarks(was ledger.Fingerprint, noteLost bool) bool {
	return (f.markers != was.Markers || f.markedIn != was.MarkedIn) && (f.markers >= was.Markers || noteLost)
}

func sourceID(name, version string) piece.ID { return piece.Name(name, version) }

// asRecorded leaves a file the version, without its inode, that an earlier release recorded. Or else an upgrade would
// have every file read again, and taken for a new one that may be a copy or may make up for a lost one.
func asRecorded(listed []file, records []record) []file {
	known := knownIDs(records)
	for i, f := range listed {
		if version := origin.WithoutInode(f.Version); known[sourceID(f.Name, version)] && !origin.InStore(f.Name) {
			listed[i].Version = version
		}
	}
	return listed
}

func knownIDs(records []record) map[piece.ID]bool {
	known := map[piece.ID]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			known[s.ID] = true
		}
	}
	return known
}

// sourceOf finds a split's source. That of an Iceberg or Delta table's file has the split's own name for its version.
func sourceOf(s piece.Split) piece.ID {
	if s.Origin.Table != nil {
		return sourceID(s.Origin.Name, s.Hash.String())
	}
	return sourceID(s.Origin.Name, s.Origin.Version)
}

// partitionOf gives a file's partition as a load of the location would: the
// column=value folders below the location, and those that lead straight to it.
func partitionOf(location, name string) string {
	for load.IsPartition(path.Base(location)) {
		location = location[:strings.LastIndex(location, "/")]
	}
	folders := strings.Split(strings.TrimPrefix(name, location), "/")
	return strings.Join(slices.DeleteFunc(folders[:len(folders)-1], func(f string) bool { return !load.IsPartition(f) }), "/")
}

// refuseDoubles is called once the unread files have been read. It leaves the ledger to compare the new ones
// with the rest of the table. A file that was only read again, for its splits were lost, is not new.
func (l *lister) refuseDoubles(listed []file, records []record) error {
	sources := l.withContents(listed, records)
	if err := refuseTwins(sources); err != nil || l.Append {
		return err
	}
	known := knownIDs(records)
	for _, s := range sources {
		if known[s.ID] {
			l.Old = append(l.Old, s)
		} else {
			l.New = append(l.New, s)
		}
	}
	if one, other := ledger.EqualFiles(l.New); other != "" {
		l.notes = append(l.notes, fmt.Sprintf("all files of a first listing count, though %s and %s seem to have the same rows", one, other))
	}
	return nil
}

// withContents gives the listing's new sources the fingerprints that were found, and returns a source for every listed file.
func (l *lister) withContents(listed []file, records []record) (all []ledger.Source) {
	for i, s := range l.Sources {
		if found, ok := l.contents[s.ID]; ok {
			found.Markers, found.MarkedIn = s.Fingerprint.Markers, s.Fingerprint.MarkedIn
			l.Sources[i].Fingerprint = found
		}
	}
	for _, r := range records {
		for _, s := range r.sources {
			if _, readAgain := l.contents[s.ID]; !readAgain {
				l.contents[s.ID] = s.Fingerprint
			}
		}
	}
	for _, f := range listed {
		s := f.source()
		s.Path, s.Fingerprint = f.Name, l.contents[s.ID]
		all = append(all, s)
	}
	return all
}

// refuseTwins finds both a file and its compressed copy, as `gzip --keep` leaves them.
func refuseTwins(sources []ledger.Source) error {
	seen := map[string]string{}
	for _, s := range sources {
		content := s.Fingerprint.Content
		key := load.UncompressedName(s.Path) + "\x00" + string(content[:])
		if twin := seen[key]; twin != "" && twin != s.Path && content != (piece.ID{}) && !s.Fingerprint.Empty {
			return refusal{fmt.Errorf("%s and %s are one file, and its rows would count twice; move one of them away, or rename it if both should count", twin, s.Path)}
		}
		seen[key] = s.Path
	}
	return nil
}

// A record is what the ledger has of one load of an attachment.
type record struct {
	load      ledger.Load
	sources   []ledger.Source
	converted []piece.Split
	lists     []piece.File
	// unlisted says that one of its lists is lost, so that the rest is incomplete.
	unlisted bool
}

func (r record) isLost(holders map[piece.Hash][]piece.Node) bool {
	return r.unlisted || slices.ContainsFunc(r.lists, func(f piece.File) bool { return len(holders[f.Hash]) == 0 })
}

// compare finds what a listing changes, and the files that must be read for it.
// The ledger drops a load's partitions only whole, so the good files of one that
// is retired pass to the new load; kept names those, by their old load. A file whose
// converted splits have no holder is read again, and so are all of a load whose lists have none.
// A partition is also retired to note that it has gained a marker or, if the user says that this is meant, lost one.
func compare(listed []file, records []record, holders map[piece.Hash][]piece.Node, noteLostMarkers bool) (change ledger.Listing, kept map[piece.Owner]map[piece.ID]bool, unread []file) {
	present, known := map[piece.ID]bool{}, map[piece.ID]bool{}
	byID := map[piece.ID]file{}
	for _, f := range listed {
		id := f.source().ID
		present[id], byID[id] = true, f
	}
	change.Retired, kept = map[piece.Owner][]string{}, map[piece.Owner]map[piece.ID]bool{}
	for _, r := range records {
		id, lost, retired := r.load.ID, map[piece.ID]bool{}, map[string]bool{}
		for _, s := range r.sources {
			if !present[s.ID] && !s.Fingerprint.Empty {
				change.Changed = append(change.Changed, s.Partition)
			}
		}
		if r.isLost(holders) {
			for _, p := range r.load.Partitions {
				change.Retired[id] = append(change.Retired[id], p.Name)
			}
			continue
		}
		for _, s := range r.converted {
			if len(holders[s.Hash]) == 0 {
				lost[sourceOf(s)] = true
			}
		}
		for _, s := range r.sources {
			remarked := byID[s.ID].remarks(s.Fingerprint, noteLostMarkers)
			if known[s.ID] = present[s.ID] && !lost[s.ID]; (!known[s.ID] || remarked) && !retired[s.Partition] {
				retired[s.Partition], change.Retired[id] = true, append(change.Retired[id], s.Partition)
			}
		}
		kept[id] = map[piece.ID]bool{}
		for _, s := range r.sources {
			if retired[s.Partition] && known[s.ID] {
				if f := byID[s.ID]; f.remarks(s.Fingerprint, noteLostMarkers) {
					s.Fingerprint.Markers, s.Fingerprint.MarkedIn = f.markers, f.markedIn
				}
				change.Sources, kept[id][s.ID] = append(change.Sources, s), true
			}
		}
	}
	for _, f := range listed {
		if s := f.source(); !known[s.ID] {
			known[s.ID] = true // should a store list a file twice
			change.Sources, unread = append(change.Sources, s), append(unread, f)
		}
	}
	return change, kept, unread
}
