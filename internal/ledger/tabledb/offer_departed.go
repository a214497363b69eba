package tabledb

// This file finds, for each of an offer's folders, one loaded file that has gone from it. That is the sign of a folder which was written again.
//
// Every file of a shipper has its folder, and a hundred machines may have folders of one path. So the indexes do not choose
// loads by it. One such file is enough, and it is looked for from the newest load on.

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// isJudgedByFolder reports whether what becomes of a file may depend on those that have left its folder. One with loaded bytes is judged by those.
func (c *comparison) isJudgedByFolder(s *Source) bool {
	return s.Fingerprint.Folder != 0 && !s.Fingerprint.Empty && c.byContent[s.content()] == nil
}

// A departures is the search for those files.
type departures struct {
	*comparison
	// wanted has the partitions' folders of which none is known yet.
	wanted map[clue]bool
	// folders has those that were wanted at first.
	folders map[uint64]bool
	// offered has the offer's ids and contents. Files with one of those are among the loaded ones, and may only have been renamed.
	offered map[piece.ID]bool
	spell   func([]*loadedFile)
}

// findDeparted fills in departed. Read gives the sources of some loads, and may leave out those in none of the folders.
func (c *comparison) findDeparted(t Table, read func(loads []Load, folders []uint32) ([][]Source, error)) error {
	d, folders := departures{c, map[clue]bool{}, map[uint64]bool{}, map[piece.ID]bool{}, c.speller()}, []uint32(nil)
	for i := range c.Sources {
		s := &c.Sources[i]
		if d.offered[s.ID], d.offered[s.content()] = true, true; len(c.Present) > 0 && c.isJudgedByFolder(s) {
			d.wanted[clue{s.Partition, s.Fingerprint.Folder}], d.folders[s.Fingerprint.Folder] = true, true
		}
	}
	for folder := range d.folders {
		folders = append(folders, uint32(folder))
	}
	if len(d.wanted) == 0 {
		return nil
	}
	places := d.placesIn(t)
	// The newest load usually has one. If files stay in their folder none has, and each read then takes in twice as many.
	for n := 1; len(places) > 0 && len(d.wanted) > 0; n = min(2*n, kv.RecordsPerRead) {
		var loads []Load
		for ; len(places) > 0 && len(loads) < n; places = places[1:] {
			loads = append(loads, t.Loads[places[0]])
		}
		lists, err := read(loads, folders)
		if err != nil {
			return err
		}
		for i, sources := range lists {
			d.take(&loads[i], sources)
		}
	}
	return nil
}

// placesIn lists the site's loads that may have a file of a wanted folder, the newest first.
func (d departures) placesIn(t Table) (places []int) {
	var marks []uint32
	offered, seen, folders := d.partitions(), scope{}, map[string][]uint64{}
	for folder := range d.wanted {
		name, _ := offered.Find(folder.partition)
		folders[name] = append(folders[name], folder.hash)
	}
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			if name, found := offered.Find(p.Name); found && len(folders[name]) > 0 && !seen[p.Name] {
				seen[p.Name], marks = true, append(marks, unindexedMark(p.Name))
				for _, folder := range folders[name] {
					marks = append(marks, markIn(p.Name, folder))
				}
			}
		}
	}
	for m := range t.index.newestWith(marks) {
		if place := int(m.place); place < len(t.Loads) && t.Loads[place].knownAt(d.site) && !t.Loads[place].IsAttached() {
			places = append(places, place)
		}
	}
	return slices.Compact(places)
}

func (d departures) take(load *Load, sources []Source) {
	for i := 0; i < len(sources) && len(d.wanted) > 0; i++ {
		s := &sources[i]
		if f := &s.Fingerprint; !d.folders[f.Folder] || f.Empty || f.Tombstone || d.offered[s.ID] || d.offered[s.content()] || d.paths.isPresent(&loadedFile{Source: *s}) || !load.Has(s.Partition) {
			continue
		}
		files := filesOf(load, sources[i:i+1])
		d.spell(files)
		if folder := (clue{files[0].Partition, s.Fingerprint.Folder}); d.wanted[folder] {
			delete(d.wanted, folder)
			d.departed = append(d.departed, files[0])
		}
	}
}
