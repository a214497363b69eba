package driver

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// LateSites says what each site lacks, for which a job that read the whole table would wait. A load that is under way is not late.
func LateSites(members Members, table tabledb.Table, now time.Time) map[piece.Site]string {
	in, v := Inspection{Mesh: members, Now: now, sites: viewOf(members)}, noMissingInput()
	var q questionnaire
	in.askAbout(&q, &v, tabledb.OutlineOf(table))
	for i := 0; i < len(q.asked); i++ { // such a job has no filter, so every partition passes, and no planner is needed
		q.judges[i](plan.PartitionAnswer{slices.Clone(q.asked[i].Partitions)})
	}
	late := map[piece.Site]string{}
	for _, d := range v.delays {
		if !d.isHopeless() {
			late[d.site] = cmp.Or(late[d.site], d.String())
		}
	}
	return late
}
