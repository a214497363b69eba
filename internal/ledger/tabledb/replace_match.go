package tabledb

// This file decides which of the files that a replacement takes out have a new version among the offered ones.
// Any other goes only with --drop-unmatched, since its user may have forgotten it, or its export may have failed.
//
// Files are matched one to one, within their partitions, and the surest signs go first. A file without rows matches nothing.
// Where a whole folder was written again under new names, folders are matched one to one instead. See journal/matching-replacements.md.

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A matching pairs the files that would be replaced with the offered ones. It has only files with rows.
type matching struct {
	*comparison
	old   []*loadedFile
	fresh []*Source
	// named has the partitions that the replacement names.
	named partition.Set
	// version has the offered file that stands for an old one, and taken the first old file for which an offered one stands.
	version map[*loadedFile]*Source
	taken   map[*Source]*loadedFile
	// corrected has the named partitions, and correctedLoads the loads, in which an offered file resembles an old one.
	corrected      map[string]bool
	correctedLoads map[piece.Owner]bool
	// unlike counts the old files that none resembles.
	unlike int
	// emptied has, by partition, how many more files without rows are offered than were loaded.
	emptied map[string]int
}

// unmatched counts the files to be replaced that no offered file resembles, and refuses the replacement if one may not go.
func (c *comparison) unmatched() (files int, err error) {
	m := c.matchFiles()
	if c.DropUnmatched {
		return m.unlike, nil
	}
	f := cmp.Or(m.ofAnotherLoad(), m.leftByFolders())
	if f == nil {
		return m.unlike, nil
	}
	if f.Partition == "" {
		return 0, fmt.Errorf("%w: table %s has no partitions, so --replace swaps all of this site's rows, and nothing here stands for %s.\n"+
			"  To correct one load alone: drop that one (`braid loads %[2]s` lists them), and load its files again.\n"+
			"  To replace them all: give the files of every load, the unchanged ones too.\n"+
			"  If the other files' rows are to go: add --drop-unmatched", core.ErrInvalid, c.table, f.describe())
	}
	return 0, fmt.Errorf("%w: --replace swaps all of this site's rows in %s, and nothing here stands for %s. A file stands for one loaded file, and for none if it has no rows.\n"+
		"  To correct only some files: give all the files of the partition, the unchanged ones too, from all of its folders.\n"+
		"  If the other files' rows are to go: add --drop-unmatched", core.ErrInvalid, m.named.Widest(f.Partition), f.describe())
}

func (c *comparison) matchFiles() *matching {
	m := &matching{comparison: c, version: map[*loadedFile]*Source{}, taken: map[*Source]*loadedFile{}, corrected: map[string]bool{}, correctedLoads: map[piece.Owner]bool{}}
	m.named = c.types.Set(c.Replace...)
	m.old = Except(c.replacing, func(f *loadedFile) bool { return f.Fingerprint.Empty })
	for i := range c.Sources {
		if s := &c.Sources[i]; !s.Fingerprint.Empty {
			m.fresh = append(m.fresh, s)
		}
	}
	paths := func(s Source) []identity { return identitiesBy(s, s.Fingerprint.Paths...) }
	name := func(s Source) []identity { return identitiesBy(s, s.Fingerprint.Name) }
	rows := func(s Source) []identity {
		f := s.Fingerprint
		return identitiesBy(s, slices.Concat([]uint64{f.FirstRow, f.Outline}, f.Sample, f.Narrower)...)
	}
	always := func(*loadedFile, *Source) bool { return true }
	m.pair(identitiesOf, always)
	m.pair(func(s Source) []identity { return []identity{placeOf(s)} }, always)
	m.pair(paths, hasLikeRows)
	m.pair(name, hasLikeRows)
	m.pair(rows, hasLikeRows)
	m.pair(paths, always)
	m.pairMerged()
	m.pair(name, m.ownsItsName())
	m.noteCorrected()
	m.noteEmptied()
	return m
}

// identitiesBy places those of a file's hashes that are known in its partition.
func identitiesBy(s Source, hashes ...uint64) (all []identity) {
	for _, hash := range hashes {
		if hash != 0 {
			all = append(all, identity{partition: s.Partition, path: hash})
		}
	}
	return all
}

func hasLikeRows(f *loadedFile, s *Source) bool {
	was, is := f.Fingerprint, s.Fingerprint
	return is.SharesRows(was) || is.hasOutlineOf(was) || slices.Contains(is.Narrower, was.FirstRow)
}

// pair matches each old file that is left, the newest first, with a free offered one that shares a key with it and fits.
func (m *matching) pair(keys func(Source) []identity, fits func(*loadedFile, *Source) bool) {
	free := map[identity][]*Source{}
	for _, s := range Except(m.fresh, func(s *Source) bool { return m.taken[s] != nil }) {
		for _, key := range keys(*s) {
			free[key] = append(free[key], s)
		}
	}
	for _, f := range m.left(m.old) {
		for _, key := range keys(f.Source) {
			for len(free[key]) > 0 && m.taken[free[key][0]] != nil {
				free[key] = free[key][1:]
			}
			candidates := free[key][:min(len(free[key]), mostCandidates)]
			if i := slices.IndexFunc(candidates, func(s *Source) bool { return m.taken[s] == nil && fits(f, s) }); i >= 0 {
				m.version[f], m.taken[candidates[i]] = candidates[i], f
				break
			}
		}
	}
}

func (m *matching) left(files []*loadedFile) []*loadedFile {
	return Except(files, func(f *loadedFile) bool { return m.version[f] != nil })
}

// pairMerged lets a file stand for several whose rows it has. It is then the sampled rows that are matched one to one, so
// that one night's file does not stand for other nights that had much the same rows.
func (m *matching) pairMerged() {
	spare := map[clue]*Source{}
	for _, s := range m.fresh {
		for _, row := range s.Fingerprint.Sample {
			if f := m.taken[s]; f != nil && !slices.Contains(f.Fingerprint.Sample, row) {
				spare[clue{s.Partition, row}] = s
			}
		}
	}
	for _, f := range m.left(m.old) {
		for _, row := range f.Fingerprint.Sample {
			s := spare[clue{f.Partition, row}]
			if s == nil {
				continue
			}
			// Beyond either sample's end, it is not known whether the file has a row, or has it for another.
			limit := min(s.Fingerprint.sampledUpTo(), m.taken[s].Fingerprint.sampledUpTo())
			sought := Except(f.Fingerprint.Sample, func(row uint64) bool { return row > limit })
			if found := Except(sought, func(row uint64) bool { return spare[clue{f.Partition, row}] != s }); 2*len(found) > len(sought) {
				for _, row := range found {
					delete(spare, clue{f.Partition, row})
				}
				m.version[f] = s
				break
			}
		}
	}
}

// ownsItsName gives the test of whether a file may be matched by its name alone. The folders of a partition often name their files alike.
// So if the folder of one is given again, its names say nothing of the others' files.
func (m *matching) ownsItsName() func(*loadedFile, *Source) bool {
	given, used := map[uint32]bool{}, map[clue]bool{}
	for _, s := range m.Sources {
		given[s.Fingerprint.Branch] = true
	}
	for _, f := range m.replacing {
		if given[f.Fingerprint.Branch] {
			used[clue{f.Partition, f.Fingerprint.Name}] = true
		}
	}
	return func(f *loadedFile, s *Source) bool {
		return f.Fingerprint.Branch == s.Fingerprint.Branch || !used[clue{f.Partition, f.Fingerprint.Name}]
	}
}

func (m *matching) noteCorrected() {
	m.unlike = len(m.old)
	for _, f := range m.old {
		if m.version[f] != nil {
			m.corrected[m.named.Widest(f.Partition)], m.correctedLoads[f.load.ID] = true, true
			m.unlike--
		}
	}
}

// noteEmptied allows for one part file in each partition, since Spark's first task writes its file even if it has no rows.
func (m *matching) noteEmptied() {
	m.emptied = map[string]int{}
	allowed := map[string]bool{}
	for _, s := range m.Sources {
		switch {
		case !s.Fingerprint.Empty:
		case !allowed[s.Partition] && strings.HasPrefix(path.Base(s.Path), "part-"):
			allowed[s.Partition] = true
		default:
			m.emptied[s.Partition]++
		}
	}
	for _, f := range m.replacing {
		if f.Fingerprint.Empty {
			m.emptied[f.Partition]--
		}
	}
}

// ofAnotherLoad finds, in a table without partitions, a file of a load that has no correction although another has.
// Its user has named nothing to replace there, and may think of the last night's load alone.
func (m *matching) ofAnotherLoad() *loadedFile {
	for _, f := range m.old {
		if f.Partition == "" && len(m.correctedLoads) > 0 && !m.correctedLoads[f.load.ID] {
			return f
		}
	}
	return nil
}

func branchOf(file string) uint32 {
	if file == "" {
		return 0
	}
	plain := slices.DeleteFunc(strings.Split(path.Dir(file), "/"), func(folder string) bool { return strings.Contains(folder, "=") })
	return crc32.ChecksumIEEE([]byte(strings.Join(plain, "/")))
}

// A sourceFolder has the files that one folder gave to a partition, and those that it offers now.
type sourceFolder struct {
	old   []*loadedFile
	fresh []*Source
	// standsFor is the folder whose old files the offered ones replace. It is nil as long as they might replace any.
	standsFor *sourceFolder
}

// linkTargets tells apart the real folders that one path has named, as a link such as "latest" does. It numbers them
// within each partition, since the hours of a day have different real folders without any link.
type linkTargets map[clue]map[uint32]int

// number is 0 for the first real folder of a file's path, and for a file whose real folder is not recorded.
func (t linkTargets) number(s *Source) int {
	typed, target := clue{s.Partition, uint64(s.Fingerprint.Branch)}, cmp.Or(s.Fingerprint.RealFolder, uint32(s.Fingerprint.Folder))
	if t[typed] == nil {
		t[typed] = map[uint32]int{}
	}
	if _, seen := t[typed][target]; !seen && target != 0 {
		t[typed][target] = len(t[typed])
	}
	return t[typed][target]
}

// folders groups the files by partition and folder. A partition with files takes in those below it, so that a day can give way to its hours.
func (m *matching) folders() (byPartition [][]*sourceFolder) {
	type folderKey struct {
		partition string
		branch    uint32
		target    int
	}
	hasFiles, places, known, targets := m.types.Set(), map[string]int{}, map[folderKey]*sourceFolder{}, linkTargets{}
	for _, f := range m.old {
		hasFiles.Add(f.Partition)
	}
	for _, s := range m.fresh {
		hasFiles.Add(s.Partition)
	}
	folderOf := func(s *Source) *sourceFolder {
		key := folderKey{hasFiles.Widest(s.Partition), s.Fingerprint.Branch, targets.number(s)}
		if _, found := places[key.partition]; !found {
			places[key.partition], byPartition = len(byPartition), append(byPartition, nil)
		}
		if i := places[key.partition]; known[key] == nil {
			known[key] = new(sourceFolder)
			byPartition[i] = append(byPartition[i], known[key])
		}
		return known[key]
	}
	byRealPath := map[clue]*sourceFolder{} // for a folder that is named through a link, or whose load recorded no Branch
	for _, s := range m.fresh {
		folder := folderOf(s)
		if folder.fresh = append(folder.fresh, s); s.Fingerprint.Folder != 0 {
			byRealPath[clue{s.Partition, s.Fingerprint.Folder}] = folder
		}
	}
	for _, f := range m.old {
		folder := cmp.Or(byRealPath[clue{f.Partition, f.Fingerprint.Folder}], folderOf(&f.Source))
		folder.old, folder.standsFor = append(folder.old, f), folder
		if s := m.version[f]; s != nil && folderOf(s).standsFor == nil {
			folderOf(s).standsFor = folder
		}
	}
	return byPartition
}

// leftByFolders finds an old file that has no new version, and whose folder has none either.
func (m *matching) leftByFolders() *loadedFile {
	names := map[clue]bool{}
	for _, s := range m.Sources {
		names[clue{s.Partition, s.Fingerprint.Name}] = s.Fingerprint.Name != 0
	}
	keepsName := func(f *loadedFile) bool { return names[clue{f.Partition, f.Fingerprint.Name}] }
	for _, folders := range m.folders() {
		for _, was := range folders {
			left := m.left(was.old)
			if len(left) == 0 {
				continue
			}
			i := slices.IndexFunc(folders, func(is *sourceFolder) bool {
				return (is == was || len(was.fresh) == 0) && cmp.Or(is.standsFor, was) == was && m.isWrittenAgain(was, is)
			})
			if i < 0 || slices.ContainsFunc(was.old, keepsName) {
				return left[0]
			}
			folders[i].standsFor = was
		}
	}
	return nil
}

// isWrittenAgain reports whether one folder's files, whose names are all new, stand for all that another gave, or that it gave itself.
//
// They do not if some files are being corrected, since their user may take the flag to replace only those. But a job such as Spark's
// writes its folder whole, and its files resemble old ones only by chance, unless every one of them does and the old ones came in several loads.
// A folder whose files were appended may hold only the latest of them. And if files without rows make up the number, their export may have failed.
func (m *matching) isWrittenAgain(was, is *sourceFolder) bool {
	enough, oldest := len(is.fresh) >= len(was.old), was.old[len(was.old)-1].load.ID
	appended := slices.ContainsFunc(was.old, func(f *loadedFile) bool { return f.load.Appended && f.load.ID != oldest })
	severalLoads := slices.ContainsFunc(was.old, func(f *loadedFile) bool { return f.load.ID != oldest })
	switch {
	case len(is.fresh) == 0, appended, !enough && m.emptied[is.fresh[0].Partition] > 0:
		return false
	case !m.corrected[m.named.Widest(was.old[0].Partition)]:
		return true
	case !enough && severalLoads && !slices.ContainsFunc(is.fresh, func(s *Source) bool { return m.taken[s] == nil }):
		return false
	}
	return (is == was || enough) && !slices.ContainsFunc(is.fresh, func(s *Source) bool { return s.Fingerprint.Folder == 0 })
}
