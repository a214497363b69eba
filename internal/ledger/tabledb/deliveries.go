package tabledb

// This file tells package await in how many pieces a site's partitions came.

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
)

// deliveryOf goes by the load that first brought the rows, so a move or a heal is no further delivery.
func deliveryOf(load Load, p Partition) await.Delivery {
	return await.Delivery{Partition: p.Name, Load: load.FirstVersion(), Arrived: receivedAt(&load), Rows: p.Rows, Of: p.Deliveries, Corrects: load.Replacing}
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
