package tabledb

// This file answers questions about a table's loads without going through them all.
//
// Each function gives a part of Table.Loads that is enough for some kind of question, and the caller goes through that part as it
// would through the whole. If the table has no index, or a caller has given it other loads, the part is the whole.

import (
	"crypto/sha256"
	"iter"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/decide/await"
)

// A loadIndex is of one version's loads. Its slices only grow at their ends, so it also serves the versions back to since.
type loadIndex struct {
	loads []Load
	since int64
	// marks is in the order of the loads. To go through a million takes under a millisecond, and a map would take five times the memory.
	marks []markedLoad
	// typical has the loads that typicalLoads gives, and typicalAt their places.
	typical   []Load
	typicalAt []int
}

type markedLoad struct{ mark, place uint32 }

// These stand beside the hashes of a load's files and partitions. A hash that happens to equal one only finds a load too many.
const attachedMark, sampledMark = 0, 1

func partitionMark(name string) uint32 { return uint32(xxh3.HashString(name)) }

type indexBuilder struct {
	loadIndex
	kinds map[[sha256.Size]byte]loadKind
}

// A loadKind has the number of its loads, and when the first arrived.
type loadKind struct {
	loads    int
	earliest time.Time
}

func newIndexBuilder(since int64) *indexBuilder {
	return &indexBuilder{loadIndex{since: since}, map[[sha256.Size]byte]loadKind{}}
}

// extend takes loads that begin with those which it has.
func (b *indexBuilder) extend(loads []Load) {
	for place := len(b.loads); place < len(loads); place++ {
		load := &loads[place]
		add := func(marks ...uint32) {
			for _, mark := range marks {
				b.marks = append(b.marks, markedLoad{mark, uint32(place)})
			}
		}
		add(load.Marks...)
		add(load.Contents...)
		add(load.RowMarks...)
		add(load.Names...)
		add(load.FileMarks...)
		for _, p := range load.Partitions {
			if add(partitionMark(p.Name)); len(load.FileMarks) == 0 {
				add(unindexedMark(p.Name))
			}
		}
		if load.IsAttached() {
			add(attachedMark)
		}
		if len(load.Marks) >= mostMarks || load.Members > 0 {
			add(sampledMark)
		}
		arrivals := Unfolded(loads[place : place+1])
		for i := range arrivals {
			b.addIfTypical(&arrivals[i], place)
		}
	}
	b.loads = loads
}

func (b *indexBuilder) addIfTypical(load *Load, place int) {
	name, arrived := load.kind(), arrivalOf(*load)
	kind := b.kinds[name]
	isEarliest := kind.loads == 0 || arrived.Before(kind.earliest)
	if isEarliest {
		kind.earliest = arrived
	}
	if kind.loads++; isEarliest || kind.loads <= await.ManyDeliveries {
		b.typical, b.typicalAt = append(b.typical, *load), append(b.typicalAt, place)
	}
	b.kinds[name] = kind
}

// kind is the same for loads that have come the same way, into the same partitions, and lack the same columns.
func (l *Load) kind() [sha256.Size]byte {
	text := strconv.AppendBool(make([]byte, 0, 128), l.IsAttached())
	write := func(field byte, word string) {
		text = append(append(strconv.AppendInt(append(text, field), int64(len(word)), 10), ':'), word...)
	}
	write('s', string(l.Site))
	write('o', string(l.Origin()))
	for _, site := range l.HeldBy {
		write('h', string(site))
	}
	for _, name := range l.Corrects {
		write('c', name)
	}
	for _, column := range l.Hidden {
		write('d', column)
	}
	for _, p := range l.Partitions {
		write('p', p.Name)
		text = strconv.AppendBool(strconv.AppendBool(text, p.Rows > 0), p.HasTrueRows())
	}
	return sha256.Sum256(text)
}

// isPrefix reports whether some loads are the first of others, in the very same memory.
func isPrefix(some, all []Load) bool {
	return len(some) == 0 || len(some) <= len(all) && &some[0] == &all[0]
}

func isIndexed(t Table) bool { return t.index != nil && isPrefix(t.Loads, t.index.loads) }

// committedBy counts the loads that a version has, of some that are in order.
func committedBy(loads []Load, version int64) int {
	return sort.Search(len(loads), func(i int) bool { return loads[i].Since > version })
}

// typicalLoads is enough to tell which sites have rows in which partitions, and when the first of them arrived, and whether they came piece by piece.
// It has the first three loads of each kind, and any later one whose clock says that it came sooner. So a day's 288 batches at a site are three loads.
func typicalLoads(t Table) []Load {
	if !isIndexed(t) {
		return t.Loads
	}
	return slices.Clip(t.index.typical[:sort.SearchInts(t.index.typicalAt, len(t.Loads))])
}

// recentLoads has all that have brought a partition, or have had one brought back, after a version.
func recentLoads(t Table, version int64) []Load {
	if !isIndexed(t) {
		return t.Loads
	}
	first := committedBy(t.Loads, version)
	isBack := func(p Partition) bool { return p.Since > version }
	for i := 0; i < first && version < t.index.since; i++ {
		if slices.ContainsFunc(t.Loads[i].Partitions, isBack) {
			first = i
		}
	}
	return t.Loads[first:]
}

// UnfoldedSince is Unfolded for all the loads that may have brought rows after a version. It spares the older folds.
func UnfoldedSince(t Table, version int64) []Load { return Unfolded(recentLoads(t, version)) }

// loadsMarked has all with one of some marks.
func loadsMarked(t Table, marks ...uint32) (loads []Load) {
	if !isIndexed(t) {
		return t.Loads
	}
	last := len(t.Loads)
	for m := range t.index.newestWith(marks) {
		if place := int(m.place); place < last {
			loads, last = append(loads, t.Loads[place]), place
		}
	}
	slices.Reverse(loads)
	return loads
}

// newestWith goes through the entries that have one of some marks, from the newest load on.
func (x *loadIndex) newestWith(marks []uint32) iter.Seq[markedLoad] {
	return func(yield func(markedLoad) bool) {
		var mayBe [1 << 10]uint64 // a bit for each value of a mark's low half
		wanted := make(map[uint32]bool, len(marks))
		for _, mark := range marks {
			mayBe[uint16(mark)/64] |= 1 << (mark % 64)
			wanted[mark] = true
		}
		for _, m := range slices.Backward(x.marks) {
			if mayBe[uint16(m.mark)/64]&(1<<(m.mark%64)) != 0 && wanted[m.mark] && !yield(m) {
				return
			}
		}
	}
}

// LoadsIn has all with one of some partitions.
func LoadsIn(t Table, partitions scope) []Load {
	var marks []uint32
	for name := range partitions {
		marks = append(marks, partitionMark(name))
	}
	return loadsMarked(t, marks...)
}

// LoadsLike has all that relatedFiles might choose for an offer: those of its partitions, those whose
// records show one of its paths, files or rows, and those whose records show only a sample of theirs.
func LoadsLike(t Table, offer Offer) []Load {
	marks := []uint32{sampledMark}
	for _, s := range offer.Sources {
		marks = append(marks, s.contentMark())
		for _, hash := range slices.Concat(s.Fingerprint.Paths, s.Fingerprint.Sample) {
			marks = append(marks, uint32(hash))
		}
	}
	offer.types = typesOf(t)
	offered, replaced := offer.partitions(), offer.types.Set(offer.Replace...)
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			if offered.Has(p.Name) || replaced.Covers(p.Name) {
				marks = append(marks, partitionMark(p.Name))
			}
		}
	}
	return loadsMarked(t, marks...)
}
