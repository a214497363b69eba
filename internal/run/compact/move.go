package compact

// This file moves a SQL table's rows to the homes of the copy that its key comes from (journal/moving-tables.md).
//
// A table that was filled before that copy existed, or on a night when the copy was behind, lies at other sites than each later
// night's changes do. Every MERGE and join would send its rows again, after the last log. A move sends them once, by day.

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/homes"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/keep"
)

const (
	// An output is moved if it has leastMoved bytes, of which one in astrayOneIn lies away from its homes.
	leastMoved, astrayOneIn = 128 << 10, 3
	// A table that was written whole may be so again tonight, until it has outlived a day.
	outlived = 25 * time.Hour
	// firstRetry follows a move that has not finished, and doubles with each in a row.
	firstRetry = 10 * time.Minute
)

// A destination is where one table's rows should lie. It is zero if that is not known.
type destination struct {
	column string
	family piece.ID
	// since is the first commit that jobs read by the column.
	since int64
	// copied is when the copy's newest slice began. A copy yields to the night's jobs, so what was written before then can follow it.
	copied time.Time
}

// destinationsOf goes by the column by which jobs have shuffled most of each table, among those whose source is copied.
func destinationsOf(ctx context.Context, from *ledger.Ledger) (map[tabledb.JobID]destination, error) {
	book := ledger.SlicesOf(from)
	all, err := book.AllSeries(ctx)
	all = slices.DeleteFunc(all, func(s ledger.Series) bool { return s.Copy == nil || s.Stopped != "" })
	if err != nil || len(all) == 0 {
		return nil, err
	}
	keys, err := keep.ReadKeys(ctx, from, from.Now())
	if err != nil {
		return nil, err
	}
	found, most := map[tabledb.JobID]destination{}, map[string]float32{}
	for _, series := range all {
		for _, d := range keys.Uses[tabledb.TableID(series.Table)].Derived {
			if !sqltext.SameName(d.From, series.Copy.Key().Name) || d.Bytes < most[d.Table] {
				continue
			}
			made, err := book.Of(ctx, series.Recipe)
			if err != nil {
				return nil, err
			}
			to := destination{column: d.Column, family: series.Family, since: d.Since}
			for _, slice := range made {
				if slice.Published() && slice.Job.Now.After(to.copied) {
					to.copied = slice.Job.Now
				}
			}
			if !to.copied.IsZero() {
				found[tabledb.JobID(d.Table)], most[d.Table] = to, d.Bytes
			}
		}
	}
	return found, nil
}

// strays lists the outputs that should move.
func (to destination) strays(ctx context.Context, from *ledger.Ledger, outputs []output) (strays []output, _ error) {
	if to.column == "" || len(outputs) == 0 || outputs[0].whole && outputs[0].age < outlived {
		return nil, nil
	}
	family, err := ledger.SlicesOf(from).Homes(ctx, to.family)
	if err != nil {
		return nil, err
	}
	for _, o := range outputs {
		if !to.mayTake(o, from.Now()) {
			continue
		}
		astray := o.bytes()
		if sqltext.SameName(o.Segments[0].DividedBy, to.column) {
			parts, err := from.Copies().PartsOf(ctx, o.Segments[0].Attempt)
			if err != nil {
				return nil, err
			}
			astray = o.bytesAstray(parts, family)
		}
		if astray*astrayOneIn >= o.bytes() {
			strays = append(strays, o)
		}
	}
	return strays, nil
}

// mayTake is false for what a move has written, so that no row is sent twice even if that could not reach its homes.
// An output with many partitions would be scattered by a move, and then sorted again.
func (to destination) mayTake(o output, now time.Time) bool {
	return o.Segments[0].ID.Commit >= to.since && o.movedTo != to.family && now.Add(-o.age).Before(to.copied) &&
		o.bytes() >= leastMoved && len(o.partitions()) <= fewPartitions && !o.restricted
}

func (o output) bytesAstray(parts []piece.Part, family piece.Homes) (bytes int64) {
	for _, s := range o.Segments {
		if homes.IsAstray(family, parts[s.Part]) {
			bytes += s.Bytes()
		}
	}
	return bytes
}

// move takes the newest stray, which will be read for longest. Earlier ones of the same partitions go with it.
// It takes whole outputs, since a reader would cut its keys at the bounds of both halves.
func (to destination) move(strays []output) compaction {
	newest := strays[len(strays)-1]
	var taken []output
	room := mostSegments
	for i, o := range slices.Backward(strays) {
		if i == len(strays)-1 || newest.canTake(o) && len(o.Segments) <= room {
			taken, room = append(taken, o), room-len(o.Segments)
		}
	}
	slices.Reverse(taken)
	return compaction{segments: batchOf(1<<62, taken...), order: []string{to.column}, family: to.family}
}

// moves spaces out those of a table that do not finish, since each has sent its rows in vain.
type moves struct {
	failed int
	dueAt  time.Time
}

func (m moves) areDue(now time.Time) bool { return !now.Before(m.dueAt) }

func (m moves) after(finished bool, now time.Time) moves {
	if finished {
		return moves{}
	}
	return moves{m.failed + 1, now.Add(firstRetry << min(m.failed, mostDoublings))}
}
