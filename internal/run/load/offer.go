package load

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"braid/api"
)

// offer asks to load some of the spec's files.
func (spec Spec) offer(sources []*source) *api.BeginLoadRequest {
	req := &api.BeginLoadRequest{Table: spec.Table, Options: spec.options(), Append: spec.Append, SkipLoaded: spec.SkipLoaded, DropUnmatched: spec.DropUnmatched}
	req.SkipDuplicates = spec.Text.SkipDuplicates
	for _, s := range sources {
		req.Sources = append(req.Sources, &api.Source{Id: s.id[:], Partition: s.partition, Fingerprint: s.fingerprint, Path: strings.ToValidUTF8(s.path, "?")})
	}
	if spec.Replace {
		req.Replace = namedPartitions(spec.Paths, sources)
	}
	return req
}

// options spells the flags that decide which rows a file gives. Loads are recognised by it.
func (spec Spec) options() string {
	flags := []string{spec.Text.OfEachFile().String()}
	for column, spelled := range maps.All(spec.Types) {
		flags = append(flags, fmt.Sprintf("--type %q", strings.ToLower(column)+"="+strings.ToUpper(strings.Join(strings.Fields(spelled), " "))))
	}
	slices.Sort(flags)
	return strings.TrimSpace(strings.Join(flags, " "))
}

// namedPartitions lists what a replacement names. A path that is a partition's folder names
// all of that partition, with any below it that the folder no longer has. Otherwise each file names its own.
func namedPartitions(paths []string, sources []*source) []string {
	named := map[string]bool{}
	for _, path := range paths {
		if path, err := filepath.Abs(path); err == nil && IsPartition(filepath.Base(path)) && !slices.ContainsFunc(sources, func(s *source) bool { return s.path == path }) {
			named[PartitionName(append(partitionsAbove(path), filepath.Base(path)))] = true
		}
	}
	folders := slices.Collect(maps.Keys(named))
	for _, s := range sources {
		if !named[s.partition] && !slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(s.partition, folder+"/") }) {
			named[s.partition] = true
		}
	}
	return slices.Sorted(maps.Keys(named))
}

// refuseHalfReplacement stops a replacement that names only some files of a partition's
// folder, or only one of the plain folders in it, as if it replaced files. The others' rows would go too.
func (spec Spec) refuseHalfReplacement(sources []*source) error {
	named, folders, partitions := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, s := range sources {
		named[s.real], partitions[s.partition] = true, true
		if folder, found := partitionFolder(s); found {
			folders[folder] = true
		}
	}
	isLeftOut := func(s *source) bool {
		for name := s.partition; !named[s.real] && name != "."; name = filepath.Dir(name) {
			if partitions[name] {
				return true
			}
		}
		return false
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		all, err := (&finder{text: spec.Text}).find([]string{folder})
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(all, isLeftOut); i >= 0 {
			return misfit("--replace swaps whole partitions, and %s is not among these files; name its folder, %s, or, if its rows are to go, move it away and add --drop-unmatched", all[i].path, folder)
		}
	}
	return nil
}

// refuseExcludedRows stops a replacement that would remove loaded files which no new file stands for, if it passes over some names.
// Such files look like those that a rerun has deleted, but may only be excluded.
func (spec Spec) refuseExcludedRows(unmatched int64) error {
	if unmatched == 0 || len(spec.Text.Exclude) == 0 || spec.DropUnmatched {
		return nil
	}
	return misfit("--replace swaps whole partitions, even the rows of files that --exclude passes over, and nothing here stands for %d of the loaded files; "+
		"to keep their rows, give those files too, or name only the partitions to replace; if their rows are to go, add --drop-unmatched", unmatched)
}

// refuseSecondReplacement stops a command's second run from taking out any rows. The site dates that run by its own announcement, so
// it would not spare a load that was confirmed between the two.
func (n *notice) refuseSecondReplacement(rows int64) error {
	if !n.again || rows == 0 {
		return nil
	}
	return misfit("the replacement was made, but its files or its partitions changed before this command ended; if the files should replace what the table has now, run it again")
}

// partitionFolder finds the folder that holds all the files of a file's partition. That is the innermost of those that give
// it the partition or, if there are plain folders on the way, as in day=1/north/hour=5, the one around those.
func partitionFolder(s *source) (folder string, found bool) {
	if s.partition == "" {
		return "", false
	}
	left, wanted := strings.Count(s.partition, "/")+1, true
	for dir := filepath.Dir(s.path); left > 0 && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if !IsPartition(filepath.Base(dir)) {
			wanted = true
		} else if left--; wanted {
			folder, wanted = dir, false
		}
	}
	return folder, folder != ""
}
