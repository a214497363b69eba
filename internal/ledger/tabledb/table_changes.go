package tabledb

// This file lets a node find what has changed in a table without going through all of its keys.
//
// Every change writes the table's version key. The value names the records of loads and seals that the same write has put or
// deleted. Etcd keeps a key's recent values, so they form a log that nobody has to trim. A reader that is too far behind for it
// lists the keys. See journal/many-loads.md.

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/kv"
)

const (
	// mostChanges adds at most a kilobyte to a write. A larger one names no record.
	mostChanges = 16
	// keysPerRead is about how many keys a voter lists in the time that it takes to answer a request.
	keysPerRead = 256
	// valuesPerRequest of a version key take a voter about as long as the request itself.
	valuesPerRequest = 32
	// followWithin leaves most of a try for listing the keys, if the voter is at another site and each read crosses a link.
	followWithin = time.Second
)

// changes is the value of a table's version key. The keys lack their table's prefix. Any other value says that anything may have changed.
type changes struct {
	Loads []string `cbor:"1,keyasint,omitempty"`
	Seals []string `cbor:"2,keyasint,omitempty"`
}

// withChanges fills in the version key of each table that some writes change. It goes by the writes themselves, so no caller can leave one out.
func withChanges(writes []clientv3.Op) []clientv3.Op {
	type tally struct {
		changes
		place    int // of the version key's write
		hasRange bool
	}
	tables := map[string]*tally{}
	for i, write := range writes {
		kind, rest, _ := strings.Cut(string(write.KeyBytes()), "/")
		if kind += "/"; kind != VersionPrefix && kind != LoadPrefix && kind != SealPrefix && kind != GrantPrefix {
			continue
		}
		id, name, _ := strings.Cut(rest, "/")
		if tables[id] == nil {
			tables[id] = &tally{place: -1}
		}
		t := tables[id]
		switch t.hasRange = t.hasRange || len(write.RangeBytes()) > 0; kind {
		case VersionPrefix:
			t.place = i
		case LoadPrefix:
			t.Loads = append(t.Loads, name)
		case SealPrefix:
			t.Seals = append(t.Seals, name)
		}
	}
	for id, t := range tables {
		write := kv.Putting(VersionPrefix+id, true)
		if !t.hasRange && len(t.Loads)+len(t.Seals) <= mostChanges {
			write = kv.Putting(VersionPrefix+id, t.changes)
		}
		if t.place < 0 {
			writes = append(writes, write)
		} else {
			writes[t.place] = write
		}
	}
	return writes
}

// changesBetween reads back from one value of a version key to an earlier one. It reports false unless it arrives at
// that very value within so many requests, and every write on the way has named its records.
func changesBetween(t kv.Txn, from, to *mvccpb.KeyValue, mostRequests int64) (all changes, complete bool) {
	if from == nil || to == nil || to.Version <= from.Version || to.Version-from.Version > mostRequests*valuesPerRequest {
		return all, false
	}
	ctx, cancel := context.WithTimeout(t.Ctx, followWithin)
	defer cancel()
	var earlier []*mvccpb.KeyValue
	for t.Ctx = ctx; to.Version > from.Version; to, earlier = earlier[0], earlier[1:] {
		var c changes
		if kv.Decode(to.Value, &c) != nil {
			return all, false
		}
		all.Loads, all.Seals = append(all.Loads, c.Loads...), append(all.Seals, c.Seals...)
		if len(earlier) == 0 && mostRequests > 0 {
			earlier, mostRequests = valuesBefore(t, to, to.Version-from.Version), mostRequests-1
		}
		if len(earlier) == 0 || earlier[0].GetVersion() != to.Version-1 {
			return all, false
		}
	}
	all.Loads, all.Seals = slices.Compact(slices.Sorted(slices.Values(all.Loads))), slices.Compact(slices.Sorted(slices.Values(all.Seals)))
	return all, to.ModRevision == from.ModRevision && bytes.Equal(to.Value, from.Value)
}

// valuesBefore gives up to so many earlier values of a key, the latest first. It reads the key at each of the revisions just before, since most writes
// to a busy log are of one table. It gives none if one of those has been compacted, as all before a restore have.
func valuesBefore(t kv.Txn, value *mvccpb.KeyValue, most int64) (earlier []*mvccpb.KeyValue) {
	var reads []clientv3.Op
	for back := range min(most, valuesPerRequest, value.ModRevision-1) {
		t.Revision = value.ModRevision - 1 - back
		reads = append(reads, t.Reading(string(value.Key)))
	}
	found, _ := t.Fetch(reads...)
	for _, each := range found {
		earlier = append(earlier, firstOf(each))
	}
	return slices.CompactFunc(earlier, func(a, b *mvccpb.KeyValue) bool { return a.GetVersion() == b.GetVersion() })
}
