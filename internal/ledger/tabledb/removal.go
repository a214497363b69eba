package tabledb

import (
	"cmp"
	"slices"
)

// A Removal says that rows left a table because a user dropped them, or changed an attached file.
// Their loads' records go as soon as no job has pinned them, so only this tells a finished job's
// submitter that it read rows which are gone. Replaced rows get one when they lose their own mark. Expiry is no correction.
type Removal struct {
	// Version is the table's first without the rows.
	Version int64 `cbor:"Version"`
	// From is the first version that had any of them, if that is known.
	From int64 `cbor:"From,omitempty"`
	// Partitions is empty if there were too many to list.
	Partitions []string `cbor:"Partitions,omitempty"`
	// Dropped says that `braid drop` took some of the rows, which is a correction however old they were.
	Dropped bool `cbor:"1,keyasint,omitempty"`
}

// These keep a table's removals to a kilobyte or two of its head.
const removalsKept, removalPartitions = 8, 8

// withRemoval notes that some partitions lose rows in the next version.
func (h Head) withRemoval(partitions []string) Head {
	if len(partitions) == 0 {
		return h
	}
	return h.noting(newRemoval(0, h.Version+1, partitions))
}

// WithDroppedRows is withRemoval for `braid drop`.
func (h Head) WithDroppedRows(partitions []string) Head {
	if len(partitions) == 0 {
		return h
	}
	r := newRemoval(0, h.Version+1, partitions)
	r.Dropped = true
	return h.noting(r)
}

// WithReleased notes the replacement of a load's partition, whose mark is being taken off.
func (h Head) WithReleased(load Load, p Partition) Head {
	if p.Replaced == nil || load.PartOf != "" { // no job can have read a part of a heal
		return h
	}
	return h.noting(newRemoval(load.FirstVersion(), p.Until, []string{p.Name})) // and not p.Since, as a job may have read them before a revert
}

// noting makes one removal of two that have the same version. If there are too many, the
// two oldest become one, which then stands for more than it should.
func (h Head) noting(r Removal) Head {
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
	both := newRemoval(min(r.From, later.From), later.Version, slices.Concat(r.Partitions, later.Partitions))
	if both.Dropped = r.Dropped || later.Dropped; r.Partitions == nil || later.Partitions == nil {
		both.Partitions = nil
	}
	return both
}

func newRemoval(from, version int64, partitions []string) Removal {
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) > removalPartitions {
		partitions = nil
	}
	return Removal{Version: version, From: from, Partitions: partitions}
}

// Removals are some of a table's.
type Removals []Removal

// RemovedSince gives the removals of rows that a version may have had.
func (t Table) RemovedSince(version int64) Removals {
	return slices.DeleteFunc(slices.Clone(t.removals), func(r Removal) bool { return version < r.From || r.Version <= version })
}

// Dropped keeps those in which `braid drop` had a part.
func (rs Removals) Dropped() Removals {
	return slices.DeleteFunc(slices.Clone(rs), func(r Removal) bool { return !r.Dropped })
}

// Partitions lists the partitions that have lost rows, or says that any may have.
func (rs Removals) Partitions() (partitions []string, all bool) {
	for _, r := range rs {
		partitions, all = append(partitions, r.Partitions...), all || r.Partitions == nil
	}
	return partitions, all
}

// AddedSince lists the load's partitions whose rows were not in a version of its table. Rows that were only moved or healed were.
func (l Load) AddedSince(version int64) (partitions []string) {
	for _, p := range l.Partitions {
		if p.Rows > 0 && max(l.FirstVersion(), p.Since) > version {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}
