package ledger

// This file says which signs still tell an heir that an offered file is a new version of an inherited one.

import (
	"fmt"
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
			return l.first() < f.load.Since || l.Appended || l.Replacing
		})
	}
}

// leftFolder is the doubt about a file whose folder has lost a loaded one.
func (c *comparison) leftFolder(s *Source, gone *loadedFile) string {
	remedy := "load with --replace, which takes the earlier rows out"
	if gone.load.Origin() != c.site {
		remedy = c.howToReplace(gone)
	}
	return fmt.Sprintf("%s is in a folder that no longer has %s.\n"+
		"  If files leave the folder once they are loaded, and these have new rows: load with --append.\n"+
		"  If the folder was written again, and has all the rows of its partition: %s.", s.Path, gone.describe(), remedy)
}
