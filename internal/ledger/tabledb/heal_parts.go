package tabledb

// This file heals a lost batch or fold from several commands, since its files lie with many loaders.
//
// Each command commits a part: a load that no version of the table has, and that is kept for a day as replaced rows are.
// Once the parts have all the files of a partition, the site's lead makes one load of them, and swaps it for the lost rows
// as any heal does. Until then the lost load stays as it is, so nothing is given up if its nodes were only down.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A mergedFile names one file of a merged load.
type mergedFile struct {
	id        piece.ID
	partition string
	member    piece.Owner
}

func (s Source) asMerged() mergedFile {
	f := mergedFile{id: s.ID, partition: s.Partition}
	if of := s.Fingerprint.Member; of != nil {
		f.member = of.ID
	}
	return f
}

// partsAmong finds, among a table's replaced loads, the parts for some lost partitions, with only those.
func partsAmong(replaced []Load, isLost func(LoadPartition) bool) (parts []Load) {
	for _, load := range replaced {
		if load.PartOf == "" {
			continue
		}
		if load = load.Only(func(p Partition) bool { return isLost(LoadPartition{load.PartOf, p.Name}) }); len(load.Partitions) > 0 {
			parts = append(parts, load)
		}
	}
	return parts
}

func partsOf(replaced []Load, lost Load) []Load {
	return partsAmong(replaced, func(unit LoadPartition) bool { return unit.Load == lost.ID && lost.Has(unit.Partition) })
}

// filesIn reads which of the lost files some parts have.
func (ls Lists) filesIn(ctx context.Context, parts []Load) (map[mergedFile]bool, error) {
	lists, err := InParallel(ctx, parts, ls.l.Sources)
	files := map[mergedFile]bool{}
	for _, s := range slices.Concat(lists...) {
		files[s.asMerged()] = true
	}
	return files, err
}

// progress tells the loader of a part what is left to do.
func (r *repair) progress(table string) string {
	words := fmt.Sprintf("%s of %s was merged from many loads", partitionWords(r.unit.Partition), r.unit.Load)
	if brought := r.inParts + r.fresh; brought < r.files {
		return fmt.Sprintf("%s, and stays lost until all its %d files have been loaded again within a day (so far %d); if some "+
			"are gone for good, `%s` and load the rest again", words, r.files, brought, DropCommand(table, r.unit))
	}
	return fmt.Sprintf("%s, and has all its files again; it is healed once `braid loads %s --lost` no longer lists it", words, table)
}

// keepPart gives the record of a part, unless another has brought one of its files since it began.
func (t *Txn) keepPart(h History, s Staged, lost Load) (Load, error) {
	part := s.Load
	rivals := Except(partsOf(h.replaced, lost), func(other Load) bool { return other.Since <= part.Pending.Checked })
	taken, err := t.Ledger.Lists().filesIn(t.Ctx, rivals)
	if err != nil {
		return part, unansweredUnlessForged(err)
	}
	var own []Source
	if err := kv.Decode(s.draft.value, &own); err != nil {
		return part, err
	} else if slices.ContainsFunc(own, func(s Source) bool { return taken[s.asMerged()] }) {
		return part, healedMeanwhile(h.Name)
	}
	at, err := t.Stamp(time.Now())
	part.Healed, part.PartOf, part.Hidden, part.Positions = true, lost.ID, lost.Hidden, Positions{}
	part.Partitions = slices.Clone(part.Partitions)
	for i, p := range part.Partitions {
		part.Partitions[i].Until, part.Partitions[i].Replaced = h.Version+1, &Replacement{At: at, Named: p.Name}
	}
	return part, err
}

// Healable gives this site's lost loads with the partitions of which its parts have every file.
func (m Merges) Healable(h History) (due []Load) {
	site, files := m.Ledger.Self.Node().Site(), map[LoadPartition]int{}
	for _, part := range partsAmong(h.replaced, func(LoadPartition) bool { return true }) {
		for _, p := range part.Partitions {
			files[LoadPartition{part.PartOf, p.Name}] += p.Files
		}
	}
	if len(files) == 0 {
		return nil
	}
	for _, load := range h.Latest().Loads {
		isWhole := func(p Partition) bool { return p.Files > 0 && files[LoadPartition{load.ID, p.Name}] == p.Files }
		if load.Site == site && slices.ContainsFunc(load.Partitions, isWhole) {
			due = append(due, load.Only(isWhole))
		}
	}
	return due
}

// Heal swaps what Healable has given for the open load of BeginEmpty that has an id. It gives ErrChanged if that has changed.
func (m Merges) Heal(ctx context.Context, h History, id piece.Owner, lost Load) error {
	parts := partsOf(h.replaced, lost)
	all, err := m.gatherParts(ctx, lost, parts)
	if err != nil {
		return err
	}
	healed, err := m.store(ctx, Load{ID: id, Site: lost.Site}, h.columnsAt(lost.FirstVersion()), all)
	if err == nil {
		err = healed.draft.Secure(ctx, m.Ledger.Files)
	}
	if err != nil {
		return err
	}
	healed.Options, healed.Files = lost.Options, digestOf(all.sources)
	var units []LoadPartition
	for _, p := range lost.Partitions {
		units = append(units, LoadPartition{lost.ID, p.Name})
	}
	return m.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.History(h.Id)
		if open, _ := h.Load(id); err != nil || open.Since != 0 {
			return err
		}
		return t.swapParts(h, healed, units)
	})
}

// gatherParts takes the rows of some parts, and checks that they have each of the lost files once.
func (m Merges) gatherParts(ctx context.Context, lost Load, parts []Load) (gathering, error) {
	all := newGathering()
	lists, err := InParallel(ctx, parts, m.Ledger.Sources)
	if err != nil {
		return all, err
	}
	again := map[mergedFile]Source{}
	for _, s := range slices.Concat(lists...) {
		again[s.asMerged()] = s
	}
	if all.sources, err = m.Ledger.Sources(ctx, lost); err != nil {
		return all, err
	}
	for i, s := range all.sources {
		var found bool
		if all.sources[i], found = again[s.asMerged()]; !found {
			return all, fmt.Errorf("%w: the parts of the heal of %s lack one of its files", core.ErrInvalid, lost.ID)
		}
	}
	splits, err := InParallel(ctx, parts, m.Ledger.Lists().WithStats)
	for _, s := range slices.Concat(splits...) {
		all.take(s.Partition, []Stretch{{s, piece.RowRange{Before: s.Rows}}})
	}
	return all, err
}

// swapParts commits the load that was made of some lost partitions' parts, and lets go of those.
func (t *Txn) swapParts(h History, healed merged, units []LoadPartition) error {
	lost, err := h.lostLoad(healed.Site, units)
	if err != nil {
		return err
	}
	rules, err := ReadRules(t)
	if err != nil {
		return err
	} else if healed.Load, err = t.swapHealed(h, healed.Load, lost); err != nil {
		return err
	}
	for _, part := range partsOf(h.replaced, lost) {
		record, _ := h.Load(part.ID)
		t.Rewrite(record, func(p Partition) Partition {
			if part.Has(p.Name) {
				p.Replaced = nil
			}
			return p
		})
	}
	healed.Since = h.Version + 1
	err = healed.put(t, h, rules.OfTable(h.Name))
	t.Advance(h.Head)
	return err
}
