package attach

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
	"braid/internal/source/origin"
)

// A file is one that was listed.
type file struct {
	origin.File
	Partition string
	// Began is what a file that keeps growing began with before this listing. IsLog says that it may be read while it grows.
	Began piece.File
	IsLog bool
	// place and markedIn are as in a Fingerprint. A file of an Iceberg or Delta table has neither.
	place, markedIn uint64
}

func (f file) source() tabledb.Source {
	s := tabledb.Source{ID: sourceID(f.Name, f.Version), Partition: f.Partition}
	if f.place != 0 {
		s.Fingerprint = tabledb.Fingerprint{Place: f.place, Size: f.Size, MarkedIn: f.markedIn}
	}
	return s
}

// asListed joins what a file's bytes gave with what a listing says of it.
func asListed(content, listed tabledb.Fingerprint) tabledb.Fingerprint {
	content.Place, content.Size, content.MarkedIn, content.Markers = listed.Place, listed.Size, listed.MarkedIn, 0
	content.Ahead = max(content.Ahead, listed.Ahead)
	return content
}

func sourceID(name, version string) piece.ID { return piece.Name(name, version) }

func knownIDs(records []record) map[piece.ID]bool {
	known := map[piece.ID]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			known[s.ID] = true
		}
	}
	return known
}

// knownPlaces has the keys of the last listing's paths. An old record has none, but its audit has found them.
func knownPlaces(records []record, audited []intact.File) map[uint64]bool {
	places := map[uint64]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			places[s.Fingerprint.Place] = true
		}
	}
	for _, f := range audited {
		places[f.Place] = true
	}
	return places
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
	folders := strings.Split(strings.TrimPrefix(name, topOf(location)), "/")
	return load.PartitionName(slices.DeleteFunc(folders[:len(folders)-1], func(f string) bool { return !load.IsPartition(f) }))
}

// topOf gives a location without the column=value folders that lead straight to it.
func topOf(location string) string {
	for load.IsPartition(path.Base(location)) {
		location = location[:strings.LastIndex(location, "/")]
	}
	return location
}

// refuseDoubles is called once the unread files have been read. It leaves the ledger to compare the new ones
// with the rest of the table. A file that was only read again, for its splits were lost, is not new.
func (l *lister) refuseDoubles(listed []file, records []record, before []intact.File) error {
	sources := l.withContents(listed, records)
	if err := refuseTwins(sources); err != nil || l.Append {
		return err
	}
	known, places := knownIDs(records), knownPlaces(records, before)
	lastAt := map[uint64]tabledb.Fingerprint{}
	for _, r := range records {
		for _, s := range r.sources {
			lastAt[s.Fingerprint.Place] = s.Fingerprint
		}
	}
	l.Overwritten = map[piece.ID]bool{}
	for _, s := range sources {
		if known[s.ID] {
			l.Old = append(l.Old, s)
		} else if l.New = append(l.New, s); places[intact.Key(s.Path)] {
			l.Rewritten, l.Overwritten[s.ID] = append(l.Rewritten, s), s.Fingerprint.Overwrites(lastAt[intact.Key(s.Path)])
		}
	}
	if one, other := tabledb.EqualFiles(l.New); other != "" {
		l.notes = append(l.notes, fmt.Sprintf("all files of a first listing count, though %s and %s seem to have the same rows", one, other))
	}
	return nil
}

// withContents gives the listing's new sources the fingerprints that were found, and returns a source for every listed file.
func (l *lister) withContents(listed []file, records []record) (all []tabledb.Source) {
	for i, s := range l.Sources {
		if found, ok := l.contents[s.ID]; ok {
			l.Sources[i].Fingerprint = asListed(found, s.Fingerprint)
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
func refuseTwins(sources []tabledb.Source) error {
	seen := map[string]string{}
	for _, s := range sources {
		content := s.Fingerprint.Content
		key := fileformat.UncompressedName(s.Path) + "\x00" + string(content[:])
		if twin := seen[key]; twin != "" && twin != s.Path && content != (piece.ID{}) && !s.Fingerprint.Empty {
			return refusal{fmt.Errorf("%s and %s are one file, and its rows would count twice; move one of them away, or rename it if both should count", twin, s.Path)}
		}
		seen[key] = s.Path
	}
	return nil
}

// A record is what the ledger has of one load of an attachment.
type record struct {
	load      tabledb.Load
	sources   []tabledb.Source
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
// A partition is also retired to note that a file has another nearest marker, or to give it its place.
func compare(listed []file, records []record, holders map[piece.Hash][]piece.Node) (change tabledb.Listing, kept map[piece.Owner]map[piece.ID]bool, unread []file) {
	present, known := map[piece.ID]bool{}, map[piece.ID]bool{}
	byID := map[piece.ID]tabledb.Fingerprint{}
	for _, f := range listed {
		s := f.source()
		present[s.ID], byID[s.ID] = true, s.Fingerprint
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
			remarked := byID[s.ID].MarkedIn != s.Fingerprint.MarkedIn || byID[s.ID].Place != s.Fingerprint.Place
			if known[s.ID] = present[s.ID] && !lost[s.ID]; (!known[s.ID] || remarked) && !retired[s.Partition] {
				retired[s.Partition], change.Retired[id] = true, append(change.Retired[id], s.Partition)
			}
		}
		kept[id] = map[piece.ID]bool{}
		for _, s := range r.sources {
			if retired[s.Partition] && known[s.ID] {
				s.Fingerprint = asListed(s.Fingerprint, byID[s.ID])
				change.Sources, kept[id][s.ID] = append(change.Sources, s), true
			}
		}
	}
	for _, f := range listed {
		if s := f.source(); !known[s.ID] {
			change.Sources, unread = append(change.Sources, s), append(unread, f)
		}
	}
	return change, kept, unread
}
