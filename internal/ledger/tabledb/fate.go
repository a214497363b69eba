package tabledb

import (
	"braid/internal/base/piece"
)

// FilesAt counts the files that a site should hold for the load. It is too
// many if some splits are equal, or are read where they lie.
func (l Load) FilesAt(site piece.Site) (files int) {
	if _, isFile := l.Sources.File(); isFile {
		files++
	}
	if l.Site == site {
		files += l.Splits.Files + l.Sum().Splits
	}
	return files
}

func (l Load) NeededBy(versions []int64) Load {
	return l.Only(func(p Partition) bool { return p.IsReplaced() || l.carriesAny(p, versions) })
}
