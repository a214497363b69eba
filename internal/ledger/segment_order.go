package ledger

// This file keeps a statement from undoing one that was submitted after it.
//
// The log's commits cannot show that. A statement may wait for hours before it pins a version, or fail and be retried days later,
// and by then the commits of those that overtook it may have been compacted. So each table also keeps where its last statements wrote.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	// keptWriteSets is how many statements a table remembers. Each takes the key of the oldest.
	keptWriteSets = 1024
	// writeSetBytes bounds each list of a writeSet, and holds about a month of daily partitions.
	writeSetBytes = 450
	// scansBytes bounds its scans.
	scansBytes = 4 << 10
)

// everywhere selects all partitions. It stands for whatever is not remembered, which can only fail more statements.
var everywhere = []string{""}

// A writeSet says where one statement has added rows, and where it has replaced them, by selectors as in Edit.Replaces.
type writeSet struct {
	Seq      int64    `cbor:"1,keyasint"`
	Added    []string `cbor:"2,keyasint,omitempty"`
	Replaced []string `cbor:"3,keyasint,omitempty"`
	// Rewrites marks a DELETE, UPDATE or MERGE. Even one that found no rows would have changed any that its Scans pass. With no scans, all pass.
	Rewrites bool         `cbor:"4,keyasint,omitempty"`
	Scans    []storedScan `cbor:"5,keyasint,omitempty"`
}

// A storedScan is as much of a piece.Scan as judges a partition.
type storedScan struct {
	Columns  []piece.Column `cbor:"1,keyasint"`
	Keep     string         `cbor:"2,keyasint,omitempty"`
	TimeZone string         `cbor:"3,keyasint,omitempty"`
}

func (e Edit) writeSet(seq int64) writeSet {
	return writeSet{Seq: seq, Added: abridged(e.partitionsAdded()), Replaced: abridged(e.takesFrom())}
}

func (w Written) writeSetOf(ctx context.Context, j Job) (writeSet, error) {
	set := w.writeSet(j.Turn())
	if set.Rewrites = j.Does(Rewrite); !set.Rewrites || len(j.PartitionBy()) == 0 || w.Scans == nil {
		return set, nil
	}
	scans, err := w.Scans(ctx)
	for _, scan := range scans {
		set.Scans = append(set.Scans, storedScan{scan.Columns, scan.Keep, scan.TimeZone})
	}
	if len(kv.Encode(set.Scans)) > scansBytes {
		set.Scans = nil
	}
	return set, err
}

// writeOrder is the part of a logHead that goes with the write sets.
type writeOrder struct {
	// Sets counts those that were ever written. It is 0 in a head of disk format 8 or less.
	Sets int64 `cbor:"1,keyasint,omitempty"`
	// Forgotten is the greatest Job.Seq of those that count as having written everywhere: the overwritten ones, and a CREATE OR REPLACE.
	Forgotten int64 `cbor:"2,keyasint,omitempty"`
	// Last is the greatest Job.Seq of all.
	Last int64 `cbor:"3,keyasint,omitempty"`
}

func writeSetPrefix(table tabledb.JobID) string { return logPrefixOf(table) + "wrote/" }

func (h logHead) forgotten() int64 {
	if h.Order.Sets == 0 {
		return h.Seq
	}
	return h.Order.Forgotten
}

// keepOrder says why a statement must fail, or else notes where it writes.
func (h *logHead) keepOrder(t *txn, j Job, w Written) (reason string, _ error) {
	if j.Does(Compact) {
		return "", nil
	}
	if overtaken, err := h.isOvertaken(t, j, w); err != nil {
		return "", err
	} else if overtaken {
		return fmt.Sprintf("a statement that was submitted later has written to table %s, and this one may undo that "+
			"(if its SQL is still right, submit it under a new request id)", j.Writes.Key), nil
	}
	set, err := w.writeSetOf(t.Ctx, j)
	if err != nil {
		return "", err
	}
	return "", h.noteWrite(t, set)
}

// noteWrite must come before the statement raises the head's Seq. The guard on the head covers the write sets.
func (h *logHead) noteWrite(t *txn, set writeSet) error {
	var oldest writeSet
	key := fmt.Sprint(writeSetPrefix(h.table), h.Order.Sets%keptWriteSets)
	if _, err := t.Get(key, &oldest); err != nil {
		return err
	}
	h.Order.Forgotten = max(h.forgotten(), oldest.Seq)
	h.Order.Sets++
	h.Order.Last = max(h.Order.Last, set.Seq)
	t.Put(key, set)
	return nil
}

// abridged takes columns out of the names until they fit, so that a day's hours or depots become that day. Each time, it takes the one that leaves the fewest.
func abridged(names []string) []string {
	for len(strings.Join(names, "/")) > writeSetBytes {
		var fewest []string
		for column := range strings.Count(names[0], "/") + 1 {
			shorter := map[string]bool{}
			for _, name := range names {
				terms := strings.Split(name, "/")
				at := min(column, len(terms)-1)
				shorter[strings.Join(slices.Delete(terms, at, at+1), "/")] = true
			}
			if fewest == nil || len(shorter) <= len(fewest) {
				fewest = slices.Sorted(maps.Keys(shorter))
			}
		}
		names = fewest
	}
	return names
}

// writesAfter gives the write sets of the statements that were submitted after seq.
func (h logHead) writesAfter(t *txn, seq int64) ([]writeSet, error) {
	stored, err := t.List(writeSetPrefix(h.table))
	if err != nil {
		return nil, err
	}
	sets := append(make([]writeSet, len(stored)), writeSet{Seq: h.forgotten(), Added: everywhere, Replaced: everywhere})
	if len(stored) == 0 { // this very write begins the log, with the creator's rows
		sets = append(sets, writeSet{Seq: h.Seq, Added: everywhere})
	}
	for i, record := range stored {
		if err := kv.Decode(record.Value, &sets[i]); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(sets, func(set writeSet) bool { return set.Seq <= seq }), nil
}

// isOvertaken reports whether a job's edit must not follow those of later statements. An insert that has been open all along is concurrent
// with those, and may follow any. One that had ended is not: its rows would come after the statement that was meant to take them out.
// Nor is a MERGE that happens only to add rows, since it may have found no match just because of a later DELETE.
func (h logHead) isOvertaken(t *txn, j Job, w Written) (bool, error) {
	if max(h.Seq, h.Order.Last) <= j.Seq || j.Does(Append) && !j.Reopened {
		return false, nil
	}
	later, err := h.writesAfter(t, j.Seq)
	if err != nil {
		return false, err
	}
	var added, replaced []string
	own := w.partitionsAdded()
	for _, set := range later {
		added, replaced = append(added, set.Added...), append(replaced, set.Replaced...)
		if !set.Rewrites {
			continue
		}
		var filters []tabledb.Filter
		for _, scan := range set.Scans {
			filters = append(filters, w.FilterOf(&piece.Scan{Columns: scan.Columns, Keep: scan.Keep, TimeZone: scan.TimeZone}))
		}
		if reached, err := passingPartitions(t.Ctx, h.PartitionBy, own, filters); len(reached) > 0 || err != nil {
			return err == nil, err
		}
	}
	return selectorsMeet(added, w.takesFrom()) || selectorsMeet(replaced, own), nil
}

// selectorsMeet reports whether one of each list could select the same partition, as they can if they agree in all the columns that both name.
func selectorsMeet(a, b []string) bool {
	others := byColumns(b)
	for _, some := range byColumns(a) {
		for _, other := range others {
			known := map[string]bool{}
			for _, name := range some {
				known[termsSharedWith(other[0], name)] = true
			}
			if slices.ContainsFunc(other, func(name string) bool { return known[termsSharedWith(some[0], name)] }) {
				return true
			}
		}
	}
	return false
}

func byColumns(names []string) map[string][]string {
	groups := map[string][]string{}
	for _, name := range names {
		_, columns := termsOf(name)
		key := strings.Join(columns, "")
		groups[key] = append(groups[key], name)
	}
	return groups
}

// termsSharedWith cuts a name down to the columns that another has.
func termsSharedWith(other, name string) (shared string) {
	_, wanted := termsOf(other)
	terms, columns := termsOf(name)
	for i, term := range terms {
		if slices.Contains(wanted, columns[i]) {
			shared += term + "/"
		}
	}
	return shared
}

func (e Edit) partitionsAdded() (names []string) {
	for _, segment := range e.Adds {
		for _, p := range segment.Partitions {
			names = append(names, p.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
