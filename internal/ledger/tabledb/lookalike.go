package tabledb

// This file finds a file that was changed and put in another partition. Its rows alone prove nothing, since a daily
// snapshot has nearly yesterday's rows every night. So a refusal takes a second sign; see stray.go.

import (
	"fmt"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// rowMarksOfFile is how many of a file's sampled rows lead to it. A correction seldom changes both.
const rowMarksOfFile = 2

// rowMarks are the hashes by which a file with nearly the same rows finds this one.
func (f Fingerprint) rowMarks() (marks []uint32) {
	for _, row := range f.Sample[:min(len(f.Sample), rowMarksOfFile)] {
		marks = append(marks, uint32(row))
	}
	return marks
}

// rowMarksOf gives the value of Load.RowMarks. Those of larger loads are found in their lists (see loadsWithRows).
func rowMarksOf(sources []Source) (rows []uint32) {
	for i := 0; i < len(sources) && len(sources) <= mostContents; i++ {
		rows = append(rows, sources[i].Fingerprint.rowMarks()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(rows)))
}

// sharingRows has the loads whose RowMarks show a row of one of the sources.
func sharingRows(loads []Load, sources []Source) map[piece.Owner]bool {
	byRow, found := map[uint32][]piece.Owner{}, map[piece.Owner]bool{}
	for _, load := range loads {
		for _, row := range load.RowMarks {
			byRow[row] = append(byRow[row], load.ID)
		}
	}
	for _, s := range sources {
		for _, row := range s.Fingerprint.Sample {
			for _, id := range byRow[uint32(row)] {
				found[id] = true
			}
			delete(byRow, uint32(row))
		}
	}
	return found
}

// A rowIndex finds files by their rowMarks.
type rowIndex map[uint32][]*loadedFile

func indexRows(files []*loadedFile, site piece.Site) rowIndex {
	index := rowIndex{}
	for _, f := range files {
		for _, row := range f.Fingerprint.rowMarks() {
			if f.load.knownAt(site) && f.Partition != "" && len(index[row]) < mostCandidates {
				index[row] = append(index[row], f)
			}
		}
	}
	return index
}

// like lists the files that have most of their rows in common with a source.
func (index rowIndex) like(s Source) (files []*loadedFile) {
	for _, row := range s.Fingerprint.Sample {
		for _, f := range index[uint32(row)] {
			if s.Fingerprint.SharesRows(f.Fingerprint) {
				files = append(files, f)
			}
		}
	}
	return files
}

// lookalike finds such a file in one other partition. If several have one, the table is of snapshots.
func (index rowIndex) lookalike(s Source) *loadedFile {
	files := index.like(s)
	if len(files) == 0 || s.Partition == "" || slices.ContainsFunc(files, func(f *loadedFile) bool { return f.Partition == s.Partition || f.Partition != files[0].Partition }) {
		return nil
	}
	return files[0]
}

// A Lookalike is a source that has the name and most of the rows of a file in another partition. It has been moved from there
// if that file has gone, which only the loader can see.
type Lookalike struct {
	Source piece.ID
	Of     Source
	// MayBegin says that the question is another: whether the source begins with that file's bytes.
	MayBegin bool
	// Refusal is for the user, if so.
	Refusal string
}

// lookalikes refuses a copy, and a replacement that seems to be meant for another partition. It lists the sources that
// may have moved, and marks those that recur.
//
// The sign of such a replacement is that the file is a version of nothing which it replaces. Where it replaces nothing at
// all, that counts only if the earlier load did not have the flag too, since a script may always give it.
func (c *comparison) lookalikes(t Table, sources []Source) (found []Lookalike, err error) {
	found = c.beginnings(sources)
	staying, going, hasRows := indexRows(c.loaded, c.site), indexRows(c.replacing, c.site), map[string]bool{}
	for _, f := range c.replacing {
		hasRows[f.Partition] = hasRows[f.Partition] || !f.Fingerprint.Empty
	}
	holdsSnapshots := sync.OnceValue(func() bool {
		return slices.ContainsFunc(t.Loads, func(load Load) bool { return load.Recurs })
	})
	earlier := sync.OnceValue(func() seriesIndex { return seriesLoadedAt(c.site, t.Loads) })
	breaksHabit := func(s Source, f *loadedFile) bool {
		return len(c.Replace) == 0 && f.Fingerprint.Novel && !holdsSnapshots() && earlier().showsCopy(s, f, staying)
	}
	for i, s := range sources {
		if own := &sources[i].Fingerprint; s.Partition != "" && own.hasManyRows() {
			own.Recurs = staying.recurs(s)
			own.Novel = !own.Recurs
		}
		switch f := staying.lookalike(s); {
		case f == nil || c.Append || len(going.like(s)) > 0:
		case len(c.Replace) > 0 && (hasRows[s.Partition] || !f.load.Replacing):
			return nil, fmt.Errorf("%w: %s", core.ErrInvalid, c.misplaced(s, f, "and with nothing that it would replace"))
		case breaksHabit(s, f):
			const sign = "although the rows of earlier partitions never came again"
			return nil, fmt.Errorf("%w: %s", core.ErrInvalid, c.misplaced(s, f, sign))
		case s.isRenamedCopyOf(f.Source):
			return nil, fmt.Errorf("%w: %s", core.ErrInvalid, c.misplaced(s, f, "under another name"))
		case f.offered == nil && f.Fingerprint.Name == s.Fingerprint.Name:
			found = append(found, Lookalike{Source: s.ID, Of: f.Source, Refusal: c.misplaced(s, f, "which has gone from its folder")})
		}
	}
	return found, nil
}

// recurs reports whether another partition has most of a source's rows.
func (index rowIndex) recurs(s Source) bool {
	return slices.ContainsFunc(index.like(s), func(f *loadedFile) bool { return f.Partition != s.Partition })
}

func (c *comparison) misplaced(s Source, f *loadedFile, sign string) string {
	return fmt.Sprintf("%s has rows in common with %s, %s.\n"+
		"  If it corrects that file: put it in a folder %s with the other files of that partition, and load that with --replace.\n"+
		"  If that file was in the wrong partition: first `%s`, which drops all the files that this load put there; load those again that did belong.\n"+
		"  If its rows are new, as a daily snapshot's are: add --append.", s.Path, f.describe(), sign, f.Partition, DropCommand(c.table, f.unit()))
}
