package tabledb

// This file finds loaded files again among offered ones that have other paths. A loaded file is known by its bytes and their
// length, whatever the options. It accounts for one offered file, and one that only begins with it is not loaded whole.
// See journal/knowing-files-again.md.

import (
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// whereabouts has what an offer shows of the loader's folders.
type whereabouts struct {
	offered, present map[uint64]bool
	// listed has the real folders all of whose files are in present.
	listed map[uint32]bool
}

func (o Offer) whereabouts() whereabouts {
	w := whereabouts{map[uint64]bool{}, map[uint64]bool{}, map[uint32]bool{}}
	for _, path := range o.Present {
		w.present[path] = true
	}
	for _, s := range o.Sources {
		for _, path := range s.Fingerprint.Paths {
			if w.offered[path] = true; w.present[path] && s.Fingerprint.RealFolder != 0 {
				w.listed[s.Fingerprint.RealFolder] = true
			}
		}
	}
	return w
}

// isReused reports whether a loaded file's path is offered. If that is with other bytes, the file may have been rotated.
func (w whereabouts) isReused(f *loadedFile) bool {
	return slices.ContainsFunc(f.Fingerprint.Paths, func(path uint64) bool { return w.offered[path] })
}

func (w whereabouts) isPresent(f *loadedFile) bool {
	return slices.ContainsFunc(f.Fingerprint.Paths, func(path uint64) bool { return w.present[path] })
}

// hasLeft reports whether a loaded file is known to be no longer at its path, and has not been found at another.
func (w whereabouts) hasLeft(f *loadedFile) bool {
	return f.offered == nil && !f.hasNamesake && (w.isReused(f) || w.listed[f.Fingerprint.RealFolder] && !w.isPresent(f))
}

// matchMoved pairs offered files with loaded ones that have their bytes and came from another path, one to one.
// Those that can heal lost partitions are paired first, and those that were read with other options last.
//
// Append says that equal bytes are new rows. But if the loaded file's own path is offered too, with
// other bytes, it has been rotated; and its reused name is just what the flag is given for.
func (c *comparison) matchMoved(lost map[LoadPartition]bool) {
	mayHaveMoved := func(f *loadedFile) bool {
		return f.load.knownAt(c.site) && (!c.Append || c.SkipLoaded || c.paths.isReused(f))
	}
	isLost := func(f *loadedFile) bool { return mayHaveMoved(f) && c.readAlike(f) && lost[f.held()] }
	c.pairMoved(func(f *loadedFile) bool { return isLost(f) && !c.inParts[f.asMerged()] })
	c.pairMoved(isLost)
	c.pairMoved(func(f *loadedFile) bool { return mayHaveMoved(f) && c.readAlike(f) })
	c.pairMoved(mayHaveMoved)
}

func (c *comparison) pairMoved(fits func(*loadedFile) bool) {
	unpaired := map[identity][]*loadedFile{}
	for _, f := range c.loaded {
		if key := placeOf(f.Source); f.offered == nil && fits(f) {
			unpaired[key] = append(unpaired[key], f)
		}
	}
	for i := range c.Sources {
		s := &c.Sources[i]
		if key := placeOf(*s); c.same[s] == nil && len(unpaired[key]) > 0 {
			f := unpaired[key][0]
			c.same[s], c.moved[s], f.offered, unpaired[key] = f, true, s, unpaired[key][1:]
			c.movedLoads[f.load] = c.movedLoads[f.load] || !f.Fingerprint.Empty
		}
	}
}

// loadedElsewhere has the unpaired files that SkipLoaded passes over, each for one loaded file of another partition or site.
//
// A script keeps that flag for good, and a small file may well be the same every night and at every site. So it is not passed
// over if the offer shows that its bytes recur, or if its partition has other files that the table lacks. Those do
// not matter if it has the loaded file's inode, since it is then that very file in a renamed folder.
func (c *comparison) loadedElsewhere() map[*Source]bool {
	if !c.SkipLoaded {
		return nil
	}
	spare, recurs, isNew, passed := map[piece.ID]int{}, map[piece.ID]bool{}, scope{}, map[*Source]bool{}
	inodes := map[uint32]piece.ID{}
	for _, f := range c.loaded {
		if f.offered == nil {
			if spare[f.content()]++; f.Fingerprint.Inode != 0 && !c.paths.isReused(f) {
				inodes[f.Fingerprint.Inode] = f.content()
			}
		} else {
			recurs[f.content()] = true
		}
	}
	for i, s := range c.Sources {
		if c.same[&c.Sources[i]] == nil && spare[s.content()] == 0 && !s.Fingerprint.Empty {
			isNew[s.Partition] = true
		}
	}
	for i := range c.Sources {
		s := &c.Sources[i]
		isNoChance := s.Fingerprint.isLarge() || inodes[s.Fingerprint.Inode] == s.content()
		if c.same[s] == nil && spare[s.content()] > 0 && !recurs[s.content()] && (isNoChance || !isNew[s.Partition]) {
			spare[s.content()]--
			passed[s] = true
		}
	}
	return passed
}

// isLarge also holds for a long Parquet file whose first rows, which alone are sampled, are alike.
func (f Fingerprint) isLarge() bool { return f.hasManyRows() || f.Outline != 0 }

// judgeEqual is judge for a file that has the bytes of a loaded one, and is not taken to be that one.
func (c *comparison) judgeEqual(s *Source, f *loadedFile) (isNew bool, doubt string) {
	isBeside := f.Partition == s.Partition && f.load.knownAt(c.site)
	isNoChance := isBeside && s.Fingerprint.isLarge()
	switch renamed := c.byInode[inodeOf(*s)]; {
	case c.SkipLoaded: // the two flags contradict each other for a file in the same partition
		return c.Append && !isBeside && renamed == nil, fmt.Sprintf("%s has the same bytes as %s, but does not seem to be that file, so --skip-loaded does not cover it.\n"+
			"  If it is a copy: move it away.\n"+
			"  If its rows are new, and only equal: load it by itself, with --append and without --skip-loaded.", s.Path, f.describe())
	case c.Append && (renamed != nil || isNoChance && c.paths.hasLeft(f)): // compressing it gives it another inode
		return false, fmt.Sprintf("%s has the same bytes as %s, and seems to be that file under another path.\n"+
			"  If so: add --skip-loaded.\n"+
			"  If its rows should count again: copy it to another folder, and load that with --append.", s.Path, cmp.Or(renamed, f).describe())
	}
	return c.Append, c.equalBytes(s, f)
}

// beginnings lists, for some sources, the loaded files with whose bytes they may begin. Only the loader can tell.
// A few rows may begin another file by chance, so those count only if their file may have been rotated.
func (c *comparison) beginnings(sources []Source) (found []Lookalike) {
	found = c.loadedBesideFollower(sources)
	for _, s := range sources {
		is := s.Fingerprint
		for _, f := range slices.Compact(slices.Clone(c.byClue[clue{s.Partition, is.FirstRow}])) {
			if was := f.Fingerprint; 0 < was.Size && was.Size < is.Size && was.FirstRow == is.FirstRow && (was.hasManyRows() && is.SharesRows(was) || c.mayHaveBecome(f, s)) {
				found = append(found, Lookalike{Source: s.ID, Of: f.Source, MayBegin: true, Refusal: fmt.Sprintf("%s begins with all %d bytes of %s, whose rows would count twice.\n"+
					"  To put it in that file's place: %s.\n"+
					"  To add only the later rows: load them from a file of their own, and move this one away.%s", s.Path, was.Size, f.describe(), c.howToReplace(f), ifByChance(was))})
			}
		}
	}
	return found
}

// mayHaveBecome reports whether a loaded file has left its path as a rotated log does. In a spool every old file has left,
// so it must be from its folder's last load, or another file than s must have taken its path.
func (c *comparison) mayHaveBecome(f *loadedFile, s Source) bool {
	if !c.paths.hasLeft(f) {
		return false
	}
	newest := slices.IndexFunc(c.loaded, func(other *loadedFile) bool {
		return other.Fingerprint.RealFolder == f.Fingerprint.RealFolder && other.load.knownAt(c.site)
	})
	hasItsPath := slices.ContainsFunc(s.Fingerprint.Paths, func(path uint64) bool { return slices.Contains(f.Fingerprint.Paths, path) })
	return c.loaded[newest].load == f.load || c.paths.isReused(f) && !hasItsPath
}

func ifByChance(beginning Fingerprint) string {
	if beginning.hasManyRows() {
		return ""
	}
	return "\n  If all its rows are new, and only begin alike: move it to another folder, and load that with --append."
}
