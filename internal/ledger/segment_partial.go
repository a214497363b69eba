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
	"braid/internal/ledger/tabledb"
)

// partialWritesBytes bounds them in a log's head. What is left out for that marks more queries, and never fewer.
const partialWritesBytes = 32 << 10

// A partialWrite is one such statement. It names partitions as Edit.Replaces does, so an empty name is the whole table.
type partialWrite struct {
	Without []tabledb.Shortfall `cbor:"1,keyasint"`
	// Within selects the partitions that the missing input could have changed.
	Within string `cbor:"2,keyasint,omitempty"`
	// Until has those that it did change, and that have not been overwritten since. It ends with the last of them.
	Until []string `cbor:"3,keyasint"`
	// Query is set if the statement named no partition. Its missing rows may then belong to other partitions than those of Until, so only an
	// overwrite with the same query counts, which writes those too. It and Text are from queryDigests, and are zero in a head of disk format 9.
	Query piece.ID `cbor:"4,keyasint,omitzero"`
	Text  piece.ID `cbor:"5,keyasint,omitzero"`
}

type partialWrites []partialWrite

// after gives those that stand once a job has made an edit.
func (all partialWrites) after(j Job, edit Edit) partialWrites {
	next := all.less(j, edit)
	// A rewrite is also partial if it has only read this table's partial rows. A mark of its own would outlast theirs.
	if len(j.Partial) == 0 || j.Does(Compact) || j.Does(Rewrite) && !j.AllowPartial && len(tabledb.Except(j.Partial, all.have)) == 0 {
		return next
	}
	own := partialWrite{Without: partialOf(nil, []tabledb.Table{{Partial: j.Partial}}), Until: everywhere}
	if added := edit.partitionsAdded(); j.Does(OverwriteNamed) {
		own.Within = strings.Join(j.Writes.Named, "/")
		own.Until = []string{own.Within}
	} else if len(added) > 0 && !j.Does(Rewrite) {
		own.Until = added
		own.Query, own.Text = queryDigests(j)
	}
	return append(next, own).bounded()
}

// queryDigests gives two digests, either of which shows that two statements have the same query over the same outputs and SQL tables.
// A staging table that has changed may hold fewer partitions, so a query on it is another query. The first goes by the revisions of views
// and macros, and holds between a CREATE and an INSERT. The second goes by their text, and so holds after a view is created again.
func queryDigests(j Job) (byRevisions, byText piece.ID) {
	var inputs, revisions []string
	for name, input := range j.Inputs {
		if input == j.TableID() {
			continue
		}
		inputs = append(inputs, string(input))
		for _, pin := range tabledb.Except(j.Pin, func(pin tabledb.Pin) bool { return pin.Table != name }) {
			inputs = append(inputs, fmt.Sprint(input, " ", pin.Version))
		}
	}
	target, _ := j.TableKey()
	for _, use := range tabledb.Except(j.Uses, func(use Use) bool { return use.Key == target }) {
		revisions = append(revisions, fmt.Sprint("revision ", use.Revision))
	}
	if byRevisions = parseWrite(j.Spec).query; len(inputs)+len(revisions) > 0 {
		byRevisions = piece.Name(byRevisions.String(), unionOf(inputs, revisions))
	}
	return byRevisions, piece.Name(j.Query(), j.TimeZone, unionOf(inputs, nil))
}

func unionOf(some, others []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, others))))
}

func (all partialWrites) have(s tabledb.Shortfall) bool {
	return slices.ContainsFunc(all, func(w partialWrite) bool { return slices.Contains(w.Without, s) })
}

// less gives those that a statement has not made good.
func (all partialWrites) less(j Job, edit Edit) (left partialWrites) {
	if len(all) == 0 {
		return nil
	}
	var cleared selectors
	cleared.add(1, clearedBy(j.Spec, edit.Replaces))
	query, text := queryDigests(j)
	for _, w := range all {
		if w.Query == (piece.ID{}) || w.Query == query || w.Text == text {
			w.Until = tabledb.Except(w.Until, cleared.selects)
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
	both := partialWrite{Without: partialOf(w.Without, []tabledb.Table{{Partial: other.Without}}), Until: everywhere}
	if w.Query == other.Query {
		both.Until, both.Query = unionOf(w.Until, other.Until), w.Query
	}
	return both
}

// Lacking adds, to some shortfalls, those of the statements whose missing rows might have passed one of some filters. With none it adds all.
func (s *TableSnapshot) Lacking(ctx context.Context, known []tabledb.Shortfall, filters ...tabledb.Filter) ([]tabledb.Shortfall, error) {
	var standIns []piece.Split
	for _, w := range s.log.Partial {
		standIn := piece.Split{Rows: 1}
		for term := range strings.SplitSeq(w.Within, "/") { // it may name any of the columns, in any order
			column := tabledb.Except(s.PartitionBy, func(c piece.Column) bool { return !strings.HasPrefix(term, piece.PartitionTermPrefix(c)) })
			standIn.Stats = append(standIn.Stats, partitionStandIn(column, term).Stats...)
		}
		standIns = append(standIns, standIn)
	}
	if len(standIns) == 0 {
		return known, nil
	}
	places, err := passingAny(ctx, standIns, filters)
	for _, i := range places {
		known = partialOf(known, []tabledb.Table{{Partial: s.log.Partial[i].Without}})
	}
	return known, err
}
