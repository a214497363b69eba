package compact

// This file decides which segments are worth writing again. Each rule bounds how often a row can be sent for it.

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

const (
	// An output of smallBytes is as large as a usual split, so merging it would save little.
	// Unless it shares a partition with several others, it is merged only below tinyBytes: a query of that partition would gain nothing.
	smallBytes, tinyBytes = 8 << 20, 128 << 10
	// Small outputs are merged once there are manySmall, of which none has more than one part in leastGrowth of their bytes.
	manySmall, leastGrowth = 32, 8
	// An output is written again once one in wastedOneIn of its rows has gone.
	// Readers still decode those rows, which then add a sixth to their work.
	wastedOneIn = 7
	// Or once so many statements have deleted from it, since its readers merge their vectors and its table's log keeps their commits.
	mostVectors = 128
	// One of at most purgedBytes is written again for any row that has gone, but not before it is purgedAfter old.
	purgedBytes, purgedAfter = 64 << 20, 7 * 24 * time.Hour
	// A file may have rows of fewPartitions.
	fewPartitions = 4
	// One compaction takes about batchBytes, so that little is lost if it gives way. Its job's record names at most mostSegments.
	batchBytes, mostSegments = 512 << 20, 4096
)

// An output is what a table still has of one job's.
type output struct {
	ledger.LiveOutput
	age time.Duration
	// doubted says that it may lack rows. It is merged with no other, which would pass the doubt on to their partitions.
	doubted bool
	// whole says that it replaced all of its table, and restricted that some of its values must stay in a region.
	whole, restricted bool
	// movedTo is the family of the move that wrote it, if one did.
	movedTo piece.ID
}

func (o output) sum() (rows, bytes int64) {
	for _, s := range o.Segments {
		rows, bytes = rows+s.Rows(), bytes+s.Bytes()
	}
	return rows, bytes
}

func (o output) bytes() int64 {
	_, bytes := o.sum()
	return bytes
}

// isWasteful reports whether its files should be freed of the rows that have gone.
func (o output) isWasteful() bool {
	rows, bytes := o.sum()
	gone := o.Written - rows
	hasManyVectors := slices.ContainsFunc(o.Segments, func(s ledger.LiveSegment) bool { return len(s.Vectors) >= mostVectors })
	return gone > 0 && (gone*wastedOneIn >= o.Written || hasManyVectors || bytes <= purgedBytes && o.age >= purgedAfter)
}

// isScattered reports whether a query of one partition must read far more of its files than if they were sorted, as a compaction's are.
func (o output) isScattered() bool {
	places := 0
	for _, s := range o.Segments {
		places += len(s.Partitions)
	}
	return o.bytes() > smallBytes && places > fewPartitions*(len(o.Segments)+len(o.partitions()))
}

func (o output) partitions() map[string]bool {
	names := map[string]bool{}
	for _, s := range o.Segments {
		for _, p := range s.Partitions {
			names[p.Name] = true
		}
	}
	return names
}

// A compaction is some segments, and the columns by which to sort their rows.
type compaction struct {
	segments []ledger.SegmentID
	order    []string
	family   piece.ID // at whose homes it writes them, if it is a move
	// indivisible says that a part of it would gain nothing.
	indivisible bool
}

// choose gives a table's next compaction, which has no segments if it needs none.
//
// Outputs that are divided by a key are read at their homes, and so is any output in the order of its own rows. Both homes then
// write the new file from what they have. Only small outputs, and those that must be sorted by partition, cross a link.
func choose(outputs []output, partitionBy []string) compaction {
	for i, o := range outputs {
		switch key := o.Segments[0].DividedBy; {
		case o.isScattered(): // sorting a part of it would leave each partition in as many batches
			return compaction{segments: batchOf(o.bytes(), o), order: partitionBy, indivisible: true}
		case !o.isWasteful():
		case key == "" || slices.Contains(partitionBy, key):
			return compaction{segments: batchOf(batchBytes, o), order: []string{piece.RowColumn}}
		default:
			return compaction{segments: batchOf(batchBytes, o.withChanges(outputs[i+1:])...), order: []string{key}}
		}
	}
	small := mergeable(outputs)
	if key := commonKey(small); key != "" && len(partitionBy) == 0 {
		return compaction{segments: batchOf(batchBytes, small...), order: []string{key}, indivisible: true}
	}
	return compaction{segments: batchOf(batchBytes, small...), order: partitionBy, indivisible: true}
}

// withChanges adds the later and smaller outputs that are divided by the same key, and have no other partitions. So a table that is merged into becomes one output again.
func (o output) withChanges(later []output) []output {
	all := []output{o}
	for _, other := range later {
		if o.canTake(other) && other.Segments[0].DividedBy == o.Segments[0].DividedBy && other.bytes() <= o.bytes() {
			all = append(all, other)
		}
	}
	return all
}

// canTake reports whether another's rows may be written together with its own.
func (o output) canTake(other output) bool {
	partitions := o.partitions()
	return !o.doubted && !other.doubted && !slices.ContainsFunc(slices.Collect(maps.Keys(other.partitions())), func(name string) bool { return !partitions[name] })
}

// commonKey names the column that divides most bytes of some outputs, if one does.
func commonKey(outputs []output) string {
	byKey, all := map[string]int64{}, int64(0)
	for _, o := range outputs {
		byKey[o.Segments[0].DividedBy], all = byKey[o.Segments[0].DividedBy]+o.bytes(), all+o.bytes()
	}
	for key, bytes := range byKey {
		if 2*bytes > all {
			return key
		}
	}
	return ""
}

func smallOnes(outputs []output) (small []output) {
	sharers := map[string]int{}
	for _, o := range outputs {
		for name := range o.partitions() {
			sharers[name]++
		}
	}
	for _, o := range outputs {
		limit := int64(tinyBytes)
		for name := range o.partitions() {
			if sharers[name] >= leastGrowth {
				limit = smallBytes
			}
		}
		if !o.doubted && o.bytes() < limit {
			small = append(small, o)
		}
	}
	return small
}

// mergeable gives as many of the smallest outputs as are worth merging, in the table's order.
func mergeable(outputs []output) []output {
	var sizes []int64
	small := smallOnes(outputs)
	for _, o := range small {
		sizes = append(sizes, o.bytes())
	}
	slices.Sort(sizes)
	sum, largest := int64(0), int64(-1)
	for i, size := range sizes {
		if sum += size; i+1 >= manySmall && size*leastGrowth <= sum {
			largest = size
		}
	}
	return slices.DeleteFunc(small, func(o output) bool { return o.bytes() > largest })
}

func batchOf(room int64, outputs ...output) (ids []ledger.SegmentID) {
	for _, o := range outputs {
		for _, s := range o.Segments {
			if room < 0 || len(ids) == mostSegments {
				return ids
			}
			ids, room = append(ids, s.ID), room-s.Bytes()
		}
	}
	return ids
}
