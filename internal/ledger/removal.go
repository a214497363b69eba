package ledger

import "slices"

// A Removal says that rows left a table because a user dropped them, or changed an attached file.
// Their loads' records go as soon as no job has pinned them, so only this tells a finished job's
// submitter that it read rows which are gone. Replaced rows have their own mark, and expiry is no correction.
type Removal struct {
	// Version is the table's first without the rows.
	Version int64
	// Partitions is empty if there were too many to list.
	Partitions []string `cbor:",omitempty"`
}

// These keep a table's removals to a kilobyte or two of its head.
const removalsKept, removalPartitions = 8, 8

// withRemoval notes that some partitions lose rows in the next version. The
// two oldest removals become one, which then stands for more than it should.
func (h head) withRemoval(partitions []string) head {
	if len(partitions) == 0 {
		return h
	}
	h.Removals = append(slices.Clone(h.Removals), newRemoval(h.Version+1, partitions))
	if len(h.Removals) > removalsKept {
		first, second := h.Removals[0], h.Removals[1]
		h.Removals = h.Removals[1:]
		if h.Removals[0].Partitions = nil; first.Partitions != nil && second.Partitions != nil {
			h.Removals[0] = newRemoval(second.Version, slices.Concat(first.Partitions, second.Partitions))
		}
	}
	return h
}

func newRemoval(version int64, partitions []string) Removal {
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) > removalPartitions {
		partitions = nil
	}
	return Removal{version, partitions}
}

// RemovedSince lists the partitions that have lost rows after a version, or says that any may have.
func (t Table) RemovedSince(version int64) (partitions []string, all bool) {
	for _, r := range t.removals {
		if r.Version > version {
			partitions, all = append(partitions, r.Partitions...), all || r.Partitions == nil
		}
	}
	return partitions, all
}
