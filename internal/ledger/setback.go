package ledger

// This file remembers the loads that failed. The table is valid without their files, but it is not what its site meant it
// to be, so a job that may read their partitions waits. A mark must therefore go only when the files have come or someone
// has said that they will not, and it must go then without more ado.
//
// Every job reads these records, so each is bounded. Whatever is left out for that makes a mark hold
// more jobs, or harder to make good, and never the reverse.

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/period"
	"braid/internal/piece"
)

const (
	// LongestPartition is in bytes.
	LongestPartition = 1 << 10
	// MostRoots is how many paths a Run may have, and MostPlaces how many places.
	MostRoots, MostPlaces = 32, 9
	// setbackFiles is how many files a setback knows one by one.
	setbackFiles = 32
	// setbackPartitions is how many partitions it names one by one. With more, it names their dates.
	setbackPartitions = 16
	// setbackBytes, of those names, is some 250 days. With more, it names only the folders above them.
	setbackBytes = 4 << 10
	// setbacksKept is more than a day of hourly loads that all fail. Beyond it, or beyond
	// setbacksBytes of partitions' names, a site's oldest failures become one.
	setbacksKept, setbacksBytes = 32, 4 * setbackBytes
	// setbackRuns is more loaders than a site runs on one table at once.
	setbackRuns = 512
)

// A Setback says that a site had rows for some partitions which the table lacks: its load
// failed, or its rows were dropped while others of the date stayed. A drop may be meant, and only warns jobs.
type Setback struct {
	Site    piece.Site
	At      time.Time
	Dropped bool `cbor:",omitempty"` // or else a load failed
	// Heir held the dropped rows, if Site had handed them over. Either may make them good.
	Heir piece.Site `cbor:",omitempty"`
	// Partitions may each lack some columns, which may then have any value. So "" stands for every partition.
	Partitions []string
	// Since is the table's first version with it. It is 0 for what an open load would leave.
	Since int64 `cbor:",omitempty"`
	// Runs has a hash of each command's id if it stands for several, and those are all known. Each may yet tell of its success.
	Runs []uint64 `cbor:",omitempty"`
	// Needs has, for each of those, a needMark for each of its partitions, by which its repeat is known. It has all of them or none.
	Needs map[uint64][]uint32 `cbor:",omitempty"`
	// Command is that of the failed load. At is when that began or, if it got so far, no earlier than the end of its search.
	Command
}

// A Run is one run of a loader's command.
type Run struct {
	// Announcement is its id.
	Announcement piece.Owner `cbor:",omitempty"`
	// Roots has hashes of the paths that it was given or, if those are too many, of folders above them.
	Roots []uint32 `cbor:",omitempty"`
	// Arguments is one hash of all the paths. That of a single path is its root.
	Arguments uint32 `cbor:",omitempty"`
	// Places has hashes of where the paths lead, of which the first is that of their volumes. It is empty if they lead to the same files on any machine.
	Places []uint32 `cbor:",omitempty"`
	// Disks is Places without the links and hidden folders on the way, which make no difference to what a real path means.
	Disks []uint32 `cbor:",omitempty"`
	// Likeness is a weaker sign than a place, which a container's scratch space shares with the next one's, and a disk with its copies.
	Likeness uint32 `cbor:",omitempty"`
	// Replaces says that it was given --replace.
	Replaces bool `cbor:",omitempty"`
}

func (r Run) isOf(other Run) bool {
	return r.Announcement != "" && r.Announcement == other.Announcement
}

// sharedPlaces gives the places that two commands have in common, and reports whether a path means the same to both.
func (r Run) sharedPlaces(other Run) ([]uint32, bool) { return placesInBoth(r.Places, other.Places) }

// sharedDisks is sharedPlaces for real paths.
func (r Run) sharedDisks(other Run) ([]uint32, bool) { return placesInBoth(r.Disks, other.Disks) }

func placesInBoth(a, b []uint32) ([]uint32, bool) {
	if len(a) == 0 || len(b) == 0 {
		return slices.Concat(a, b), true
	}
	shared := slices.DeleteFunc(slices.Clone(a), func(place uint32) bool { return !slices.Contains(b, place) })
	return shared, len(shared) > 0
}

func (r Run) landmarksOf(names []uint32) []uint32 {
	if r.Likeness == 0 {
		return nil
	}
	return slices.Clone(slices.Sorted(slices.Values(names))[:min(len(names), setbackFiles)])
}

// soleRoot has the command's path, if it was given just one. Roots alone does not show what it searched, since it may have
// named only some of the files in those folders.
func (r Run) soleRoot() []uint32 {
	if slices.Equal(r.Roots, []uint32{r.Arguments}) {
		return r.Roots
	}
	return nil
}

// A Command has hashes by which a later try at a failed load is known.
type Command struct {
	Run
	// ByName has the OwedName of its files. ByContent has their bytes, if those were read and no flag said that equal bytes are new rows.
	ByName    fileSet `cbor:",omitzero"`
	ByContent fileSet `cbor:",omitzero"`
	// ByPath has their real paths. Signs has, for each of those that was read, hashes that a version of that file would share; see namesake.go.
	ByPath fileSet             `cbor:",omitzero"`
	Signs  map[uint32][]uint32 `cbor:",omitempty"`
	// Landmarks has the lowest few of ByName's hashes, if it has a Likeness. They show only that a repeat sees the same folder, not that the files have come.
	Landmarks []uint32 `cbor:",omitempty"`
	// Folders has, by partition, a hash of the folder that held its files, if the command searched all of that.
	Folders map[string]uint32 `cbor:",omitempty"`
}

// A fileSet stands for some files. It never has a sample of them, which the good files alone would be likely to match.
type fileSet struct {
	// Digest is equal for the same files.
	Digest uint64 `cbor:",omitempty"`
	// Hashes has all of them, or none if they are too many.
	Hashes []uint32 `cbor:",omitempty"`
}

// setOf keeps repeats, since north/day=1/scans.csv and south/day=1/scans.csv have one name, and neither stands for the other.
func setOf(hashes []uint32) (set fileSet) {
	hashes = slices.Sorted(slices.Values(hashes))
	var all []byte
	for _, hash := range hashes {
		all = binary.BigEndian.AppendUint32(all, hash)
	}
	if len(hashes) > 0 {
		set.Digest = xxh3.Hash(all)
	}
	if len(hashes) <= setbackFiles {
		set.Hashes = slices.Clone(hashes)
	}
	return set
}

func (s fileSet) isListed() bool { return len(s.Hashes) > 0 }

func (s fileSet) equals(other fileSet) bool { return s.Digest != 0 && s.Digest == other.Digest }

func (s fileSet) isAmong(all []uint32) bool { return s.isListed() && len(s.less(all)) == 0 }

// less gives the hashes that are left once each of some others has taken one that equals it.
func (s fileSet) less(others []uint32) []uint32 {
	left := slices.Clone(s.Hashes)
	for _, hash := range others {
		if i := slices.Index(left, hash); i >= 0 {
			left = slices.Delete(left, i, i+1)
		}
	}
	return left
}

func (s fileSet) plus(other fileSet) fileSet {
	if !s.isListed() || !other.isListed() {
		return fileSet{}
	}
	return setOf(slices.Concat(s.less(other.Hashes), other.Hashes))
}

// isSubset is false for no hashes, which say that nothing is known.
func isSubset(some []uint32, all map[uint32]bool) bool {
	return len(some) > 0 && !slices.ContainsFunc(some, func(hash uint32) bool { return !all[hash] })
}

func indexOf(hashes []uint32) map[uint32]bool {
	index := make(map[uint32]bool, len(hashes))
	for _, hash := range hashes {
		index[hash] = true
	}
	return index
}

// OwedName stands for a file, given its Fingerprint's Name and path. Tomorrow's file of that name makes up for nothing,
// so the partition counts too, or the whole path if there is none.
func OwedName(partition string, name, path uint64) uint32 {
	if partition == "" {
		return uint32(path)
	}
	return nameMark(partition, name)
}

func (s Source) owedName() uint32 {
	if s.Fingerprint.Name == 0 || len(s.Fingerprint.Paths) == 0 {
		return s.contentMark()
	}
	return OwedName(s.Partition, s.Fingerprint.Name, s.Fingerprint.Paths[0])
}

func nameMark(partition string, name uint64) uint32 {
	return uint32(xxh3.HashStringSeed(partition, name))
}

// lowest bounds Load.Names.
func lowest(hashes []uint32) []uint32 {
	const most = 8
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	return slices.Clone(hashes[:min(len(hashes), most)])
}

func namesOf(sources []Source) (names []uint32) {
	for _, s := range sources {
		if s.Fingerprint.Name == 0 {
			names = append(names, s.contentMark())
		} else {
			names = append(names, nameMark(s.Partition, s.Fingerprint.Name))
		}
	}
	return names
}

// command describes a try at loading some of an offer's files.
func (o Offer) command(sources []Source) Command {
	var names, contents, paths []uint32
	signs := map[uint32][]uint32{}
	for _, s := range sources {
		if s.Fingerprint.Tombstone {
			continue
		}
		if paths = append(paths, s.pathMark()); !o.Append && len(paths) <= setbackFiles {
			signs[s.pathMark()] = s.signs(rowMarksOfFile)
		}
		if names = append(names, s.owedName()); !o.Append && !s.Fingerprint.Empty {
			contents = append(contents, s.contentMark())
		}
	}
	slices.Sort(contents)
	c := Command{Run: o.Run, ByName: setOf(names), ByContent: setOf(slices.Compact(contents)), ByPath: setOf(paths), Folders: o.Run.foldersOf(sources)}
	c.Landmarks = o.Run.landmarksOf(names)
	if c.Replaces = c.Replaces || len(o.Replace) > 0; c.ByPath.isListed() && len(signs) > 0 {
		c.Signs = signs
	}
	return c
}

// foldersOf gives Command.Folders for files, of which it needs the partitions and the paths. It names partitions as brief does.
func (r Run) foldersOf(sources []Source) map[string]uint32 {
	byPartition := map[string]string{}
	for _, s := range sources {
		byPartition[s.Partition] = CommonFolder(byPartition[s.Partition], s.Path)
	}
	if len(byPartition) > setbackPartitions {
		byDate := map[string]string{}
		for name, folder := range byPartition {
			byDate[dateOf(name)] = CommonFolder(byDate[dateOf(name)], folder+"/")
		}
		byPartition = byDate
	}
	folders, size := map[string]uint32{}, 0
	for name, folder := range byPartition {
		for above := folder; above != path.Dir(above); above = path.Dir(above) {
			if slices.Contains(r.Roots, uint32(xxh3.HashString(above))) {
				folders[name] = uint32(xxh3.HashString(folder))
			}
		}
		size += len(name) + 1
	}
	if size > setbackBytes {
		return nil
	}
	return folders
}

// CommonFolder gives the lowest folder that holds a file and, unless that is empty, another folder.
func CommonFolder(folder, file string) string {
	folder = cmp.Or(folder, path.Dir(file))
	for folder != path.Dir(folder) && !strings.HasPrefix(file, folder+"/") {
		folder = path.Dir(folder)
	}
	return folder
}

// digestsOf is as much of a Command as a committed load keeps.
func digestsOf(sources []Source) Command {
	all := Offer{}.command(sources)
	return Command{ByName: fileSet{Digest: all.ByName.Digest}, ByContent: fileSet{Digest: all.ByContent.Digest}, ByPath: fileSet{Digest: all.ByPath.Digest}}
}

func partitionNames(partitions []Partition) (names []string) {
	for _, p := range partitions {
		names = append(names, p.Name)
	}
	return names
}

// setback is what an open load leaves if it fails.
func (l Load) setback() Setback {
	at := l.Began
	if l.Pending != nil {
		at = laterOf(at, l.Pending.SearchEnded)
	}
	return Setback{Site: l.Site, At: at, Partitions: partitionNames(l.Partitions), Command: l.Command}
}

func laterOf(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (l Load) unrepeated() Load { return l.Only(func(p Partition) bool { return !p.Repeated }) }

// repeatedBut marks all the partitions of an open load as Repeated, except some.
func (l Load) repeatedBut(owed []string) Load {
	l.Partitions = slices.Clone(l.Partitions)
	for i, p := range l.Partitions {
		l.Partitions[i].Repeated = !slices.Contains(owed, p.Name)
	}
	return l
}

func (s Setback) isSame(other Setback) bool {
	return s.Site == other.Site && s.At.Equal(other.At) && s.ByName.Digest == other.ByName.Digest
}

// isIn reports whether a version of the table had it. That shows what came after it even if it was noted by a clock that was ahead.
func (s Setback) isIn(version int64) bool { return s.Since != 0 && s.Since <= version }

// beganAfter reports whether its command began after a version of the table had been overtaken, and so after any command
// that began at that version. That holds whatever the nodes' clocks say.
func (s Setback) beganAfter(version int64) bool {
	return s.Announcement != "" && versionIn(s.Announcement) > version
}

func (s Setback) precedes(l Load) bool {
	return l.Committed.After(s.At) && !s.beganAfter(l.first()-1) || s.isIn(l.first())
}

// dateOf reduces a partition to its date, if it has one.
func dateOf(partition string) string {
	if p, dated := period.Parse(partition); dated {
		return p.Name
	}
	return partition
}

// Overlap reports whether a row could be in both of two partitions, each of which may lack some columns.
func Overlap(a, b string) bool {
	for own := range strings.SplitSeq(a, "/") {
		column, value, _ := strings.Cut(own, "=")
		for other := range strings.SplitSeq(b, "/") {
			if c, v, _ := strings.Cut(other, "="); strings.EqualFold(c, column) && v != value {
				return false
			}
		}
	}
	return true
}

// A repeat is a command that may stand for earlier ones.
type repeat struct {
	Run
	site     piece.Site
	began    time.Time
	searched map[uint32]bool
	// found has the partitions of its files, and names the OwedName of each.
	found []string
	names map[uint32]bool
}

func repeatOf(n Notice) repeat {
	r := repeat{Run: n.Run, site: n.Loader.Site(), began: n.Began, searched: indexOf(n.Searched), names: map[uint32]bool{}}
	for _, f := range n.Found {
		r.found = append(r.found, f.Partition)
		maps.Copy(r.names, indexOf(f.Files))
	}
	return r
}

// covers reports whether it has searched wherever a failed command had files of a partition. It must
// have begun after the other's search, or that may have met files that it has not.
func (r repeat) covers(s Setback, partition string) bool {
	folder, known := s.Folders[partition]
	samePaths := s.Arguments == r.Arguments && r.Arguments != 0 || isSubset(s.Roots, r.searched) || known && r.searched[folder]
	later := s.At.Before(r.began)
	if version := versionIn(r.Announcement); r.Announcement != "" && version > 0 { // 0 may mean that its node could not read the table
		later = later && !s.beganAfter(version) || s.isIn(version)
	}
	_, samePlace := r.sharedPlaces(s.Run)
	sameFiles := r.Likeness == s.Likeness && isSubset(s.Landmarks, r.names)
	return s.Site == r.site && !s.Dropped && samePaths && (samePlace || sameFiles) && later
}

// leaves lists the partitions of a setback that a successful command has not made good. It must have found
// files in each, since a folder that has been rotated away, or is emptied every night, is searched again too.
func (r repeat) leaves(s Setback) []string {
	if s.isOf(r.Run) && s.Site == r.site {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Partitions), func(own string) bool {
		return r.covers(s, own) && slices.ContainsFunc(r.found, func(found string) bool { return selects(own, found) })
	})
}

// isMadeGoodBy reports whether a load has a failed one's files: by their names with a second sign, or by their
// bytes wherever they went, since they may have failed for being at the wrong site or in the wrong date.
func (s Setback) isMadeGoodBy(l Load) bool {
	if l.Healed || !s.precedes(l) {
		return false
	}
	_, sameDisk := s.sharedDisks(l.Run)
	return l.Origin() == s.Site && s.hasFilesOf(l.Command, l.Replacing, sameDisk) || s.ByContent.equals(l.ByContent) ||
		s.ByContent.isListed() && !slices.ContainsFunc(s.ByContent.Hashes, func(hash uint32) bool { return !slices.Contains(l.Marks, hash) })
}

// isAttachedBy reports whether the site has attached the folder that it failed to load, as a refused Delta or Iceberg table is.
func (s Setback) isAttachedBy(a Attachment) bool {
	return a.Site == s.Site && slices.Equal(s.Roots, []uint32{uint32(xxh3.HashString(a.Location))})
}

// isNamedBy reports whether a command that was given some partitions, or none for all, means this one.
func isNamedBy(named []string, partition string) bool {
	return len(named) == 0 || slices.ContainsFunc(named, func(name string) bool { return selects(name, partition) })
}

// OpenLoadsIn lists a site's open loads that bring new rows to some partitions or, if none is given, to any.
func (l *Ledger) OpenLoadsIn(ctx context.Context, table string, site piece.Site, partitions []string) (ids []piece.Owner, err error) {
	h, err := view(ctx, l, func(t *txn) (history, error) { return t.peekHistory(tableID(table)) })
	for _, open := range h.latest().Loading {
		if open.Site == site && !open.Healed && slices.ContainsFunc(open.Partitions, func(p Partition) bool { return isNamedBy(partitions, p.Name) }) {
			ids = append(ids, open.ID)
		}
	}
	return ids, err
}

// Forgo says that a site will do without the files of its failed loads, in some partitions or, if none is given, in all.
//
// The silent loads are open, but their loaders seem to have been killed. They only stop being owed, and stay open, so a loader
// that was merely stalled can still commit, and its files are owed again if it reports a failure.
func (l *Ledger) Forgo(ctx context.Context, table string, site piece.Site, partitions []string, silent ...piece.Owner) error {
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		if err != nil {
			return err
		}
		if h.Name == "" {
			return fmt.Errorf("table %s: %w; `braid tables` lists them", table, ErrNotFound)
		}
		named := func(own string) bool { return isNamedBy(partitions, own) }
		var others []string
		found, open, newest := false, h.latest().unsettled(), h.headRevision
		for i, s := range open {
			if s.Site == site && !s.Dropped {
				found = found || slices.ContainsFunc(s.Partitions, named)
				open[i].Partitions = slices.DeleteFunc(s.Partitions, named)
				others = append(others, open[i].Partitions...)
			}
		}
		for _, load := range h.latest().Loading {
			if slices.Contains(silent, load.ID) {
				found, newest = true, max(newest, load.created)
				t.put(load.key, load.Only(func(p Partition) bool { return !named(p.Name) }))
			}
		}
		if found {
			h.Setbacks = open
			t.extend(h.head)
			return t.checkSentAfter(newest)
		} else if len(others) > 0 && !t.unsure {
			return fmt.Errorf("%w: no load into %s has failed at %s, but one has failed in %s; check the spelling, or name no partition to do without them all",
				ErrInvalid, strings.Join(partitions, " or "), site, cmp.Or(others[0], "partitions that are not known"))
		}
		return nil
	})
}

// withSetback adds a setback to those that are open. A failure takes over from
// what its own command left earlier, and, in the partitions that it has too, from earlier tries at its paths.
func (h history) withSetback(s Setback) head {
	if s = s.shortened(); len(s.Partitions) == 0 {
		return h.head
	}
	s.Since = h.Version + 1
	for _, l := range h.latest().Loads { // one that was committed just as this one began has not seen it
		if !s.Dropped && s.isMadeGoodBy(l) && !s.mayBeRepeatedBy(l) {
			h.head = h.borrowing(s.Site, l.first())
		}
	}
	// At may be long after its search began, so only the table's versions show which tries were earlier.
	again := repeat{Run: s.Run, site: s.Site, searched: indexOf(s.soleRoot())}
	var own, others []Setback
	for _, old := range h.latest().unsettled() {
		_, samePlace := old.sharedPlaces(s.Run) // a command that failed before it found its files has its paths only as they were written
		old.Partitions = slices.DeleteFunc(old.Partitions, func(name string) bool {
			return slices.Contains(s.Partitions, name) && (again.covers(old, name) || old.Site == s.Site && old.hasFilesOf(s.Command, s.Replaces, samePlace))
		})
		switch {
		case old.Site != s.Site || old.Heir != s.Heir || old.Dropped != s.Dropped:
			others = append(others, old)
		case len(old.Partitions) == 0, old.isOf(s.Run):
		default:
			own = append(own, old)
		}
	}
	for len(own) >= setbacksKept || len(own) > 1 && namesBytes(own) > setbacksBytes {
		own = append([]Setback{joined(own[0], own[1])}, own[2:]...)
	}
	h.Setbacks = slices.Concat(others, own, []Setback{s})
	return h.head
}

func namesBytes(setbacks []Setback) (size int) {
	for _, s := range setbacks {
		size += len(strings.Join(slices.AppendSeq(slices.Clone(s.Partitions), maps.Keys(s.Folders)), "/"))
	}
	return size
}

// joined stands for two of a kind. Only one command for the files of both makes good such a failure, or the late success or the repeat of each.
func joined(a, b Setback) Setback {
	both := Command{ByName: a.ByName.plus(b.ByName), ByContent: a.ByContent.plus(b.ByContent)}
	both.Replaces = a.Replaces && b.Replaces
	if disks, sameDisk := a.sharedDisks(b.Run); sameDisk {
		both.Disks = disks
		if both.ByPath = a.ByPath.plus(b.ByPath); both.ByPath.isListed() {
			both.Signs = maps.Collect(maps.All(a.Signs))
			maps.Copy(both.Signs, b.Signs)
		}
	}
	if places, samePlace := a.sharedPlaces(b.Run); samePlace {
		both.Places, both.Roots = places, fileSet{Hashes: a.Roots}.plus(fileSet{Hashes: b.Roots}).Hashes
		if a.Arguments == b.Arguments {
			both.Arguments = a.Arguments
		}
	}
	s := Setback{Site: a.Site, Heir: a.Heir, At: laterOf(a.At, b.At), Dropped: a.Dropped, Since: max(a.Since, b.Since), Partitions: slices.Concat(a.Partitions, b.Partitions), Command: both}.shortened()
	if first, second := a.runs(), b.runs(); first != nil && second != nil && len(first)+len(second) <= setbackRuns {
		s.Runs, s.Needs = slices.Concat(first, second), joinedNeeds(a.needs(), b.needs())
	}
	return s
}

// needMark is given the first of a command's Places, or 0 if it has none.
func needMark(r Run, place uint32, partition string) uint32 {
	return nameMark(partition, uint64(place)<<32|uint64(r.Arguments))
}

func (s Setback) needs() map[uint64][]uint32 {
	if s.Announcement == "" || s.Arguments == 0 {
		return s.Needs
	}
	var marks []uint32
	for _, name := range s.Partitions {
		marks = append(marks, needMark(s.Run, cmp.Or(s.Places...), name))
	}
	return map[uint64][]uint32{s.Run.hash(): marks}
}

func joinedNeeds(a, b map[uint64][]uint32) map[uint64][]uint32 {
	both, count := map[uint64][]uint32{}, 0
	for _, needs := range []map[uint64][]uint32{a, b} {
		for run, marks := range needs {
			both[run], count = slices.Concat(both[run], marks), count+len(marks)
		}
	}
	if a == nil || b == nil || count > setbackRuns {
		return nil
	}
	return both
}

func (s Setback) runs() []uint64 {
	if s.Announcement != "" {
		return []uint64{s.Run.hash()}
	}
	return s.Runs
}

func (r Run) hash() uint64 { return xxh3.HashString(string(r.Announcement)) }

// withoutRun takes a command that has succeeded after all out of a joined setback, and those that it repeats: it had their arguments,
// began once the table had their failures, and found files in all their partitions. Nothing is owed once the last has gone.
func (s Setback) withoutRun(r repeat) Setback {
	found := map[uint32]bool{}
	if len(s.Needs) > 0 && r.Announcement != "" && s.isIn(versionIn(r.Announcement)) {
		for _, partition := range r.found {
			for _, name := range append(lineage(partition), "") {
				found[needMark(r.Run, 0, name)], found[needMark(r.Run, cmp.Or(r.Places...), name)] = true, true
			}
		}
	}
	isDone := func(run uint64) bool { return run == r.hash() || isSubset(s.Needs[run], found) }
	if slices.ContainsFunc(s.Runs, isDone) {
		if s.Runs = slices.DeleteFunc(slices.Clone(s.Runs), isDone); len(s.Runs) == 0 {
			s.Partitions = nil
		}
	}
	return s
}

// shortened bounds its partitions. Jobs are warned only of dropped rows that have a date, so of too many a drop keeps the newest.
func (s Setback) shortened() Setback {
	if !s.Dropped {
		s.Partitions = brief(s.Partitions)
		return s
	}
	starts := map[string]time.Time{}
	names := slices.Compact(slices.Sorted(slices.Values(s.Partitions)))
	for _, name := range names {
		if p, dated := period.Parse(name); dated && len(names) > setbackPartitions {
			starts[p.Name] = p.Start
		} else if dated {
			starts[name] = p.Start
		}
	}
	s.Partitions = nil
	size := 0
	for _, name := range slices.SortedFunc(maps.Keys(starts), func(a, b string) int { return cmp.Or(starts[b].Compare(starts[a]), cmp.Compare(a, b)) }) {
		if size += len(name) + 1; size <= setbackBytes {
			s.Partitions = append(s.Partitions, name)
		}
	}
	return s
}

// brief bounds a list of partitions by leaving columns out of their names. It forgets no partition.
func brief(partitions []string) []string {
	shortened := func(shorten func(string) string) {
		for i, name := range partitions {
			partitions[i] = shorten(name)
		}
		partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	}
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) > setbackPartitions {
		shortened(dateOf)
	}
	for len(strings.Join(partitions, "/")) > setbackBytes {
		deepest := 0
		for _, name := range partitions {
			deepest = max(deepest, strings.Count(name, "/"))
		}
		shortened(func(name string) string {
			terms := strings.Split(name, "/")
			return strings.Join(terms[:min(len(terms), deepest)], "/")
		})
	}
	return partitions
}

// OpenSetbacks gives those that are unsettled, except the failures of a site that the table's declaration leaves out.
func (t Table) OpenSetbacks() []Setback {
	return slices.DeleteFunc(t.unsettled(), func(s Setback) bool { return !s.Dropped && len(t.Sites) > 0 && !slices.Contains(t.Sites, s.Site) })
}

// unsettled gives the setbacks with only the partitions that have not been made good since, and have not expired. A seal
// makes good either kind. Dropped rows are also by any later rows, but a failed load only by its files: the next hour's say nothing of those that failed.
// These are what a write must keep, since a site that is left out may be declared again.
func (t Table) unsettled() (open []Setback) {
	expired := t.OwedInVain()
	for _, s := range t.Setbacks {
		if !s.Dropped && (slices.ContainsFunc(t.Attachments, s.isAttachedBy) || slices.ContainsFunc(t.Loads, s.isMadeGoodBy)) {
			continue
		}
		sealed, sealedByHeir := t.SealedAt(s.Site), t.SealedAt(s.Heir)
		reloads := !s.Dropped && t.Retention.Reopened && s.Since > t.Retention.Advanced // it was bringing expired dates back
		s.Partitions = slices.DeleteFunc(slices.Clone(s.Partitions), func(partition string) bool {
			refills := func(l Load) bool {
				return (l.Origin() == s.Site || l.Origin() == s.Heir) && s.isIn(l.first()) && slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.Rows > 0 && selects(partition, p.Name) })
			}
			return !reloads && expired(partition) || sealed(partition) || sealedByHeir(partition) || s.Dropped && slices.ContainsFunc(t.Loads, refills)
		})
		if len(s.Partitions) > 0 {
			open = append(open, s)
		}
	}
	return open
}

// Failures gives a site's open setbacks that are failed loads.
func (t Table) Failures(site piece.Site) []Setback {
	t.Setbacks = slices.DeleteFunc(slices.Clone(t.Setbacks), func(s Setback) bool { return s.Site != site || s.Dropped })
	return t.OpenSetbacks()
}
