package ledger

// This file remembers the statements that have written to a SQL table without some of their input.
//
// Their segments cannot carry that mark alone. Bounds and partitions describe the rows that a segment has, and say nothing of those
// that it lacks. And a statement that finds no rows has no segment.

import (
	"context"
	"fmt"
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
	// Query is set if the statement named no partition. Its missing rows may then belong to other partitions than those of Until, so only an
	// overwrite with the same query counts, which writes those too. It is from queryWithSources, and is zero in a head of disk format 9.
	Query piece.ID `cbor:"4,keyasint,omitzero"`
}

type partialWrites []partialWrite

// after gives those that stand once a job has made an edit.
func (all partialWrites) after(j Job, edit Edit) partialWrites {
	next := all.less(j.Spec, edit)
	// A rewrite is also partial if it has only read this table's partial rows. A mark of its own would outlast theirs.
	if len(j.Partial) == 0 || j.Does(Compact) || j.Does(Rewrite) && !j.AllowPartial && len(except(j.Partial, all.have)) == 0 {
		return next
	}
	own := partialWrite{Without: partialOf(nil, []Table{{Partial: j.Partial}}), Until: everywhere}
	if added := edit.partitionsAdded(); j.Does(OverwriteNamed) {
		own.Within = strings.Join(j.Writes.Named, "/")
		own.Until = []string{own.Within}
	} else if len(added) > 0 && !j.Does(Rewrite) {
		own.Until, own.Query = added, queryWithSources(j.Spec)
	}
	return append(next, own).bounded()
}

// queryWithSources is the same for statements that have one query, and the same views, macros and outputs behind its names.
// A staging table that was made anew may hold fewer partitions, so a query on it is another query.
func queryWithSources(s Spec) piece.ID {
	var sources []string
	target, _ := s.TableKey()
	for _, use := range s.Uses {
		if use.Key != target {
			sources = append(sources, fmt.Sprint("revision ", use.Revision))
		}
	}
	for _, job := range s.Inputs {
		if s.Writes == nil || job != s.Writes.Table {
			sources = append(sources, string(job))
		}
	}
	query := parseWrite(s).query
	if len(sources) == 0 {
		return query
	}
	return piece.Name(query.String(), strings.Join(unionOf(sources, nil), ","))
}

func unionOf(some, others []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, others))))
}

func (all partialWrites) have(s Shortfall) bool {
	return slices.ContainsFunc(all, func(w partialWrite) bool { return slices.Contains(w.Without, s) })
}

// less gives those that a statement has not made good.
func (all partialWrites) less(s Spec, edit Edit) (left partialWrites) {
	if len(all) == 0 {
		return nil
	}
	var cleared selectors
	cleared.add(1, clearedBy(s, edit.Replaces))
	query := queryWithSources(s)
	for _, w := range all {
		if w.Query == (piece.ID{}) || w.Query == query {
			w.Until = except(w.Until, cleared.selects)
		}
		if len(w.Until) > 0 && !cleared.selects(w.Within) {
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
		all[1] = all[0].and(all[1])
		all = all[1:]
	}
	return all
}

// and gives one that ends no sooner than either.
func (w partialWrite) and(other partialWrite) partialWrite {
	both := partialWrite{Without: partialOf(w.Without, []Table{{Partial: other.Without}}), Until: everywhere}
	if w.Query == other.Query {
		both.Until, both.Query = unionOf(w.Until, other.Until), w.Query
	}
	return both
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
