package tabledb

import (
	"slices"
)

// IsKept reports whether the table comes from KeptBy.
func (t Table) IsKept() bool { return t.Kept }

// Lost lists the partitions in which the table no longer has all that an earlier version had, wherever the rows lie by now.
// Those that have lost rows are under "", and those that have lost only a column's values are under its name.
func (t Table) Lost(earlier Table) map[string][]string {
	holders, lost := t.holders(), map[string][]string{}
	isListedAnew := func(load Load) bool { // each attempt reads attached files as they are then
		return load.IsAttached() && slices.ContainsFunc(t.Attachments, func(a Attachment) bool { return a.Since == load.Attached })
	}
	for _, load := range earlier.Loads {
		for _, p := range load.Partitions {
			switch holder := holders[LoadPartition{load.ID, p.Name}]; {
			case p.Rows == 0:
			case holder != nil:
				for _, column := range holder.Hidden[min(len(load.Hidden), len(holder.Hidden)):] {
					lost[column] = append(lost[column], p.Name)
				}
			case !isListedAnew(load):
				lost[""] = append(lost[""], p.Name)
			}
		}
	}
	return lost
}

// holders finds the load that has each partition's rows, under every id that those have had.
func (t Table) holders() map[LoadPartition]*Load {
	holders := map[LoadPartition]*Load{}
	for i, load := range t.Loads {
		ids := load.LineOfIDs()
		for _, folded := range load.Folded {
			ids = append(ids, folded.ID)
		}
		for _, id := range ids {
			for _, p := range load.Partitions {
				holders[LoadPartition{id, p.Name}] = &t.Loads[i]
			}
		}
	}
	return holders
}
