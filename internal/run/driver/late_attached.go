package driver

import (
	"cmp"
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

// nameUnread adds what only the sites know: for which archived or refused files their partitions are incomplete.
func (all listings) nameUnread(delays []delay, tables []tabledb.Table) []delay {
	delays = slices.Clone(delays)
	for _, table := range tables {
		for i, d := range delays {
			at, _ := table.Attachment(d.site)
			l := all[listingKey{d.table, at.Since}]
			if d.lack != incomplete || d.table != table.Name || l == nil {
				continue
			}
			delays[i].archived, delays[i].refusal = d.lastAmong(l.archived), cmp.Or(l.refusals[""], d.lastAmong(l.refusals))
		}
	}
	// A message names only the first few, and the remedy is the first one's.
	return slices.Concat(tabledb.Except(delays, func(d delay) bool { return d.refusal == "" }), tabledb.Except(delays, func(d delay) bool { return d.refusal != "" }))
}

// lastAmong gives the text of the last partition that the delay concerns, if there is one.
func (d delay) lastAmong(byPartition map[string]string) (text string) {
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		if slices.ContainsFunc(d.partitions, func(lacked string) bool { return tabledb.Overlap(lacked, partition) }) {
			text = byPartition[partition]
		}
	}
	return text
}
