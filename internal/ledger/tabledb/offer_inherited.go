package tabledb

// This file says which signs still tell an heir that an offered file is a new version of an inherited one.

import (
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// markNamesakes finds the inherited files that share a name, a path or a folder with one of the heir's own, in one partition. Sites
// usually name their files alike, so what is shared says nothing of the inherited file.
func markNamesakes(files []*loadedFile, site piece.Site) {
	isInherited := func(f *loadedFile) bool { return f.load.inheritedBy(site) }
	if !slices.ContainsFunc(files, isInherited) {
		return
	}
	own, byFolder := map[clue]bool{}, map[clue][]*Load{}
	for _, f := range files {
		if f.load.Origin() != site || f.Fingerprint.Tombstone {
			continue
		}
		for _, name := range append([]uint64{f.Fingerprint.Name}, f.Fingerprint.Paths...) {
			own[clue{f.Partition, name}] = name != 0
		}
		if folder := (clue{f.Partition, f.Fingerprint.Folder}); !slices.Contains(byFolder[folder], f.load) {
			byFolder[folder] = append(byFolder[folder], f.load)
		}
	}
	for _, f := range files {
		if !isInherited(f) {
			continue
		}
		f.hasOwnAtPath = slices.ContainsFunc(f.Fingerprint.Paths, func(path uint64) bool { return own[clue{f.Partition, path}] })
		f.hasNamesake = f.hasOwnAtPath || own[clue{f.Partition, f.Fingerprint.Name}]
		// A plain load since the move has found the inherited file in its folder, or it would have been refused. So it has only added to that folder.
		f.hasOwnInFolder = slices.ContainsFunc(byFolder[clue{f.Partition, f.Fingerprint.Folder}], func(l *Load) bool {
			return !l.SharesFolder && (l.FirstVersion() < f.load.Since || l.Appended || l.Replacing)
		})
	}
}

// pathsOfOtherSites keeps those of some paths that another site's load shows. Only for those need sharesFolder know the site's own files.
func pathsOfOtherSites(t Table, site piece.Site, paths []uint64) []uint64 {
	if len(paths) == 0 {
		return nil
	}
	marks, shown := make([]uint32, len(paths)), map[uint32]bool{}
	for i, path := range paths {
		marks[i] = uint32(path)
	}
	for _, load := range loadsMarked(t, marks...) {
		for i := 0; i < len(load.Marks) && load.Origin() != site; i++ {
			shown[load.Marks[i]] = true
		}
	}
	return Except(paths, func(path uint64) bool { return !shown[uint32(path)] })
}

// sharesFolder reports whether the folders of a load's sources hold a file that another site has loaded, and this one has not.
// Then the two sites see the same folder, and do not merely use the same path.
func sharesFolder(c *comparison, table Table, sources []Source) bool {
	others, partitions := map[uint32]bool{}, map[string]bool{}
	for _, path := range c.Present {
		others[uint32(path)] = true
	}
	isOwn := func(s Source) {
		for _, path := range s.Fingerprint.Paths {
			delete(others, uint32(path))
		}
	}
	for _, s := range sources {
		isOwn(s)
		partitions[s.Partition] = true
	}
	for _, f := range slices.Concat(c.loaded, c.replacing) {
		if f.load.Origin() == c.site {
			isOwn(f.Source)
		}
	}
	return len(others) > 0 && slices.ContainsFunc(loadsMarked(table, slices.Collect(maps.Keys(others))...), func(l Load) bool {
		return l.Origin() != c.site && slices.ContainsFunc(l.Partitions, func(p Partition) bool { return partitions[p.Name] }) &&
			slices.ContainsFunc(l.Marks, func(mark uint32) bool { return others[mark] })
	})
}

// leftFolder is the doubt about a file whose folder has lost loaded ones. Sites may have used one path for different
// folders, so only the user knows whose rows the new files stand for.
func (c *comparison) leftFolder(s *Source, gone []*loadedFile) string {
	inherited := Except(gone, func(f *loadedFile) bool { return f.load.Origin() == c.site })
	doubt := fmt.Sprintf("%s is in a folder that no longer has %s.\n"+
		"  If files leave the folder once they are loaded, and these have new rows: load with --append.", s.Path, slices.Concat(inherited, gone)[0].describe())
	if len(inherited) == 0 {
		return doubt + "\n  If the folder was written again, and has all the rows of its partition: load with --replace, which takes the earlier rows out." + c.withoutSkipping()
	}
	for _, f := range inherited {
		doubt += fmt.Sprintf("\n  If the folder was written again, with the rows of site %s: %s.", f.load.Origin(), c.howToReplace(f))
	}
	return doubt + "\n  If a site had other rows at this path, and they are to stay: do not drop those, and load with --append."
}
