package ledger

// This file has what sets a slice's job apart from a user's.
//
// Its record lies under job/slice/ in every state, and is in no index. So no listing of jobs or outputs has it, and only Follow,
// Job and WaitJob show it. It follows that its pin holds on to no rows, and delays no drop, drain or removal. Instead the
// write that publishes it proves that its units have been in the table all along.
//
// Its record is deleted without a proof of death of its own, or those would pile up for ever. One key, sliceGoneKey, is written with
// every such deletion. A job's id has the revision at which Begin read the ledger, and Begin guards that key. So once the
// key is newer than an id, that job has been recorded or never will be, and it is dead if it has no record.

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const (
	// recipeBytes of the recipe follow it.
	recipeBytes = 6
)

// IsSlice reports whether the job makes a slice.
func (s Spec) IsSlice() bool { return s.Slice != piece.ID{} }

// IsSlice reports whether an owner is an attempt of a slice's job.
func IsSlice(owner piece.Owner) bool {
	id, _ := tabledb.JobOf(owner)
	return id.IsSlice()
}

// sliceIDsOf begins the ids of a recipe's jobs.
func sliceIDsOf(recipe piece.ID) string {
	return tabledb.SliceMark + hex.EncodeToString(recipe[:recipeBytes])
}

// sliceID has a fixed length, so that no id begins another.
func sliceID(recipe piece.ID, revision int64) tabledb.JobID {
	return tabledb.JobID(fmt.Sprintf("%s%0*s", sliceIDsOf(recipe), tabledb.VersionDigits, strconv.FormatInt(revision, 36)))
}

// findSliceJob is findJob for a slice's.
func findSliceJob(t *txn, id tabledb.JobID) (j Job, found, gone bool, err error) {
	kvs, err := t.Peek(sliceJobPrefix+string(id), sliceGoneKey)
	if err != nil {
		return j, false, false, err
	}
	if kvs[0] == nil {
		begun, malformed := strconv.ParseInt(string(id[min(len(id), len(tabledb.SliceMark)+2*recipeBytes):]), 36, 64)
		lostByRestore := begun/RevisionJump < t.Revision/RevisionJump
		return j, false, malformed == nil && (begun < kvs[1].GetModRevision() || lostByRestore), nil
	}
	t.Guard(string(kvs[0].Key), kvs[0].ModRevision)
	j, err = decodeJob(kvs[0])
	return j, true, false, err
}

// deleteSlices deletes all that the ledger has of the slices whose jobs' ids begin with any of the prefixes.
func deleteSlices(t *txn, prefixes ...string) {
	for _, ids := range prefixes {
		for _, kind := range []string{sliceJobPrefix, unitsPrefix, core.BlobPrefix + attemptPrefix} {
			t.Delete(kind+ids, clientv3.WithPrefix())
		}
	}
	t.Put(sliceGoneKey, true)
}

// openSliceJobs lists those that have not ended, the oldest first.
func openSliceJobs(t *txn) (open []Job, err error) {
	jobs, err := t.Ledger.sliced.jobs.read(t)
	for _, j := range jobs {
		if !j.State.Ended() {
			open = append(open, *j)
		}
	}
	slices.SortFunc(open, bySeq)
	return open, err
}

// UnitOf names one partition of a load that a Table lists, once that has been Unfolded.
func UnitOf(load tabledb.Load, partition string) piece.Unit {
	unit := piece.Unit{Load: load.ID, Partition: partition}
	if len(load.Hidden) > 0 {
		unit.Hidden = piece.Name(slices.Compact(slices.Sorted(slices.Values(load.Hidden))))
	}
	return unit
}

// A unitSet has the units of one version of a table.
type unitSet map[piece.Unit]bool

func unitsIn(table tabledb.Table) unitSet {
	units := make(unitSet, len(table.Loads))
	for load := range tabledb.EachUnfolded(table.Loads) {
		for _, p := range load.Partitions {
			units[UnitOf(load, p.Name)] = true
		}
	}
	return units
}

func (s unitSet) hasAll(units []piece.Unit) bool {
	return !slices.ContainsFunc(units, func(u piece.Unit) bool { return !s[u] })
}

// unrevisedHistory reads a table, and guards against any change that does more than add to it.
func unrevisedHistory(t *txn, table string) (tabledb.History, error) {
	h, err := t.PeekHistory(tabledb.TableID(table))
	guardPrefix(t, tabledb.RevisedPrefix+tabledb.TableID(table))
	t.Queue = "" // it writes nothing of the table's, and must not make a loader wait for its turn
	return h, err
}

// keptItsUnits is part of the write that publishes a slice. It reports whether no unit has left the table since the pin, not
// even for a while. If one has, a site may have found nothing to read in its place.
func keptItsUnits(t *txn, j Job) (bool, error) {
	var units []piece.Unit
	found, err := t.Get(unitsPrefix+string(j.ID), &units)
	if err != nil || !found {
		return false, err
	}
	h, err := unrevisedHistory(t, j.Pin[0].Table)
	since := h.Latest()
	since.Loads = slices.Clone(since.Loads)
	for i, load := range since.Loads {
		since.Loads[i] = load.In(j.Pin[0].Version)
	}
	return unitsIn(since).hasAll(units), err
}
