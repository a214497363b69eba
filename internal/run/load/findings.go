package load

// This file describes to the site what a command has found, and what it has yet to search or cannot load. The site keeps
// that as the command's debt if it fails; see ledger/debt.go.

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/period"
	"braid/internal/base/textfile"
	"braid/internal/ledger/tabledb"
	"braid/internal/source/origin"
)

// namedFiles is how many files a notice names for messages. It names the newest, which the table is the likeliest to lack.
const namedFiles = 1024

// findings are by partition.
type findings map[string]*api.FoundPartition

// in gives the finding of a partition, in which a folder holds something.
func (f findings) in(partition, folder string) *api.FoundPartition {
	if !validPartition(partition) { // the site would refuse the notice, as it will the load
		partition = ""
	}
	if f[partition] == nil {
		f[partition] = &api.FoundPartition{Name: partition}
	}
	f[partition].Folder = tabledb.CommonFolder(f[partition].Folder, printable(folder)+"/")
	return f[partition]
}

func printable(path string) string { return strings.ToValidUTF8(path, "?") }

// addFiles lists the newest first, by which the site tells those that have come since an earlier command.
func (f findings) addFiles(sources []*source) {
	for i, s := range slices.SortedStableFunc(slices.Values(sources), func(a, b *source) int { return b.changed().Compare(a.changed()) }) {
		file := &api.FoundFile{Path: PathHash(s.real), Stamp: s.metadata(), Content: s.fingerprint.GetContent()}
		if i < namedFiles {
			file.Name = printable(s.path)
		}
		p := f.in(s.partition, filepath.Dir(s.path))
		p.Files = append(p.Files, file)
	}
}

// addUnsearched stands for rows that no file accounts for, so that loading just the good files beside them makes up for nothing.
func (f findings) addUnsearched(by *finder, path string, partitions []string) {
	p := f.in(PartitionName(partitions), path)
	p.Unsearched = append(p.Unsearched, &api.UnsearchedPath{Within: by.within(path), Name: printable(path), Present: isPresent(path)})
}

// isPresent reports whether a path is a folder that may hold finished files, or is there and may not be looked at.
// Anything else that is unsearched is missing, or is debris, which the user is meant to remove.
func isPresent(path string) bool {
	info, err := os.Stat(path)
	return !isAttempt(path) && (err == nil && info.IsDir() || errors.Is(err, fs.ErrPermission))
}

// addArguments says what a command line names, without a search.
func (f findings) addArguments(by *finder, paths []string) {
	var files []*source
	for _, path := range paths {
		switch info, err := os.Stat(path); {
		case skipHiddenPath(path, len(paths) == 1) && origin.CheckFinished(path) == nil: // the search will pass over it, and so would a repeat's
		case by.text.Excludes(filepath.Base(path)):
		case err == nil && info.Mode().IsRegular() && by.knowsFormat(path):
			files = append(files, &source{path: path, real: resolved(path), partition: PartitionName(partitionsAbove(path)), info: info})
		default:
			f.addUnsearched(by, path, partitionsOf(path, partitionsAbove(path)))
		}
	}
	f.addFiles(files)
}

func (f findings) addSearch(found *finder) {
	files := slices.Clone(found.sources)
	newest := map[string][]string{} // by folder, since one may have any number of strays
	for _, t := range found.troubles {
		switch info, err := os.Stat(t.path); {
		case filepath.Base(t.path) == origin.Attempts:
			for _, below := range attemptedIn(t.path) {
				f.addUnsearched(found, t.path, slices.Concat(t.partitions, below))
			}
		case err == nil && !info.IsDir(), err != nil && hasDataName(t.path):
			folder := filepath.Dir(t.path)
			if _, known := newest[folder]; !known {
				newest[folder] = newestBelow(folder, t.partitions, found.sources)
			}
			if err == nil && found.isMisnamed(t.path, info) {
				files = append(files, &source{path: t.path, real: resolved(t.path), partition: PartitionName(newest[folder]), info: info})
			} else {
				f.addUnsearched(found, t.path, newest[folder])
			}
		default:
			f.addUnsearched(found, t.path, partitionsOf(t.path, t.partitions))
		}
	}
	f.addFiles(files)
}

// isMisnamed reports whether a file may hold rows under a name that cannot be loaded, as a.csv.zip does. Such a file is owed like
// any other, since one that has left a spool looks the same as a README that was moved away.
func (f *finder) isMisnamed(path string, info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Size() > 0 && !f.knowsFormat(path) && !IsHiddenFile(filepath.Base(path))
}

func (f *finder) knowsFormat(regularFile string) bool {
	_, err := fileformat.Of(regularFile, f.text.Format)
	return err == nil
}

// searchHash stands for a search of a path. One that passes over some names says nothing of what another would have found.
func (f *finder) searchHash(path string) uint64 {
	return xxh3.HashString(textfile.Options{Exclude: f.text.Exclude}.String() + path)
}

// resolved follows the links of a path, as far as it exists.
func resolved(path string) string {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		return real
	} else if path == filepath.Dir(path) {
		return path
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}

// within hashes a path and the folders from which a search reaches it. It goes by the real path, since a link such as "current"
// may lead to another night's files by the next command. A path that is missing leads nowhere yet, so that counts as it is written too.
func (f *finder) within(path string) (hashes []uint64) {
	starts := []string{resolved(path)}
	if _, err := os.Stat(path); err != nil && path != starts[0] {
		starts = append(starts, path)
	}
	for _, path := range starts {
		for range tabledb.MostWithin / len(starts) {
			hashes = append(hashes, f.searchHash(path))
			if path == filepath.Dir(path) || isShut(path) {
				break
			}
			path = filepath.Dir(path)
		}
	}
	return hashes
}

// isShut reports whether a path is, or may come to be, a hidden folder that a search from above does not enter.
func isShut(path string) bool {
	if !IsHidden(filepath.Base(path)) {
		return false
	}
	_, err := os.Stat(path)
	return isLeftUnsearched(path) || err != nil && filepath.Base(path) != origin.Attempts
}

// covered hashes every file and folder of which a search of some paths has found all.
func (f *finder) covered(paths []string) (hashes []uint64) {
	if len(f.without) > 0 {
		return nil
	}
	all := slices.AppendSeq(slices.Clone(f.searched), maps.Keys(f.seen))
	for _, folder := range filledBy(paths) {
		all = append(all, folder, resolved(folder))
	}
	for _, path := range all {
		hashes = append(hashes, f.searchHash(path))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// validPartition is false for a name that no request can carry.
func validPartition(name string) bool {
	return len(name) <= tabledb.LongestPartition && strings.ToValidUTF8(name, "") == name
}

// partitionsOf adds a path's own name to the partitions above it, unless it is known to be a file.
func partitionsOf(path string, above []string) []string {
	if info, err := os.Stat(path); IsPartition(filepath.Base(path)) && (err != nil || info.IsDir()) {
		return append(slices.Clip(above), filepath.Base(path))
	}
	return above
}

// attemptedIn lists the partitions, below the folder of its output, that an unfinished job was writing.
func attemptedIn(attempts string) (all [][]string) {
	_ = fs.WalkDir(os.DirFS(attempts), ".", func(below string, entry fs.DirEntry, err error) error { // it is given no error to return
		if err != nil || !entry.IsDir() && !IsHiddenFile(entry.Name()) {
			all = append(all, slices.DeleteFunc(strings.Split(filepath.Dir(below), "/"), func(name string) bool { return !IsPartition(name) }))
		}
		return nil
	})
	if len(all) == 0 {
		return [][]string{nil}
	}
	return all
}

// newestBelow gives the partitions of a stray file, such as a README, in a folder that has some partitions above it. If
// the folder has folders of dates, the file is in none of them, and is counted with the newest and not with all of history.
func newestBelow(folder string, above []string, sources []*source) []string {
	own := PartitionName(above)
	if _, dated := period.Parse(own); dated {
		return above
	}
	newest, start := above, time.Time{}
	for _, s := range sources {
		if !strings.HasPrefix(s.path, folder+"/") {
			continue
		} else if s.partition == own {
			return above
		}
		if p, dated := period.Parse(s.partition); dated && p.Start.After(start) {
			newest, start = strings.Split(s.partition, "/"), p.Start
		}
	}
	return newest
}

// filledBy lists the folders that hold nothing but the paths and other such folders. To load the paths is to load those.
func filledBy(paths []string) (folders []string) {
	filled := map[string]bool{}
	for len(paths) > 0 {
		above := map[string]bool{}
		for _, path := range paths {
			filled[path], above[filepath.Dir(path)] = true, true
		}
		paths = nil
		for folder := range above {
			leftOut := func(entry fs.DirEntry) bool {
				path := filepath.Join(folder, entry.Name())
				return !filled[path] && (!isHiddenAt(path) || origin.CheckFinished(path) != nil)
			}
			if entries, err := os.ReadDir(folder); err == nil && !filled[folder] && !slices.ContainsFunc(entries, leftOut) {
				paths = append(paths, folder)
			}
		}
		folders = append(folders, paths...)
	}
	return folders
}
