package ledger

// This file remembers the statements that have written to a SQL table without some of their input.
//
// Their segments cannot carry that mark alone. Bounds and partitions describe the rows that a segment has, and say nothing of those
// that it lacks. And a statement that finds no rows has no segment.

import (
	"context"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// partialWritesBytes bounds them in a log's head. What is left out for that marks more queries, and never fewer.
const partialWritesBytes = 32 << 10

// A partialWrite is one such statement. It names partitions as Edit.Replaces does, so an empty name is the whole table.
type partialWrite struct {
	Without []Shortfall `cbor:"1,keyasint"`
	// Within selects the partitions that the missing input could have changed.
	Within string `cbor:"2,keyasint,omitempty"`
	// Until has those that it did change, and that have not been overwritten since. It ends with the last of them.
	Until []string `cbor:"3,keyasint"`
}

type partialWrites []partialWrite

// after gives those that stand once a job has made an edit.
func (all partialWrites) after(j Job, edit Edit) partialWrites {
	added := edit.partitionsAdded()
	ended := edit.Replaces
	if j.Does(Rewrite) { // the rows that it writes back lack what they lacked
		var writtenBack selectors
		writtenBack.add(1, added)
		ended = except(ended, func(name string) bool { return writtenBack.newest(name) != 0 })
	}
	next := all.less(ended)
	// A rewrite is also partial if it has only read this table's partial rows. A mark of its own would outlast theirs.
	if len(j.Partial) == 0 || j.Does(Compact) || j.Does(Rewrite) && !j.AllowPartial && len(except(j.Partial, all.have)) == 0 {
		return next
	}
	own := partialWrite{Without: partialOf(nil, []Table{{Partial: j.Partial}}), Until: unionOf(added, edit.Replaces)}
	if j.Does(OverwriteNamed) {
		own.Within = strings.Join(j.Writes.Named, "/")
	}
	if own.Within != "" || len(own.Until) == 0 {
		own.Until = []string{own.Within}
	}
	return append(next, own).bounded()
}

func unionOf(some, others []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, others))))
}

func (all partialWrites) have(s Shortfall) bool {
	return slices.ContainsFunc(all, func(w partialWrite) bool { return slices.Contains(w.Without, s) })
}

// less gives those that stand once some partitions have been overwritten.
func (all partialWrites) less(partitions []string) (left partialWrites) {
	var overwritten selectors
	overwritten.add(1, partitions)
	for _, w := range all {
		if w.Until = except(w.Until, func(name string) bool { return overwritten.newest(name) != 0 }); len(w.Until) > 0 {
			left = append(left, w)
		}
	}
	return left
}

// bounded merges the oldest into one of the whole table, in place.
func (all partialWrites) bounded() partialWrites {
	for len(kv.Encode(all)) > partialWritesBytes {
		if len(all) == 1 {
			all[0].Until = []string{all[0].Within}
			break
		}
		all[1] = partialWrite{Without: partialOf(all[0].Without, []Table{{Partial: all[1].Without}}), Until: unionOf(all[0].Until, all[1].Until)}
		all = all[1:]
	}
	return all
}

// Lacking adds, to some shortfalls, those of the statements whose missing rows might have passed one of some filters. With none it adds all.
func (s *TableSnapshot) Lacking(ctx context.Context, known []Shortfall, filters ...Filter) ([]Shortfall, error) {
	var standIns []piece.Split
	for _, w := range s.log.Partial {
		standIn := piece.Split{Rows: 1}
		for term := range strings.SplitSeq(w.Within, "/") { // it may name any of the columns, in any order
			column := except(s.PartitionBy, func(c piece.Column) bool { return !strings.HasPrefix(term, piece.PartitionTermPrefix(c)) })
			standIn.Stats = append(standIn.Stats, partitionStandIn(column, term).Stats...)
		}
		standIns = append(standIns, standIn)
	}
	if len(standIns) == 0 {
		return known, nil
	}
	places, err := passingAny(ctx, standIns, filters)
	for _, i := range places {
		known = partialOf(known, []Table{{Partial: s.log.Partial[i].Without}})
	}
	return known, err
}
