package ledger

import (
	"cmp"
	"slices"
)

// A Removal says that rows left a table because a user dropped them, or changed an attached file.
// Their loads' records go as soon as no job has pinned them, so only this tells a finished job's
// submitter that it read rows which are gone. Replaced rows get one when they lose their own mark. Expiry is no correction.
type Removal struct {
	// Version is the table's first without the rows.
	Version int64
	// From is the first version that had any of them, if that is known.
	From int64 `cbor:",omitempty"`
	// Partitions is empty if there were too many to list.
	Partitions []string `cbor:",omitempty"`
}

// These keep a table's removals to a kilobyte or two of its head.
const removalsKept, removalPartitions = 8, 8

// withRemoval notes that some partitions lose rows in the next version.
func (h head) withRemoval(partitions []string) head {
	if len(partitions) == 0 {
		return h
	}
	return h.noting(newRemoval(0, h.Version+1, partitions))
}

// withReleased notes the replacement of a load's partition, whose mark is being taken off.
func (h head) withReleased(load Load, p Partition) head {
	if p.Replaced == nil {
		return h
	}
	return h.noting(newRemoval(load.first(), p.Until, []string{p.Name})) // and not p.Since, as a job may have read them before a revert
}

// noting makes one removal of two that have the same version. If there are too many, the
// two oldest become one, which then stands for more than it should.
func (h head) noting(r Removal) head {
	i, found := slices.BinarySearchFunc(h.Removals, r.Version, func(r Removal, version int64) int { return cmp.Compare(r.Version, version) })
	if h.Removals = slices.Clone(h.Removals); found {
		h.Removals[i] = h.Removals[i].plus(r)
		return h
	}
	if h.Removals = slices.Insert(h.Removals, i, r); len(h.Removals) > removalsKept {
		h.Removals[1] = h.Removals[0].plus(h.Removals[1])
		h.Removals = h.Removals[1:]
	}
	return h
}

func (r Removal) plus(later Removal) Removal {
	if r.Partitions == nil || later.Partitions == nil {
		return Removal{Version: later.Version, From: min(r.From, later.From)}
	}
	return newRemoval(min(r.From, later.From), later.Version, slices.Concat(r.Partitions, later.Partitions))
}

func newRemoval(from, version int64, partitions []string) Removal {
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) > removalPartitions {
		partitions = nil
	}
	return Removal{Version: version, From: from, Partitions: partitions}
}

// RemovedSince lists the partitions that have lost rows after a version, or says that any may have.
func (t Table) RemovedSince(version int64) (partitions []string, all bool) {
	for _, r := range t.removals {
		if r.From <= version && version < r.Version {
			partitions, all = append(partitions, r.Partitions...), all || r.Partitions == nil
		}
	}
	return partitions, all
}
