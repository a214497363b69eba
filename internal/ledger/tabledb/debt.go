package tabledb

// This file says what a loader's command owes its table, and what pays for that. It reads and writes nothing; debt_store.go does.
//
// A command that does not succeed leaves a debt: the files that it found and the table lacks, and the paths that it could not
// search. An entry goes only when repeating the command would add nothing for it:
//
//   - The table has that very file, whoever loaded it.
//   - The same loader read the debt, then searched, and loaded what was at that path by then.
//   - A later command offered that very file, and was refused since the table has its bytes. The first would then have owed nothing either.
//
// Anything else needs `braid forgo`. Whatever a bounded record leaves out makes it harder to pay, and never easier.
// See journal/debts.md.

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

const (
	// MostWithin bounds Unsearched.Within.
	MostWithin = 64
	// mostOwedFiles keeps a debt's hashes to some 100 KB. Beyond it, the largest parts have only their digests.
	mostOwedFiles = 4096
	// mostOwedParts is six weeks of hourly partitions. Beyond it, a part stands for a date.
	mostOwedParts = 1024
	// mostOwedNames is how many files a debt can name in messages, and longestOwedName is how many bytes of each.
	mostOwedNames, longestOwedName = 256, 512
)

// A Debt is what one open command owes, or all the failed commands of one loader.
type Debt struct {
	// Loader is empty if the command gave no name. Then nothing is paid by its path.
	Loader string `cbor:"1,keyasint,omitempty"`
	// Known says how much an open command has told.
	Known knowledge  `cbor:"2,keyasint,omitempty"`
	Parts []OwedPart `cbor:"3,keyasint,omitempty"` // the oldest first
}

// A knowledge ranks what a command has told of its files. Only a higher one replaces it, so a late notice changes nothing.
type knowledge int

const (
	byArguments knowledge = iota + 1
	bySearch
	byReading
	// byOffer is the verdict of BeginLoad, which has compared the files' bytes with the table's.
	byOffer
)

// An OwedPart is what one command owes to one partition.
type OwedPart struct {
	// Partition may lack some columns, which may then have any value.
	Partition string `cbor:"1,keyasint,omitempty"`
	// Folder holds all that the command found of the partition.
	Folder string `cbor:"2,keyasint,omitempty"`
	// Run is the command. It is empty if the part stands for earlier commands too.
	Run piece.Owner `cbor:"3,keyasint,omitempty"`
	// Appends and Replaces are the command's flags.
	Appends  bool `cbor:"4,keyasint,omitempty"`
	Replaces bool `cbor:"5,keyasint,omitempty"`
	// Checked is a version of the table that lacked the files. Noted is the first position of the site's log that has the part.
	Checked int64 `cbor:"6,keyasint,omitempty"`
	Noted   int64 `cbor:"7,keyasint,omitempty"`

	Files      []OwedFile   `cbor:"8,keyasint,omitempty"`
	Unsearched []Unsearched `cbor:"9,keyasint,omitempty"`
	// Unlisted counts the files that had no room in Files. Only a command that finds the whole set again pays for those.
	Unlisted int `cbor:"10,keyasint,omitempty"`
	// Paths and Versions are digests of that set, which has the files that were not owed too.
	Paths    uint64 `cbor:"11,keyasint,omitempty"`
	Versions uint64 `cbor:"12,keyasint,omitempty"`
	// Unknown says that it owes files of which there is no record, so nothing pays it.
	Unknown bool `cbor:"13,keyasint,omitempty"`
	// Failed is the table's next version, as the site saw it when the command failed.
	Failed int64 `cbor:"14,keyasint,omitempty"`
	// Why tells the user of an unknown debt that no command has left.
	Why string `cbor:"15,keyasint,omitempty"`
	// Doubles says that such a debt stands for rows which the table may have twice, and not for rows that it lacks.
	Doubles bool `cbor:"16,keyasint,omitempty"`

	// page is the number of the debtPage that it was read from, or 0 if it is new.
	page int
}

// An OwedFile is one version of one file. Its hashes take in its partition.
type OwedFile struct {
	Path uint64 `cbor:"1,keyasint"`
	// Version stands for its path and bytes or, if it was never read, for its Fingerprint.Stamp.
	Version uint64 `cbor:"2,keyasint"`
	Name    string `cbor:"3,keyasint,omitempty"` // for messages
}

// An Unsearched is a file or folder that may hold rows, and that a command has not searched or cannot load.
type Unsearched struct {
	// Within has hashes of its real path, and of the folders from which a search reaches it.
	Within []uint64 `cbor:"1,keyasint,omitempty"`
	Name   string   `cbor:"2,keyasint,omitempty"` // for messages
	// Present says that it was there, and is no debris. So if a search from above no longer meets it, its rows have gone unloaded.
	Present bool `cbor:"3,keyasint,omitempty"`
}

// paidBy has the hashes of the paths of which a later search must have found all of one.
func (u Unsearched) paidBy() []uint64 {
	if u.Present {
		return u.Within[:min(1, len(u.Within))]
	}
	return u.Within
}

// A Finding is what a loader knows of one partition.
type Finding struct {
	// Partition may lack columns that are not known, and is empty if none is.
	Partition string `cbor:"Partition"`
	// Folder is the lowest that holds all the rest. With neither files nor paths, it is not known what the partition is owed.
	Folder string `cbor:"Folder"`
	// Listed has the newest files first.
	Listed     []FoundFile  `cbor:"1,keyasint,omitempty"`
	Unsearched []Unsearched `cbor:"2,keyasint,omitempty"`

	_ struct{} `retired:"Changed,Files,Paths,Unsure,Written"`
}

// A FoundFile has a file's hashes as its Fingerprint would.
type FoundFile struct {
	Path  uint64 `cbor:"1,keyasint"`
	Stamp uint64 `cbor:"2,keyasint"`
	// Content is set once it has been read.
	Content piece.ID `cbor:"3,keyasint,omitzero"`
	Name    string   `cbor:"4,keyasint,omitempty"` // for messages
}

func (f FoundFile) isRead() bool { return f.Content != piece.ID{} }

// mark hashes something that is known of a file together with its partition, since a link can put one file into either of two.
func mark(partition string, number uint64, content []byte) uint64 {
	return xxh3.HashSeed(append([]byte(partition+"\x00"), content...), number)
}

func (f FoundFile) pathIn(partition string) uint64 { return mark(partition, f.Path, nil) }

func (f FoundFile) stampIn(partition string) uint64 {
	return mark(partition, f.Path, binary.BigEndian.AppendUint64(nil, f.Stamp))
}

func (f FoundFile) bytesIn(partition string) uint64 { return mark(partition, 0, f.Content[:]) }

func (f FoundFile) versionIn(partition string) uint64 {
	if !f.isRead() {
		return f.stampIn(partition)
	}
	return mark(partition, f.Path, f.Content[:])
}

// asFound describes a source as it lay at one of its paths.
func (s Source) asFound(path uint64) FoundFile {
	return FoundFile{Path: path, Stamp: s.Fingerprint.Stamp, Content: s.content(), Name: s.Path}
}

func (s Source) asOffered() FoundFile { return s.asFound(cmp.Or(s.Fingerprint.Paths...)) }

// findingsOf groups sources by their partitions.
func findingsOf(sources []Source) (found []Finding) {
	places := map[string]int{}
	for _, s := range sources {
		i, known := places[s.Partition]
		if !known {
			i, places[s.Partition], found = len(found), len(found), append(found, Finding{Partition: s.Partition})
		}
		found[i].Folder, found[i].Listed = CommonFolder(found[i].Folder, s.Path), append(found[i].Listed, s.asOffered())
	}
	return found
}

// CommonFolder gives the lowest folder that holds a file and, unless that is empty, another folder.
func CommonFolder(folder, file string) string {
	folder = cmp.Or(folder, path.Dir(file))
	for folder != path.Dir(folder) && !strings.HasPrefix(file, folder+"/") {
		folder = path.Dir(folder)
	}
	return folder
}

// An inventory has the marks of some loaded files, each with the last version of the table that brought such a file.
type inventory map[uint64]int64

func (v inventory) add(sources []Source, since int64) {
	for _, s := range sources {
		if s.Fingerprint.Tombstone {
			continue
		}
		marks := []uint64{s.asOffered().versionIn(s.Partition), s.asOffered().bytesIn(s.Partition)}
		for _, path := range s.Fingerprint.Paths { // a heal adds one
			marks = append(marks, s.asFound(path).versionIn(s.Partition), s.asFound(path).stampIn(s.Partition))
		}
		for _, mark := range marks {
			v[mark] = max(v[mark], since)
		}
	}
}

// lacks reports whether a command would load a file. Without --append it never loads bytes that the partition has.
func (v inventory) lacks(run Run, partition string, f FoundFile) bool {
	moved := f.isRead() && !run.Appends && v[f.bytesIn(partition)] > 0
	return !moved && v[f.versionIn(partition)] == 0
}

// pay takes out the files that the table has gained since they were found to be owed.
func (v inventory) pay(d Debt) Debt {
	return d.each(func(part OwedPart) OwedPart {
		part.Files = Except(part.Files, func(f OwedFile) bool { return v[f.Version] > part.Checked })
		return part
	})
}

// Except leaves the list as it is, since records share theirs.
func Except[T any](list []T, goes func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), goes)
}

// coarser has the ways to group partitions, from the finest on.
var coarser = []func(partition string) string{func(name string) string { return name }, dateOf, func(string) string { return "" }}

// groupingOf gives the finest of those that makes no more than so many groups.
func groupingOf(partitions []string, most int) func(partition string) string {
	for _, groupOf := range coarser {
		groups := map[string]bool{}
		for _, name := range partitions {
			if groups[groupOf(name)] = true; len(groups) > most {
				break
			}
		}
		if len(groups) <= most {
			return groupOf
		}
	}
	return coarser[len(coarser)-1]
}

// debtOf gives what a command owes for what it has found. The test says which files a version of the table lacked.
func debtOf(run Run, known knowledge, found []Finding, checked int64, lacks func(partition string, f FoundFile) bool) Debt {
	var owed []Finding
	var partitions []string
	for _, f := range found {
		isBare := len(f.Listed)+len(f.Unsearched) == 0
		if f.Listed = Except(f.Listed, func(file FoundFile) bool { return !lacks(f.Partition, file) }); isBare || len(f.Listed)+len(f.Unsearched) > 0 {
			owed, partitions = append(owed, f), append(partitions, f.Partition)
		}
	}
	groupOf := groupingOf(partitions, mostOwedParts)
	d, digests, places := Debt{Loader: run.LoaderName, Known: known}, digestsOf(found, groupOf, func(setDigest) {}), map[string]int{}
	for _, f := range owed {
		group := groupOf(f.Partition)
		if _, begun := places[group]; !begun {
			all := digests[group]
			part := OwedPart{Partition: group, Run: run.Announcement, Appends: run.Appends, Replaces: run.Replaces, Checked: checked, Paths: all.paths, Versions: all.versions}
			if all.unread {
				part.Versions = all.stamps
			}
			places[group], d.Parts = len(d.Parts), append(d.Parts, part)
		}
		d.Parts[places[group]].add(f)
	}
	return d.bounded()
}

func (p *OwedPart) add(f Finding) {
	for p.Folder = CommonFolder(p.Folder, f.Folder+"/"); len(p.Folder) > longestOwedName; {
		p.Folder = path.Dir(p.Folder)
	}
	for _, file := range f.Listed {
		p.Files = append(p.Files, OwedFile{file.pathIn(f.Partition), file.versionIn(f.Partition), shortName(file.Name)})
	}
	for _, u := range f.Unsearched {
		u.Name = shortName(u.Name)
		p.Unsearched = append(p.Unsearched, u)
	}
	p.Unknown = p.Unknown || len(f.Listed)+len(f.Unsearched) == 0
}

func shortName(name string) string {
	if len(name) <= longestOwedName {
		return name
	}
	return "..." + strings.ToValidUTF8(name[len(name)-longestOwedName:], "")
}

// unknownIn is the debt of a load that has only its partitions on record.
func unknownIn(partitions []string) (d Debt) {
	for _, name := range Brief(partitions) {
		d.Parts = append(d.Parts, OwedPart{Partition: name, Unknown: true})
	}
	return d
}

// each changes every part, and leaves out those that then owe nothing.
func (d Debt) each(change func(OwedPart) OwedPart) Debt {
	parts := slices.Grow([]OwedPart(nil), len(d.Parts))
	for _, part := range d.Parts {
		if part = change(part); part.size() > 0 {
			parts = append(parts, part)
		}
	}
	d.Parts = parts
	return d
}

func (d Debt) without(goes func(OwedPart) bool) Debt {
	if slices.ContainsFunc(d.Parts, goes) {
		d.Parts = Except(d.Parts, goes)
	}
	return d
}

// size falls with every payment.
func (d Debt) size() (size int) {
	for _, part := range d.Parts {
		size += part.size()
	}
	return size
}

func (p OwedPart) size() int {
	size := len(p.Files) + len(p.Unsearched) + p.Unlisted
	if p.Unknown {
		size++
	}
	return size
}

func (d Debt) partitions() (names []string) {
	for _, part := range d.Parts {
		names = append(names, part.Partition)
	}
	return names
}

// plus adds a failed command's debt to its loader's. An entry that both have is kept only as the newer, so a command that fails
// every hour for a week does not make the record grow.
func (d Debt) plus(newer Debt) Debt {
	newer.Parts = slices.Clone(newer.Parts)
	places := map[string][]int{}
	for i, part := range newer.Parts {
		places[part.Partition] = append(places[part.Partition], i)
	}
	d = d.each(func(old OwedPart) OwedPart {
		for _, i := range places[old.Partition] {
			if left := old.notIn(newer.Parts[i]); left.size() < old.size() {
				old, newer.Parts[i].Run = left, "" // or the command's next word would take back an earlier one's entry
			}
		}
		return old
	})
	d.Parts = append(d.Parts, newer.Parts...)
	return d.bounded()
}

func (p OwedPart) notIn(other OwedPart) OwedPart {
	if p.Appends != other.Appends || p.Replaces != other.Replaces {
		return p
	}
	versions := map[uint64]bool{}
	for _, f := range other.Files {
		versions[f.Version] = true
	}
	p.Files = Except(p.Files, func(f OwedFile) bool { return versions[f.Version] })
	p.Unsearched = Except(p.Unsearched, func(u Unsearched) bool {
		return slices.ContainsFunc(other.Unsearched, func(v Unsearched) bool { return slices.Equal(u.paidBy(), v.paidBy()) })
	})
	if other.Unlisted > 0 && p.Versions == other.Versions {
		p.Unlisted = 0
	}
	holdsAsLong := other.Unknown && (p.Why == "" || other.Why != "") && (!p.Doubles || other.Doubles)
	p.Unknown = p.Unknown && !holdsAsLong
	return p
}

// bounded gives up detail until the debt fits its limits.
func (d Debt) bounded() Debt {
	d.Parts = slices.Clone(d.Parts)
	if len(d.Parts) > 2*mostOwedParts {
		oldest := len(d.Parts) - mostOwedParts
		d.Parts = append(unknownIn(Debt{Parts: d.Parts[:oldest]}.partitions()).Parts, d.Parts[oldest:]...)
	}
	var bySize []*OwedPart
	for i := range d.Parts {
		bySize = append(bySize, &d.Parts[i])
	}
	slices.SortStableFunc(bySize, func(a, b *OwedPart) int {
		return cmp.Compare(len(a.Files)+len(a.Unsearched), len(b.Files)+len(b.Unsearched))
	})
	entries, names := 0, 0
	for _, part := range bySize {
		if entries += len(part.Files) + len(part.Unsearched); entries > mostOwedFiles {
			part.Files, part.Unlisted, part.Unsearched = nil, part.Unlisted+len(part.Files), around(part.Unsearched)
		}
		part.Files = slices.Clone(part.Files)
		for i := range part.Files {
			if names >= mostOwedNames {
				part.Files[i].Name = ""
			} else if part.Files[i].Name != "" {
				names++
			}
		}
	}
	return d
}

// around gives one entry for several, which only a search from above them all pays.
func around(all []Unsearched) []Unsearched {
	if len(all) == 0 {
		return nil
	}
	one := all[0]
	for _, u := range all[1:] {
		one.Present = one.Present || u.Present
		one.Within = Except(one.Within, func(folder uint64) bool { return !slices.Contains(u.Within, folder) })
	}
	return []Unsearched{one}
}
