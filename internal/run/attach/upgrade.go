package attach

// This file lets a listing follow one of disk format 3, which recorded neither inodes nor the folders of markers.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
)

// keepRecordedVersions leaves an unchanged file the version that it was recorded with. Or else it would be taken for a new one.
func (s survey) keepRecordedVersions(records []record) {
	known := knownIDs(records)
	for i, f := range s.files {
		if version := f.VersionWithoutInode(); version != f.Version && known[sourceID(f.Name, version)] {
			s.files[i].Version = version
		}
	}
}

// checkCountedMarkers stops a listing in which a partition has fewer markers above it than were counted. Nothing says
// which folder has lost its own, so jobs wait for the whole location.
func (s survey) checkCountedMarkers(at tabledb.Attachment, records []record) error {
	awaited := map[string]int{}
	for _, r := range records {
		for _, source := range r.sources {
			if f := source.Fingerprint; f.Markers > 0 && f.MarkedIn == 0 {
				awaited[source.Partition] = max(awaited[source.Partition], int(f.Markers))
			}
		}
	}
	for _, f := range s.files {
		if had := awaited[f.Partition]; had > 0 && s.markersAbove(f.Name, at.Location) >= had {
			delete(awaited, f.Partition)
		}
	}
	if i := slices.IndexFunc(s.files, func(f file) bool { return awaited[f.Partition] > 0 }); i >= 0 {
		return fmt.Errorf("a folder above %s has lost its %s file; let its writer finish or, if the files are as they should be, repeat `braid attach` at %s",
			s.files[i].Name, marker, at.Site)
	}
	return nil
}

// markersAbove counts only those within the location, as the old records do.
func (s survey) markersAbove(name, location string) (count int) {
	for i := len(strings.TrimSuffix(location, "/")); i < len(name); i++ {
		if name[i] == '/' && s.markers.Has(intact.Key(name[:i+1])) {
			count++
		}
	}
	return count
}
