package ledger

// This file tells the correction of a file that failed to load from another file of its name. Depots and machines
// often call their files the same, as in north/day=1/scans.csv and south/day=1/scans.csv, so a name counts only with a second sign:
// the same path on the same disk, the same bytes, a sampled row, or that both commands replace the partition, of which only one could stay.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

func (s Source) pathMark() uint32 {
	if len(s.Fingerprint.Paths) == 0 {
		return s.contentMark()
	}
	return uint32(s.Fingerprint.Paths[0])
}

// signs has a hash of the file's name together with its bytes, and with each of the first so many of its sampled rows.
// Rows that recur within a file recur in other files too, and the lowest hashes of both would be the same, so those are no sign.
func (s Source) signs(rows int) (signs []uint32) {
	if s.Fingerprint.Repeats {
		rows = 0
	}
	for _, part := range append([]uint64{uint64(s.contentMark())}, s.Fingerprint.Sample[:min(len(s.Fingerprint.Sample), rows)]...) {
		signs = append(signs, uint32(xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, part), uint64(s.owedName()))))
	}
	return signs
}

// hasFilesOf reports whether a later command at its site has just its files, as far as digests show. samePlace says that their paths mean the same.
func (s Setback) hasFilesOf(later Command, replaces, samePlace bool) bool {
	return s.ByName.equals(later.ByName) && (s.Replaces && replaces || samePlace && s.ByPath.equals(later.ByPath) || s.ByContent.equals(later.ByContent))
}

// hasVersionsIn reports whether each of its files has a second sign in some loads, whose files are in lists.
func (s Setback) hasVersionsIn(loads []Load, lists [][]Source) bool {
	var replacements []Source
	paths, signs := map[uint32]bool{}, map[uint32]bool{}
	for i, files := range lists {
		_, sameDisk := s.sharedDisks(loads[i].Run)
		if loads[i].Replacing {
			replacements = append(replacements, files...)
		}
		for _, file := range files {
			paths[file.pathMark()] = paths[file.pathMark()] || sameDisk
			for _, sign := range file.signs(SampleRows) {
				signs[sign] = true
			}
		}
	}
	names, _ := namesAndContents(replacements)
	isOwed := func(path uint32) bool {
		return !paths[path] && !slices.ContainsFunc(s.Signs[path], func(sign uint32) bool { return signs[sign] })
	}
	return s.Replaces && s.ByName.isAmong(names) || s.ByPath.isListed() && !slices.ContainsFunc(s.ByPath.Hashes, isOwed)
}
