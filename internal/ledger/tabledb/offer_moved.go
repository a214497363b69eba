package tabledb

// This file recognises a partition that was written again after its folder had moved. The ledger knows only where each
// file was first loaded from, so it goes by the other files that have moved with it or, failing those, by the rows.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
)

// foldersNow gives a function that lists the Folders in which a loaded file would be: its own, and the offered ones of its
// partition in any branch to which files of its branch have moved. A partition's other branches say nothing of it.
func (c *comparison) foldersNow() func(*loadedFile) []uint64 {
	movedTo, offered := map[uint32][]uint32{}, map[clue][]uint64{}
	for i := range c.Sources {
		s := &c.Sources[i]
		is := s.Fingerprint
		if key := (clue{s.Partition, uint64(is.Branch)}); is.Folder != 0 && !slices.Contains(offered[key], is.Folder) {
			offered[key] = append(offered[key], is.Folder)
		}
		if c.moved[s] && !is.Empty {
			if was := c.same[s].Fingerprint.Branch; was != 0 && !slices.Contains(movedTo[was], is.Branch) {
				movedTo[was] = append(movedTo[was], is.Branch)
			}
		}
	}
	return func(f *loadedFile) []uint64 {
		folders := []uint64{f.Fingerprint.Folder}
		for _, branch := range movedTo[f.Fingerprint.Branch] {
			folders = append(folders, offered[clue{f.Partition, uint64(branch)}]...)
		}
		return folders
	}
}

// withoutSkipping completes the advice to replace, for a command that has a flag which a replacement does not take.
func (c *comparison) withoutSkipping() string {
	if !c.SkipLoaded {
		return ""
	}
	return " Leave out --skip-loaded when you give --replace."
}

// refuseCompacted refuses a load from a moved folder if its Parquet files give a partition as many rows as the site has there
// already, with the same bounds. Files are compared in that way one by one when a load begins, but a compaction changes
// their number, and only conversion shows their sum.
func refuseCompacted(ctx context.Context, l *Ledger, t Table, intent Intent, staged Load, sources []Source, columns []piece.Column) error {
	if !intent.SkipLoaded || intent.Append || len(intent.Replace) > 0 {
		return nil
	}
	large := map[string]bool{} // a few rows may have the same bounds by chance
	for _, s := range sources {
		if s.Fingerprint.Folder != 0 && s.Fingerprint.Outline != 0 {
			large[s.Partition] = true
		}
	}
	earlier := map[string][]Load{}
	for _, load := range LoadsIn(t, large) {
		for _, p := range load.Partitions {
			if large[p.Name] && p.Rows > 0 && load.knownAt(staged.Site) && !load.IsAttached() {
				load.Partitions = []Partition{p}
				earlier[p.Name] = append(earlier[p.Name], load)
			}
		}
	}
	for _, p := range staged.Partitions {
		staged.Partitions = []Partition{p}
		switch old, err := withOutlineOf(ctx, l, staged, earlier[p.Name], columns); {
		case err != nil:
			return fmt.Errorf("compare the new rows of %s with the loaded ones: %w. If you know that they are new, give --append", partitionWords(p.Name), err)
		case old != nil:
			f, c := &loadedFile{Source: Source{Partition: p.Name}, load: old}, comparison{Offer: Offer{Intent: intent, table: t.Name}, site: staged.Site}
			return fmt.Errorf("%w: the new files of %s have as many rows as, and the same least and greatest values as, those that site %s has loaded there (%s).\n"+
				"  If the folder was compacted or written again: %s.%s\n"+
				"  If all their rows are new: load with --append", core.ErrInvalid, partitionWords(p.Name), old.Origin(), old.ID, c.howToReplace(f), c.withoutSkipping())
		}
	}
	return nil
}

// withOutlineOf finds an earlier load that has the count and the bounds of a new one's rows, by itself or with all the others of
// its origin. Each load has just one partition. No list is read unless the counts agree.
func withOutlineOf(ctx context.Context, l *Ledger, load Load, earlier []Load, columns []piece.Column) (*Load, error) {
	var alone [][]Load
	byOrigin := map[piece.Site][]Load{}
	for _, old := range slices.Backward(earlier) {
		alone, byOrigin[old.Origin()] = append(alone, []Load{old}), append(byOrigin[old.Origin()], old)
	}
	var together [][]Load
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		if len(byOrigin[origin]) > 1 {
			together = append(together, byOrigin[origin])
		}
	}
	candidates := Except(slices.Concat(together, alone), func(loads []Load) bool { return sumOf(loads).Rows != load.Sum().Rows })
	if len(candidates) == 0 {
		return nil, nil
	}
	is, err := stagedBounds(ctx, l, load, columns)
	if err != nil || len(is) == 0 {
		return nil, err
	}
	for _, loads := range candidates[:min(len(candidates), mostCandidates)] {
		was, err := boundsOf(ctx, l, loads, columns)
		if err != nil {
			return nil, err
		}
		if slices.EqualFunc(is, was, func(a, b piece.Stats) bool {
			return a.Column == b.Column && a.Min == b.Min && a.Max == b.Max && a.Nulls == b.Nulls
		}) {
			return &loads[0], nil
		}
	}
	return nil, nil
}

// boundsOf reads the loads' lists, since their own Stats are of all the partitions that they came with.
func boundsOf(ctx context.Context, l *Ledger, loads []Load, columns []piece.Column) ([]piece.Stats, error) {
	splits, err := InParallel(ctx, loads, l.Lists().WithStats)
	return splitlist.Merge(columns, slices.Concat(splits...)), err
}

// stagedBounds is boundsOf for a load that is not signed yet. This node has just written its index.
func stagedBounds(ctx context.Context, l *Ledger, load Load, columns []piece.Column) ([]piece.Stats, error) {
	index, err := readList(ctx, l, load, load.Splits.Index, splitlist.DecodeIndex)
	if err != nil {
		return nil, err
	}
	splits, err := l.Lists().allWithStats(ctx, load, index)
	return splitlist.Merge(columns, splits), err
}
