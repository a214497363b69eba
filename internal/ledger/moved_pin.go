package ledger

// This file lets a job outlive the site at which it pinned its rows.
//
// A pin names a version of a table, and so the loads of that time. When one of those is moved, the heir's load has the same
// splits, and names the old one in Was. Three things keep a drain from depending on how long the job lives:
//
//   - Rows that have left the table are moved too, for as long as a job has pinned them (history.toMove).
//   - The heir keeps its copy for every pin that has those rows, though the pin is older than the copy (Load.carries).
//   - A new attempt can read each pinned partition from the load that had it last, as of a later version (Job.MovedBy).
//
// The pin alone says which rows the job reads, and the later version only says where. Each pinned partition is looked up once,
// so none is lost or counted twice, however far the drain had got by then.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// carries reports whether a partition of a load has rows that a version of the table had, in this load or in one that it took over from.
func (l Load) carries(p Partition, version int64) bool {
	return l.had(p, version) || l.first() <= version && version < l.Since && (p.Until == 0 || version < p.Until)
}

// pinnedIn keeps the partitions that carry rows of any of some versions.
func (l Load) pinnedIn(versions []int64) Load {
	return l.Only(func(p Partition) bool { return l.carriesAny(p, versions) })
}

func (l Load) carriesAny(p Partition, versions []int64) bool {
	return slices.ContainsFunc(versions, func(v int64) bool { return l.carries(p, v) })
}

// successors finds, for each partition that had been moved or healed by a version, the place in h.committed of the last load to take it over.
func (h history) successors(version int64) map[LoadPartition]int {
	last := map[LoadPartition]int{}
	for i, load := range h.committed {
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

// toMove keeps those partitions of some committed loads that their site cannot leave without: the table has them, or one of the
// versions in use does and no later load has taken them over. It leaves out the loads that have none.
func (h history) toMove(loads []Load, versions []int64) (due []Load) {
	var successors map[LoadPartition]int
	for _, load := range loads {
		left := load.Only(func(p Partition) bool {
			if !p.hasEnded() || !load.carriesAny(p, versions) {
				return !p.hasEnded()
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

func (h history) committedAt(site piece.Site) (loads []Load) {
	for _, load := range h.committed {
		if load.Site == site {
			loads = append(loads, load)
		}
	}
	return loads
}

// pinnedVersions lists the versions of the table that some jobs have pinned.
func (h history) pinnedVersions(jobs ...Job) (versions []int64) {
	for _, j := range jobs {
		for _, pin := range slices.Concat(j.Pin, j.Kept) {
			if pin.Reading == nil && tableID(pin.Table) == h.id && !slices.Contains(versions, pin.Version) {
				versions = append(versions, pin.Version)
			}
		}
	}
	return versions
}

// Input reads the tables that a running job has pinned, with each load where the job's present attempt reads it.
func (l *Ledger) Input(ctx context.Context, j Job) ([]Table, error) {
	tables := make([]Table, len(j.Pin))
	for i, pin := range j.Pin {
		var err error
		if tables[i], err = l.inputOf(ctx, j, pin); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// WithMoves is the job as it would be if it read its loaded rows where they lie now. Pass that to Input, or to Reread.
func (l *Ledger) WithMoves(ctx context.Context, j Job) (Job, error) {
	j.MovedBy = map[string]int64{}
	for _, pin := range j.Pin {
		if pin.Reading != nil {
			continue
		}
		h, err := view(ctx, l, func(t *txn) (history, error) { return t.history(tableID(pin.Table)) })
		if err != nil {
			return j, err
		}
		j.MovedBy[pin.Table] = h.Version
	}
	return j, nil
}

func (l *Ledger) inputOf(ctx context.Context, j Job, pin Pin) (Table, error) {
	if pin.Reading != nil {
		return l.readingTable(ctx, pin)
	}
	return view(ctx, l.Local(), func(t *txn) (Table, error) {
		h, err := t.history(tableID(pin.Table))
		movedBy := j.MovedBy[pin.Table]
		table := h.at(pin.Version)
		if need := max(pin.Version, movedBy); err == nil && h.Version < need {
			err = fmt.Errorf("version %d of table %s: %w", need, pin.Table, ErrNotFound)
		}
		// A site that was left out stays so wherever its rows go, and does not hide those that it inherits.
		isLeftOut := func(load Load) bool {
			return slices.ContainsFunc(j.Partial, func(s Shortfall) bool { return s.LeftOut && s.Site == load.Site })
		}
		if slices.ContainsFunc(table.Loads, isLeftOut) {
			table.Loads = slices.DeleteFunc(slices.Clone(table.Loads), isLeftOut)
		}
		if movedBy > pin.Version {
			table.Loads = h.relocate(table.Loads, pin.Version, movedBy)
		}
		return table, err
	})
}

// relocate puts in the place of each partition of a pinned version the one that had its rows in a later version.
func (h history) relocate(pinned []Load, version, movedBy int64) (loads []Load) {
	successors := h.successors(movedBy)
	for _, load := range pinned {
		shares := map[piece.Owner]int{} // by their place in loads
		for _, p := range load.Partitions {
			holder := load
			if i, taken := successors[LoadPartition{load.ID, p.Name}]; taken {
				holder = h.hideDropped(h.committed[i], version)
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
