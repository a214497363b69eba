package load

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

// A source is one input file.
type source struct {
	path      string
	real      string // the path without symbolic links
	partition string // such as "day=2027-01-04/region=eu", or empty
	info      fs.FileInfo
	format    fileformat.Format
	// The site knows a file by these; see identify.
	id          piece.ID
	fingerprint *api.Fingerprint
	hash        []byte // the SHA-256 of its bytes
	unreadable  error  // why it has none of those, if it was tried
	// stamp is set if the site's nodes may read it, and found once one has.
	stamp    string
	found    nodeFindings
	original Original
}

func (s *source) weight() int64 { return weight(s.path, s.format, s.info.Size()) }

// changed goes by the inode, since rsync and cp -p give a new version of a file an old modification time.
func (s *source) changed() time.Time { return time.Unix(s.info.Sys().(*syscall.Stat_t).Ctim.Unix()) }

// metadata gives the Stamp of the file's fingerprint, by which the site knows it before it is read.
func (s *source) metadata() uint64 {
	return xxh3.HashString(fmt.Sprintln(s.real, s.info.Size(), s.changed().UnixNano(), s.info.Sys().(*syscall.Stat_t).Ino))
}

// inode is the same after the file has been renamed. It has the time too, since a new file may get a deleted one's number.
func (s *source) inode() uint32 {
	return uint32(xxh3.HashString(fmt.Sprintln(s.info.Sys().(*syscall.Stat_t).Ino, s.info.ModTime().UnixNano())))
}

func forKernel(sources []*source) (list []kernel.Source) {
	for _, s := range sources {
		list = append(list, kernel.Source{
			Path: s.path, Partition: s.partition, Name: s.trueName(),
			LinesBefore: s.original.LinesBefore, RejectedBefore: s.original.RejectedBefore, DoublesQuotes: s.original.DoublesQuotes,
		})
	}
	return list
}

// A finder gathers sources, each once however many paths lead to it.
type finder struct {
	text textfile.Options
	// nameOf, if set, gives the name that says a file's format.
	nameOf   func(path string) string
	without  []string         // as in Spec
	excluded []string         // the paths that --exclude matched
	seen     map[string]route // by real path
	tables   origin.TableGuard
	commits  origin.CommitGuard
	hidden   []string // what was passed over, and may hold rows
	sources  []*source
	// searched has the paths of the files and folders that were looked at.
	searched []string
	// The search goes on after an error, to find which partitions the load would have had. Err is the first.
	err      error
	troubles []trouble
}

// A trouble is a file or folder that could not be loaded or searched, and may hold rows.
type trouble struct {
	path       string
	partitions []string
	err        error
}

// noFiles is the error of a search that met with no trouble, and found nothing.
type noFiles struct{ error }

// A route is the first path that led to a file or a folder, and the partitions on it.
type route struct {
	path       string
	partitions []string
}

// find lists the files that the paths name or hold.
func (f *finder) find(paths []string) ([]*source, error) {
	f.seen = map[string]route{}
	unfinished := map[string]error{} // by folder, since a shell may name thousands of files in one
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		if skipHiddenPath(path, len(paths) == 1) {
			f.passOver(path, partitionsAbove(path))
		} else {
			before := checkOutputOf(path, unfinished) // first, or else a job could end between the search and the check
			f.visit(path, partitionsAbove(path), cmp.Or(f.add(path, partitionsAbove(path)), before))
		}
	}
	if f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return slices.Contains(f.without, s.partition) }); f.err != nil {
		return nil, f.err
	}
	if len(f.sources) == 0 {
		return nil, noFiles{errors.New(strings.Join(append([]string{"there are no files in " + strings.Join(paths, ", ")}, f.notes()...), "; "))}
	}
	return f.sources, nil
}

// checkOutputOf fails if a path is a part of a Spark job's unfinished output, whose attempts lie beside or above it.
func checkOutputOf(path string, checked map[string]error) error {
	real, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil // the search says so
	}
	info, err := os.Stat(real)
	for _, folder := range []string{path, real} {
		if err == nil && info.IsDir() { // the search meets what lies in it
			if err := origin.CheckFinishedAbove(folder); err != nil {
				return err
			}
			continue
		}
		folder = filepath.Dir(folder)
		if _, done := checked[folder]; !done {
			checked[folder] = cmp.Or(origin.CheckFinished(filepath.Join(folder, origin.Attempts)), origin.CheckFinishedAbove(folder))
		}
		if checked[folder] != nil {
			return checked[folder]
		}
	}
	return nil
}

// visit notes how the search of a path went, given the partitions above it.
func (f *finder) visit(path string, partitions []string, err error) {
	if f.searched = append(f.searched, path); err != nil {
		f.err, f.troubles = cmp.Or(f.err, err), append(f.troubles, trouble{path, partitions, err})
	}
}

// skipHiddenPath treats a path of the command line as a search would, since a shell makes dir/* into all that begins with _
// too. Only a hidden folder that is named alone was surely meant.
func skipHiddenPath(path string, alone bool) bool {
	info, err := os.Stat(path)
	return err == nil && (isAttempt(path) || isHiddenAt(path) && !(alone && info.IsDir()))
}

// passOver notes something hidden, unless it is only a marker such as _SUCCESS. It fails for the folder of an unfinished job, and for a commit that lacks a file.
func (f *finder) passOver(path string, partitions []string) {
	if info, err := os.Stat(path); hasDataName(path) || err == nil && info.IsDir() {
		f.hidden = append(f.hidden, path)
	}
	if err := cmp.Or(origin.CheckFinished(path), f.commits.CheckHidden(path)); err != nil || !isLeftUnsearched(path) {
		f.visit(path, partitions, err)
	}
}

// isLeftUnsearched reports whether a hidden path is a folder that another command may name, and load. Those of a Spark job's attempts never can be.
func isLeftUnsearched(hidden string) bool {
	info, err := os.Stat(hidden)
	return err == nil && info.IsDir() && !isAttempt(hidden)
}

// isAttempt reports whether a path is, or lies in, the folder of a Spark job's attempts.
func isAttempt(path string) bool {
	return slices.Contains(strings.Split(path, string(filepath.Separator)), origin.Attempts)
}

// partitionsAbove lists the column=value folders that lead straight to a path.
// Those further up are not the table's.
func partitionsAbove(path string) []string {
	dir := filepath.Dir(path)
	if name := filepath.Base(dir); IsPartition(name) {
		return append(partitionsAbove(dir), name)
	}
	return nil
}

// azureHour matches the folders of Azure's diagnostic logs, whose last stands for a minute and not for the month.
var azureHour = regexp.MustCompile(`^(.*/)?(y=\d{4}/m=\d\d/d=\d\d/h=\d\d)/m=\d\d(/.*)?$`)

// PartitionName joins some folders named column=value. In Azure's layout two of them give no column: the minute, since a file has a whole
// hour, and resourceId=, whose value lies in the plain folders below it and in each row.
func PartitionName(folders []string) string {
	name := strings.Join(folders, "/")
	if !strings.Contains(name, "/h=") || !azureHour.MatchString(name) {
		return name
	}
	return strings.Replace(azureHour.ReplaceAllString(name, "$1$2$3"), "resourceId=/", "", 1)
}

// IsPartition reports whether a folder's name is of the form column=value.
func IsPartition(name string) bool { return strings.Index(name, "=") > 0 }

// IsHiddenFile reports whether a file's name is, as in Hadoop, that of a marker or of work in progress.
func IsHiddenFile(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_")
}

// IsHidden reports whether a name hides even a folder. That of a partition, such as _zone=eu, does not.
func IsHidden(name string) bool {
	return strings.HasPrefix(name, ".") || IsHiddenFile(name) && !IsPartition(name)
}

// isHiddenAt finds out whether a path is a folder, if that matters. A file may have been renamed since it was listed.
func isHiddenAt(path string) bool {
	if name := filepath.Base(path); IsHidden(name) == IsHiddenFile(name) {
		return IsHidden(name)
	}
	info, err := os.Stat(path)
	return err == nil && !info.IsDir() || err != nil && hasDataName(path)
}

// IsFolderMarker reports whether a file only stands for a folder, as those do that EMR and Glue leave in a store.
func IsFolderMarker(path string, size int64) bool {
	return size == 0 && strings.HasSuffix(path, "_$folder$")
}

// hasDataName reports whether a name alone shows a file to be one of rows.
func hasDataName(path string) bool { return fileformat.ByName(path) != "" }

func (f *finder) add(path string, partitions []string) error {
	if f.text.Excludes(filepath.Base(path)) {
		f.excluded = append(f.excluded, path)
		return nil
	}
	real, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no file or folder %s", path)
	} else if err != nil {
		return err
	}
	info, err := os.Stat(real)
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() && IsFolderMarker(path, info.Size()) {
		return nil
	}
	if name := filepath.Base(path); info.IsDir() && IsPartition(name) {
		partitions = append(slices.Clip(partitions), name)
	}
	if first, seen := f.seen[real]; seen {
		// A link such as "latest" adds nothing to the partitions that the first path gave, and neither does one back up the tree.
		if len(partitions) <= len(first.partitions) && slices.Equal(partitions, first.partitions[:len(partitions)]) || strings.HasPrefix(path+"/", first.path+"/") {
			return nil
		}
		return fmt.Errorf("%s and %s are the same by a symbolic link, but in different partitions; copy it if its rows belong to both, or name only the paths that should count", first.path, path)
	}
	if err := f.refuseTables(info.IsDir(), path, real); err != nil {
		return err
	}
	f.seen[real] = route{path, partitions}
	if info.IsDir() {
		return f.addFolder(path, partitions)
	}
	if !info.Mode().IsRegular() { // opening a pipe could hang, and a file is read more than once
		return fmt.Errorf("%s is a pipe or a device; write its rows to a plain file, or move it away", path)
	}
	name := path
	if f.nameOf != nil {
		name = f.nameOf(path)
	}
	format, err := fileformat.Of(name, f.text.Format)
	if err := cmp.Or(err, f.commits.Check(path), f.commits.Check(real)); err != nil {
		return err
	}
	f.sources = append(f.sources, &source{path: path, real: real, partition: PartitionName(partitions), info: info, format: format})
	return nil
}

// refuseTables is given both the path as written and the real one, since a link may lead into a table or out of one.
func (f *finder) refuseTables(isFolder bool, paths ...string) error {
	for _, path := range paths {
		if !isFolder {
			path = filepath.Dir(path)
		}
		if err := f.tables.Check(path); err != nil {
			return err
		}
	}
	return nil
}

func (f *finder) addFolder(path string, partitions []string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	f.commits.Listed(path, entries)
	for _, entry := range entries {
		if below := filepath.Join(path, entry.Name()); isHiddenAt(below) {
			f.passOver(below, partitions)
		} else {
			f.visit(below, partitions, f.add(below, partitions))
		}
	}
	return nil
}

// notes tells of excluded and hidden files. Most hidden ones are still being written, but a user may not know that a name can hide one.
func (f *finder) notes() (notes []string) {
	f.hidden = slices.DeleteFunc(f.hidden, func(path string) bool { // a link may have led to one
		real, _ := filepath.EvalSymlinks(path)
		return f.seen[real].path != ""
	})
	tell := func(paths []string, why string) {
		if len(paths) > 1 {
			why += fmt.Sprintf(", and %d more such", len(paths)-1)
		}
		if len(paths) > 0 {
			notes = append(notes, "passed over "+paths[0]+", since "+why)
		}
	}
	tell(f.hidden, "a name that begins with . or _ marks unfinished work")
	tell(f.excluded, "--exclude matches it")
	return notes
}

// unchanged checks that the rows which were converted are those that the id names.
func (s *source) unchanged() error {
	now, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	if now.Size() != s.info.Size() || !now.ModTime().Equal(s.info.ModTime()) {
		return fmt.Errorf("%s changed while it was loaded; load it again once it is complete", s.path)
	}
	return nil
}
