package tabledb

// This file tells package await in how many pieces a site's partitions came.

import (
	"cmp"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
)

// deliveriesOf gives those of each site that has loaded rows. It goes by the load that first brought them, so a move, a heal or a fold is no
// further delivery. And it counts the loads that users made, however many of those one write has published or one batch has merged.
func deliveriesOf(loads []Load) map[piece.Site][]await.Delivery {
	order := func(a, b *Load) int {
		return cmp.Or(cmp.Compare(a.FirstVersion(), b.FirstVersion()), cmp.Compare(a.Positions.First, b.Positions.First))
	}
	loads = Unfolded(loads)
	sorted := make([]*Load, len(loads))
	for i := range loads {
		sorted[i] = &loads[i]
	}
	slices.SortStableFunc(sorted, order)
	all, rank := map[piece.Site][]await.Delivery{}, int64(0)
	for i, load := range sorted {
		if i == 0 || order(sorted[i-1], load) != 0 {
			rank++
		}
		for _, p := range Except(load.Partitions, func(p Partition) bool { return !p.HasTrueRows() }) {
			d := await.Delivery{Partition: p.Name, Load: rank, Arrived: receivedAt(load), Rows: p.TrueRows(), Of: p.Deliveries, Corrects: load.Replacing}
			d.IsListed = load.IsAttached()
			if load.Members == 0 {
				all[load.Origin()] = append(all[load.Origin()], d)
				continue
			}
			// The record does not say in which order its members came. That of their partitions' names counts the most pieces.
			for range max(1, p.Deliveries) {
				rank++
				d.Load, d.Of = rank, 0
				all[load.Origin()], d.Rows = append(all[load.Origin()], d), 0
			}
		}
	}
	return all
}

// NewAt gives the test of whether one more load of a site into a partition may change what a job's gate makes of the table: the
// partition is new there, has had too few pieces to show that it comes piece by piece, or is owed since some of its rows were dropped.
func NewAt(t Table, site piece.Site) func(Partition) bool {
	pieces := map[string]int{}
	for _, load := range Unfolded(typicalLoads(t)) {
		for i := 0; i < len(load.Partitions) && load.Origin() == site; i++ {
			p, n := load.Partitions[i], 0
			if p.HasTrueRows() && !load.Replacing {
				n = max(1, p.Deliveries)
			}
			pieces[p.Name] += n
		}
	}
	isOwed := overlapsAny(droppedAt(t, site))
	return func(p Partition) bool {
		n, known := pieces[p.Name]
		return !known || p.HasTrueRows() && (n < await.ManyDeliveries || isOwed(p.Name))
	}
}

// droppedAt lists the partitions of the drops that a site's next rows would settle.
func droppedAt(t Table, site piece.Site) (partitions []string) {
	t.FailedLoads = Except(t.FailedLoads, func(s FailedLoad) bool { return !s.Dropped || s.Site != site && s.Heir != site })
	for _, s := range t.unsettled() {
		partitions = append(partitions, s.Partitions...)
	}
	return partitions
}

// withDeliveries gives a listing's partitions their counts. One that is listed anew, as after a compaction, keeps the count that it
// had. If its plain files have more rows then, as a log that grows has, that is one more.
func (l Listing) withDeliveries(partitions []Partition, h History) []Partition {
	before := map[string]Partition{}
	for _, old := range h.Latest().Loads {
		for _, name := range l.Retired[old.ID] {
			if i, found := findPartition(old.Partitions, name); found {
				before[name] = Partition{Rows: before[name].Rows + old.Partitions[i].Rows, Deliveries: max(1, before[name].Deliveries, old.Partitions[i].Deliveries)}
			}
		}
	}
	partitions = slices.Clone(partitions)
	for i, p := range partitions {
		was := before[p.Name]
		if l.Snapshot == nil && p.Rows > was.Rows && slices.Contains(l.Changed, p.Name) {
			was.Deliveries++
		}
		if n := max(was.Deliveries, l.Deliveries[p.Name]); n > 1 {
			partitions[i].Deliveries = min(n, await.ManyDeliveries)
		}
	}
	return partitions
}

// RangedColumn gives ts for a partition such as Iceberg's ts_day=2027-01-04, which is a range of that column's values.
func RangedColumn(columns []piece.Column, partition string) string {
	typeOf := func(name string) string {
		if i := slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) }); i >= 0 {
			return columns[i].Type
		}
		return ""
	}
	for term := range strings.SplitSeq(partition, "/") {
		field, _, _ := strings.Cut(term, "=")
		if source := field[:max(0, strings.LastIndex(field, "_"))]; typeOf(field) == "" && piece.IsTimeType(typeOf(source)) {
			return source
		}
	}
	return ""
}
