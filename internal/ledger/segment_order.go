package ledger

// This file keeps a statement from undoing one that was submitted after it.
//
// The log's commits cannot show that. A statement may wait for hours before it pins a version, or fail and be retried days later,
// and by then the commits of those that overtook it may have been compacted. So each table also keeps where its last statements wrote.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/ledger/kv"
)

const (
	// keptWriteSets is how many statements a table remembers. Each takes the key of the oldest.
	keptWriteSets = 1024
	// writeSetBytes bounds each list of a writeSet, and holds about a month of daily partitions.
	writeSetBytes = 450
)

// everywhere selects all partitions. It stands for whatever is not remembered, which can only fail more statements.
var everywhere = []string{""}

// A writeSet says where one statement has added rows, and where it has replaced them, by selectors as in Edit.Replaces.
type writeSet struct {
	Seq      int64    `cbor:"1,keyasint"`
	Added    []string `cbor:"2,keyasint,omitempty"`
	Replaced []string `cbor:"3,keyasint,omitempty"`
}

// writeOrder is the part of a logHead that goes with the write sets.
type writeOrder struct {
	// Sets counts those that were ever written. It is 0 in a head of disk format 8 or less.
	Sets int64 `cbor:"1,keyasint,omitempty"`
	// Forgotten is the greatest Job.Seq of those that have been overwritten.
	Forgotten int64 `cbor:"2,keyasint,omitempty"`
	// Rewritten is the greatest Job.Seq of a DELETE, UPDATE or MERGE, even one that found no rows.
	Rewritten int64 `cbor:"3,keyasint,omitempty"`
}

func writeSetPrefix(table JobID) string { return logPrefixOf(table) + "wrote/" }

func (h logHead) forgotten() int64 {
	if h.Order.Sets == 0 {
		return h.Seq
	}
	return h.Order.Forgotten
}

// noteWrite must come before the statement raises the head's Seq. The guard on the head covers the write sets.
func (h *logHead) noteWrite(t *txn, seq int64, e Edit) error {
	var oldest writeSet
	key := fmt.Sprint(writeSetPrefix(h.table), h.Order.Sets%keptWriteSets)
	if _, err := t.Get(key, &oldest); err != nil {
		return err
	}
	h.Order.Forgotten = max(h.forgotten(), oldest.Seq)
	h.Order.Sets++
	t.Put(key, writeSet{seq, abridged(e.partitionsAdded()), abridged(e.Replaces)})
	return nil
}

func abridged(names []string) []string {
	if len(strings.Join(names, "/")) > writeSetBytes {
		return everywhere
	}
	return names
}

// overtaken says why a job's edit must not follow those of later statements, if so. An insert that has been open all along is concurrent
// with those, and may follow any. One that had ended is not: its rows would come after the statement that was meant to take them out.
func (h logHead) overtaken(t *txn, j Job, e Edit) (reason string, _ error) {
	reason = fmt.Sprintf("a statement that was submitted later has written to table %s, and this one may undo that "+
		"(if its SQL is still right, submit it under a new request id)", j.Writes.Key)
	if j.Does(Append) && j.Reopened && h.Order.Rewritten > j.Seq {
		return reason, nil
	} else if h.Seq <= j.Seq || j.Does(Compact) || len(e.Replaces) == 0 && !j.Reopened {
		return "", nil
	}
	stored, err := t.List(writeSetPrefix(h.table))
	if err != nil {
		return "", err
	}
	sets := append(make([]writeSet, len(stored)), writeSet{h.forgotten(), everywhere, everywhere})
	if len(stored) == 0 { // this very write begins the log, with the creator's rows
		sets = append(sets, writeSet{Seq: h.Seq, Added: everywhere})
	}
	for i, record := range stored {
		if err := kv.Decode(record.Value, &sets[i]); err != nil {
			return "", err
		}
	}
	var added, replaced []string
	for _, set := range sets {
		if set.Seq > j.Seq {
			added, replaced = append(added, set.Added...), append(replaced, set.Replaced...)
		}
	}
	if selectorsMeet(added, e.Replaces) || selectorsMeet(replaced, e.partitionsAdded()) {
		return reason, nil
	}
	return "", nil
}

// selectorsMeet reports whether one of either list selects one of the other.
func selectorsMeet(a, b []string) bool {
	selects := func(by, names []string) bool {
		var s selectors
		s.add(1, by)
		return slices.ContainsFunc(names, func(name string) bool { return s.newest(name) != 0 })
	}
	return selects(a, b) || selects(b, a)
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
