package tabledb

// This file finds a member among the merged loads, and makes it a load of its own again, so that it can be dropped.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// Holder finds the merged load of a table that has a member. It reads the lists of those that came after the member began, the oldest first.
func (m Merges) Holder(ctx context.Context, t Table, member piece.Owner) (_ Load, found bool, unread error) {
	all := slices.Concat(t.Loads, t.Replaced)
	if TableOfLoad(member) != TableID(t.Name) || slices.ContainsFunc(all, func(l Load) bool { return l.AnswersTo(member) }) {
		return Load{}, false, nil
	}
	later := Except(all, func(l Load) bool { return l.Members == 0 || l.FirstVersion() <= versionIn(member) })
	slices.SortFunc(later, func(a, b Load) int { return cmp.Compare(a.FirstVersion(), b.FirstVersion()) })
	isHealed := func(l Load) bool { return l.Healed } // it may have only some of the member, and must not be passed over for the rest
	for _, load := range slices.Concat(Except(later, func(l Load) bool { return !isHealed(l) }), Except(later, isHealed)) {
		sources, err := m.Ledger.Sources(ctx, load)
		if slices.ContainsFunc(sources, func(s Source) bool { return s.Fingerprint.Member != nil && s.Fingerprint.Member.ID == member }) {
			return load, true, nil
		}
		unread = cmp.Or(unread, err)
	}
	return Load{}, false, unread
}

// Separate makes a member a load of its own again, which answers to its id. The two ids are of open loads of BeginEmpty, for the member and the rest.
func (m Merges) Separate(ctx context.Context, h History, holder Load, member piece.Owner, own, rest piece.Owner) error {
	if record, _ := h.Load(holder.ID); holder.Healed || record.hasReplaced() {
		return inseparable(h, holder, member, "has been healed or partly replaced since")
	}
	// A batch is begun before its rows enter the table, and what is left when a member has been taken out is begun afterwards.
	// A build of disk format 13 may have swapped the halves of such a rest, whose record does not say which release wrote it.
	isRest := len(holder.Folded) == 0 && holder.First != 0 && versionIn(holder.LineOfIDs()[0]) >= holder.First
	if isRest && holder.Members > 1 && !holder.InOrder {
		return inseparable(h, holder, member, "an earlier release has written again, perhaps in another order")
	}
	alone, err := m.build(ctx, h, own, []Load{holder}, func(id piece.Owner) bool { return id == member })
	if err != nil {
		return err
	}
	others, err := m.build(ctx, h, rest, []Load{holder}, func(id piece.Owner) bool { return id != member })
	if err != nil {
		return err
	}
	alone.Was, others.InOrder = []piece.Owner{member}, true
	for _, partitions := range [][]Partition{alone.Partitions, others.Partitions} {
		for i, p := range partitions {
			at, _ := findPartition(holder.Partitions, p.Name)
			partitions[i].Since, partitions[i].Reverts = holder.Partitions[at].Since, holder.Partitions[at].Reverts
		}
	}
	return m.swap(ctx, h.Id, []Load{holder}, alone, others)
}

func inseparable(h History, holder Load, member piece.Owner, why string) error {
	return fmt.Errorf("%w: %s has been merged into %s, which %s, so its rows cannot be told apart; "+
		"load its partition again with --replace, or `%s` and load the other files again",
		core.ErrInvalid, member, holder.ID, why, DropCommand(h.Name, LoadPartition{Load: holder.ID}))
}
