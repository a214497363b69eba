package tabledb

import (
	"slices"

	"braid/internal/base/piece"
)

// carries reports whether a partition of a load has rows that a version of the table had, in this load or in one that it took over from.
func (l Load) carries(p Partition, version int64) bool {
	return l.had(p, version) || l.FirstVersion() <= version && version < l.Since && (p.Until == 0 || version < p.Until)
}

// PinnedIn keeps the partitions that carry rows of any of some versions.
func (l Load) PinnedIn(versions []int64) Load {
	return l.Only(func(p Partition) bool { return l.carriesAny(p, versions) })
}

func (l Load) carriesAny(p Partition, versions []int64) bool {
	return slices.ContainsFunc(versions, func(v int64) bool { return l.carries(p, v) })
}

// successors finds, for each partition that had been moved or healed by a version, the place in h.committed of the last load to take it over.
func (h History) successors(version int64) map[LoadPartition]int {
	last := map[LoadPartition]int{}
	for i, load := range h.Committed {
		if load.Since > version {
			continue
		}
		for _, id := range load.Was {
			for _, p := range load.Partitions {
				last[LoadPartition{id, p.Name}] = i
			}
		}
	}
	return last
}

// ToMove keeps those partitions of some committed loads that their site cannot leave without: the table has them, or one of the
// versions in use does and no later load has taken them over. It leaves out the loads that have none.
func (h History) ToMove(loads []Load, versions []int64) (due []Load) {
	var successors map[LoadPartition]int
	for _, load := range loads {
		left := load.Only(func(p Partition) bool {
			if !p.HasEnded() || !load.carriesAny(p, versions) {
				return !p.HasEnded()
			}
			if successors == nil {
				successors = h.successors(h.Version)
			}
			_, taken := successors[LoadPartition{load.ID, p.Name}]
			return !taken
		})
		if len(left.Partitions) > 0 {
			due = append(due, left)
		}
	}
	return due
}

func (h History) CommittedAt(site piece.Site) (loads []Load) {
	for _, load := range h.Committed {
		if load.Site == site {
			loads = append(loads, load)
		}
	}
	return loads
}

// Relocate puts in the place of each partition of a pinned version the one that had its rows in a later version.
func (h History) Relocate(pinned []Load, version, movedBy int64) (loads []Load) {
	successors := h.successors(movedBy)
	for _, load := range pinned {
		shares := map[piece.Owner]int{} // by their place in loads
		for _, p := range load.Partitions {
			holder := load
			if i, taken := successors[LoadPartition{load.ID, p.Name}]; taken {
				holder = h.HideDropped(h.Committed[i], version)
				at, _ := findPartition(holder.Partitions, p.Name)
				p.Bytes, p.Splits = holder.Partitions[at].Bytes, holder.Partitions[at].Splits // which a heal may have changed
			}
			if _, begun := shares[holder.ID]; !begun {
				holder.Partitions = nil
				shares[holder.ID], loads = len(loads), append(loads, holder)
			}
			share := &loads[shares[holder.ID]]
			share.Partitions = append(share.Partitions, p)
		}
	}
	return loads
}
