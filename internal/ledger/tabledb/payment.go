package tabledb

// This file says what a command pays of a debt. It reads and writes nothing.

import (
	"math"
	"slices"
	"sync"
)

// A payment is a command that has loaded all that it found, or has been refused files that the table has.
type payment struct {
	Run
	// seen is a moment from before the command began to search. So no clock is needed to show that it came after a failure.
	seen moment
	// intact says that the table has lost no rows since then, so it still has all the command's files.
	intact bool
	// refused says that it has loaded nothing. Its files are then only those that the table had.
	refused bool

	partitions []string
	// paths and versions have the marks of its files.
	paths, versions map[uint64]bool
	searched        map[uint64]bool
	// marks has the low halves of the versions.
	marks map[uint32]bool
	// sets has the digests of the sets of its files that an earlier command may have found. Few debts need them.
	sets func() map[uint64]bool
}

func paymentOf(n Notice) payment {
	p := payment{Run: n.Run, seen: beginningOf(n.Announcement), paths: map[uint64]bool{}, versions: map[uint64]bool{}, searched: map[uint64]bool{}}
	for _, f := range n.Found {
		for _, file := range f.Listed {
			p.paths[file.pathIn(f.Partition)], p.versions[file.stampIn(f.Partition)], p.versions[file.versionIn(f.Partition)] = true, true, true
		}
		if len(f.Listed) > 0 {
			p.partitions = append(p.partitions, f.Partition)
		}
	}
	p.marks = make(map[uint32]bool, len(p.versions))
	for version := range p.versions {
		p.marks[uint32(version)] = true
	}
	p.sets = sync.OnceValue(func() map[uint64]bool {
		sets := map[uint64]bool{}
		for _, groupOf := range coarser {
			digestsOf(n.Found, groupOf, func(d setDigest) { sets[d.paths], sets[d.stamps], sets[d.versions] = true, true, true })
		}
		return sets
	})
	for _, path := range n.Covered {
		p.searched[path] = true
	}
	return p
}

// A setDigest stands for a set of files. Each of its fields is a sum of their marks.
type setDigest struct {
	paths, stamps, versions uint64
	unread                  bool
}

// digestsOf gives each group's digest. It adds a partition's files from the oldest on, and shows every sum on the way,
// since one of those is the set that an earlier command found if files have only come since.
func digestsOf(found []Finding, groupOf func(string) string, sofar func(setDigest)) map[string]setDigest {
	digests := map[string]setDigest{}
	for _, f := range found {
		group := groupOf(f.Partition)
		d := digests[group]
		for _, file := range slices.Backward(f.Listed) {
			d.paths, d.stamps, d.versions = d.paths+file.pathIn(f.Partition), d.stamps+file.stampIn(f.Partition), d.versions+file.versionIn(f.Partition)
			d.unread = d.unread || !file.isRead()
			sofar(d)
		}
		digests[group] = d
	}
	return digests
}

// pay gives what is left of a debt.
func (p payment) pay(d Debt) Debt {
	return d.each(func(part OwedPart) OwedPart {
		if part.Run == p.Announcement {
			return OwedPart{}
		}
		if part.Replaces && !p.Replaces { // a plain load passes over the files that were to be read anew, and leaves the rows that were to go
			return part
		}
		if p.refused && (part.Appends || part.Replaces) { // that command was to load its files even if the table had their bytes
			return part
		}
		read := part.Noted <= int64(p.seen.position)
		repeats := read && d.Loader != "" && d.Loader == p.LoaderName
		// With --append, other bytes at a path are new rows, and no correction. Nor do they stand for rows that were once confirmed.
		byVersion, byPath := read || p.intact, repeats && part.Why == "" && !part.Appends && !p.Appends && !p.refused
		part.Files = Except(part.Files, func(f OwedFile) bool { return byVersion && p.versions[f.Version] || byPath && p.paths[f.Path] })
		if part.Unlisted > 0 && (byVersion && p.sets()[part.Versions] || byPath && p.sets()[part.Paths]) {
			part.Unlisted = 0
		}
		// A folder that has been rotated away, or is not mounted, is searched too. So it must have given files of the partition.
		if repeats && len(part.Unsearched) > 0 && slices.ContainsFunc(p.partitions, func(found string) bool { return selects(part.Partition, found) }) {
			part.Unsearched = Except(part.Unsearched, func(u Unsearched) bool {
				return slices.ContainsFunc(u.paidBy(), func(path uint64) bool { return p.searched[path] })
			})
		}
		return part
	})
}

// marks gives the value of Load.OwedMarks. They spare each success reading the debts of all other loaders that are running.
func (d Debt) marks() []uint32 {
	marks := []uint32{0} // so that a debt without files has one
	for _, part := range d.Parts {
		if part.Unlisted > 0 || len(marks)+len(part.Files) > mostContents {
			return nil
		}
		for _, f := range part.Files {
			marks = append(marks, uint32(f.Version))
		}
	}
	return marks
}

// mayPayAny reports whether it may reduce another loader's debt that has these marks. Only the very same files can do that.
func (p payment) mayPayAny(marks []uint32) bool {
	return len(marks) == 0 || slices.ContainsFunc(marks, func(mark uint32) bool { return p.marks[mark] })
}

// missed reports whether the command would have paid more of its loader's debt if it had begun later.
func (p payment) missed(left Debt) bool {
	p.seen.position = math.MaxInt64
	return left.Loader != "" && left.Loader == p.LoaderName && p.pay(left).size() < left.size()
}
