package driver

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// This file finds the attached files whose loss holds a job.

// askAboutAttached finds the attached partitions that the job may read and that are not whole.
func (v *MissingInput) askAboutAttached(q *questionnaire, table tabledb.Table) {
	for _, at := range table.Attachments {
		if lacks := at.Lacks(); len(lacks) > 0 {
			q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: lacks}, func(passed plan.PartitionAnswer) {
				v.add(table, incomplete, map[piece.Site][]string{at.Site: passedByAny(passed)})
			})
		}
	}
}

// nameArchived adds what only the sites know: for which archived objects their incomplete partitions wait.
func (all listings) nameArchived(delays []delay, tables []tabledb.Table) []delay {
	delays = slices.Clone(delays)
	for _, table := range tables {
		for i, d := range delays {
			at, _ := table.Attachment(d.site)
			l := all[listingKey{d.table, at.Since}]
			if d.lack != incomplete || d.table != table.Name || l == nil {
				continue
			}
			for _, partition := range slices.Sorted(maps.Keys(l.archived)) {
				if slices.ContainsFunc(d.partitions, func(lacked string) bool { return tabledb.Overlap(lacked, partition) }) {
					delays[i].archived = l.archived[partition]
				}
			}
		}
	}
	return delays
}
