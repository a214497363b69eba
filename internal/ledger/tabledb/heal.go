package tabledb

// This file heals a load whose splits are lost, from its files.
//
// Conversion need not give the same bytes twice, so healing does not put the old splits back.
// It is a load of its own, and one write swaps it for the lost partitions. Every version of the
// table therefore has each row once, also if the nodes that had them were only down, and a
// job that pinned the old version still needs the old splits (rule 1). For the same reason
// a seal need not stop it.
//
// A healing load stands for exactly one earlier load, whose time, origin and ids it takes on. Loads are what an
// operator drops and reverts, so two must never become one.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// findLost asks about the partitions, at this site, in which an offered file's bytes were loaded.
func (c *comparison) findLost(ctx context.Context) (map[LoadPartition]bool, error) {
	offered, asked := map[identity]bool{}, map[LoadPartition]bool{}
	for _, s := range c.Sources {
		offered[placeOf(s)] = !s.Fingerprint.Empty
	}
	var loads []Load
	for _, f := range c.loaded {
		if f.load.Site == c.site && f.storedAs == "" && !f.Fingerprint.Empty && (f.offered != nil || offered[placeOf(f.Source)]) {
			if asked[f.held()] = true; len(loads) == 0 || loads[len(loads)-1].ID != f.holder().ID {
				loads = append(loads, *f.holder())
			}
		}
	}
	if c.Lost == nil || len(loads) == 0 {
		return nil, nil
	}
	for i, load := range loads {
		loads[i] = load.Only(func(p Partition) bool { return asked[LoadPartition{load.ID, p.Name}] })
	}
	units, err := c.Lost(ctx, loads)
	lost := map[LoadPartition]bool{}
	for _, unit := range units {
		lost[unit] = true
	}
	return lost, err
}

// refuseAppendToLost stops a restored copy of lost files from being added as new, by a script that always
// passes Append. Once the originals were healed, or their nodes came back, they would count twice.
func (c *comparison) refuseAppendToLost(lost map[LoadPartition]bool) error {
	if !c.Append || c.SkipLoaded || len(lost) == 0 {
		return nil
	}
	unoffered := map[identity]*loadedFile{}
	for _, f := range c.loaded {
		if lost[f.held()] && f.offered == nil && !f.Fingerprint.Empty {
			unoffered[placeOf(f.Source)] = f
		}
	}
	for i := range c.Sources {
		if s := &c.Sources[i]; c.same[s] == nil && unoffered[placeOf(*s)] != nil {
			return fmt.Errorf("%w: %s has the same bytes as %s, which no live node has now.\n"+
				"  If it is that file, restored: load without --append, or add --skip-loaded, and it heals that load.\n"+
				"  If its rows are new, and only equal: first heal or drop that load", core.ErrInvalid, s.Path, unoffered[placeOf(*s)].describe())
		}
	}
	return nil
}

// A repair is a lost partition of a load, and how much of it is offered.
type repair struct {
	load           *Load
	unit           LoadPartition
	files, offered int // that have rows
	// inParts counts those that earlier commands have brought, and fresh the offered ones among the rest.
	inParts, fresh int
}

func (r *repair) isWhole() bool { return r.offered == r.files }

// mayBePart reports whether its files may come in several commands, as they first did.
func (r *repair) mayBePart() bool { return r.load.Members > 1 }

func (c *comparison) repairs(lost map[LoadPartition]bool) (repairs []*repair) {
	byUnit := map[LoadPartition]*repair{}
	for _, f := range c.loaded {
		if !lost[f.held()] || f.Fingerprint.Empty {
			continue
		}
		r := byUnit[f.held()]
		if r == nil {
			r = &repair{load: f.holder(), unit: f.held()}
			byUnit[r.unit], repairs = r, append(repairs, r)
		}
		isOffered := f.offered != nil && c.readAlike(f)
		if r.files++; isOffered {
			r.offered++
		}
		if c.inParts[f.asMerged()] {
			r.inParts++
			delete(c.moved, f.offered) // so that a repeat from the restored folder skips it
		} else if isOffered {
			r.fresh++
		}
	}
	return slices.DeleteFunc(repairs, func(r *repair) bool { return r.fresh == 0 && !r.isWhole() })
}

// heal plans to heal those lost partitions of one load whose files are all offered, or else a part of a merged one. An offer
// that heals is a restored copy, so its other files with loaded bytes are those files too. All else
// waits for the next load.
func (c *comparison) heal(lost map[LoadPartition]bool, h History) (begun Loading, heals []LoadPartition, err error) {
	if len(c.Replace) > 0 { // the files that it leaves for later would be loaded beside those that they were to replace
		return begun, nil, nil
	}
	repairs, healing := c.repairs(lost), map[LoadPartition]bool{}
	first := slices.IndexFunc(repairs, (*repair).isWhole)
	isPart := first < 0 && c.OnlyHeal == nil
	if isPart {
		first = slices.IndexFunc(repairs, (*repair).mayBePart)
	}
	if first < 0 && len(repairs) > 0 {
		r := repairs[0]
		return begun, nil, fmt.Errorf("%w: no live node has all the rows that %s loaded into %s, and only %d of those %d files are here, unchanged.\n"+
			"  To heal it: bring the site's nodes back, or load all of those files together.\n"+
			"  If the others are gone for good: %s", core.ErrInvalid, r.unit.Load, partitionWords(r.unit.Partition), r.offered, r.files, c.howToGiveUp(r, h.Latest()))
	} else if first < 0 {
		return begun, nil, nil
	}
	load := repairs[first].load
	for _, r := range repairs {
		if (isPart || r.isWhole()) && r.load.ID == load.ID {
			if healing[r.unit], heals = true, append(heals, r.unit); isPart {
				c.notes = append(c.notes, r.progress(c.table))
			}
		}
	}
	next, groups := c.healableAlone(repairs), map[piece.Owner][]Source{}
	var rest []Source
	for i := range c.Sources {
		s, f := &c.Sources[i], c.same[&c.Sources[i]]
		switch isLostFile := f != nil && f.offered == s && !f.Fingerprint.Empty; {
		case isLostFile && isPart && c.inParts[f.asMerged()]:
		case isLostFile && healing[f.held()] && c.readAlike(f):
			begun.Sources = append(begun.Sources, *s)
		case isLostFile && next[f.held()]:
			groups[f.holder().ID] = append(groups[f.holder().ID], *s)
		case f == nil || !c.readAlike(f) || lost[f.held()] && !healing[f.held()]:
			rest = append(rest, *s)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		begun.Later, begun.LaterHeals = append(begun.Later, groups[id]...), append(begun.LaterHeals, len(groups[id]))
	}
	begun.Later = append(begun.Later, rest...)
	// The types are those that the rows first had. A column that has been widened since would keep digits that they lost.
	// That goes for one that has been dropped since too, which a job with an older pin may come to read here (moved_pin.go).
	begun.Heals, begun.Columns = true, h.columnsAt(load.FirstVersion())
	return begun, heals, nil
}

// healableAlone has the lost partitions whose files are all offered, and would be taken for the same ones if only their
// load's were. That may not be so where another load has equal bytes in the partition.
func (c *comparison) healableAlone(repairs []*repair) map[LoadPartition]bool {
	alone, first := map[LoadPartition]bool{}, map[identity]LoadPartition{}
	for _, r := range repairs {
		alone[r.unit] = r.isWhole()
	}
	for _, f := range c.loaded {
		if !f.load.knownAt(c.site) || f.Fingerprint.Empty {
			continue
		}
		if other, found := first[placeOf(f.Source)]; !found {
			first[placeOf(f.Source)] = f.held()
		} else if other != f.held() {
			alone[other], alone[f.held()] = false, false
		}
	}
	return alone
}

// howToGiveUp advises a replacement only if that would take out just the lost rows.
func (c *comparison) howToGiveUp(r *repair, t Table) string {
	if r.load.Members > 1 {
		return fmt.Sprintf("it was merged from %d loads, so `%s`, have each loader load its files again, and then run `%s`",
			r.load.Members, DropCommand(c.table, r.unit), ForgoCommand(c.table, "", r.unit.Partition))
	}
	if own := t.within(c.site, r.unit.Partition); len(own) != 1 || own[0].ID != r.unit.Load {
		return fmt.Sprintf("`%s`, and load what is left of them", DropCommand(c.table, r.unit))
	}
	return "load what is left of the partition with --replace --drop-unmatched"
}

// lostLoad gives the partitions that a load heals, or ErrChanged if the table no longer has them.
func (h History) lostLoad(site piece.Site, heals []LoadPartition) (Load, error) {
	wanted := map[LoadPartition]bool{}
	for _, unit := range heals {
		wanted[unit] = true
	}
	for _, load := range h.Latest().Loads {
		if load = load.Only(func(p Partition) bool { return wanted[LoadPartition{load.ID, p.Name}] }); load.Site == site && len(load.Partitions) == len(wanted) {
			return load, nil
		}
	}
	return Load{}, healedMeanwhile(h.Name)
}

// healedSources gives the lost load's own sources, each with the path that it was now read from
// as well, so that a repeat from either folder adds nothing. For a part of a heal it gives only the part's.
func (l *Ledger) healedSources(ctx context.Context, h History, lost Load, read []Source) ([]Source, error) {
	sources, err := l.Sources(ctx, lost)
	if err != nil {
		return nil, err
	}
	found, missing := matchHealed(lost, sources, read)
	if len(missing) == 0 {
		return found, nil
	} else if lost.Members <= 1 {
		return nil, fmt.Errorf("%w: a load that heals must have all the lost files of %s", core.ErrInvalid, partitionWords(missing[0].Partition))
	}
	inParts, err := l.Lists().filesIn(ctx, partsOf(h.replaced, lost))
	if err != nil {
		return nil, err
	}
	found, _ = matchHealed(lost, Except(sources, func(s Source) bool { return inParts[s.asMerged()] }), read)
	if len(Except(found, func(s Source) bool { return s.Fingerprint.Empty })) != len(read) {
		return nil, healedMeanwhile(h.Name)
	}
	return found, nil
}

// matchHealed divides a lost load's sources into those that were read again or have no rows, and the others.
func matchHealed(lost Load, sources, read []Source) (found, missing []Source) {
	files := make([]*loadedFile, len(sources))
	for i, s := range sources {
		files[i] = &loadedFile{Source: s, load: &lost}
	}
	c := compare(Offer{Sources: read, Intent: Intent{Options: lost.Options}}, lost.Site, files)
	c.matchMoved(nil)
	for i, f := range files {
		s := sources[i]
		if f.offered == nil && !f.Fingerprint.Empty && !f.Fingerprint.Tombstone {
			missing = append(missing, s)
			continue
		} else if c.moved[f.offered] {
			s.Fingerprint.Paths = slices.Concat(f.Fingerprint.Paths, f.offered.Fingerprint.Paths)
		}
		found = append(found, s)
	}
	return found, missing
}

func healedMeanwhile(table string) error {
	return fmt.Errorf("the lost rows were healed or dropped meanwhile: table %s %w", table, core.ErrChanged)
}

// commitHeal gives the record of a load that heals all of some lost partitions, or of one that is a part of their heal.
func (t *Txn) commitHeal(h History, s Staged) (Load, error) {
	lost, err := h.lostLoad(s.Load.Site, s.Load.Pending.Heals)
	if err != nil {
		return s.Load, err
	} else if s.Load.Sum().Files < lost.Sum().Files && lost.Members > 1 {
		return t.keepPart(h, s, lost)
	}
	return t.swapHealed(h, s.Load, lost)
}

// swapHealed takes the lost partitions out of the table's next version, and returns the load
// that stands for them.
func (t *Txn) swapHealed(h History, load, lost Load) (Load, error) {
	surplus := map[string]int64{}
	for _, p := range load.Partitions {
		surplus[p.Name] = p.TrueRows()
	}
	for _, p := range lost.Partitions {
		surplus[p.Name] -= p.TrueRows()
	}
	load.Healed, load.First, load.Was, load.Hidden = true, lost.FirstVersion(), lost.LineOfIDs(), lost.Hidden
	load.Loader, load.HeldBy, load.Began, load.Committed = lost.Loader, lost.HeldBy, lost.Began, lost.Committed
	load.Positions, load.Members = lost.Positions, lost.Members
	load.StandsFor, load.Appended, load.SharesFolder = h.Latest().replacements()[lost.ID], lost.Appended, lost.SharesFolder
	record, _ := h.Load(lost.ID)
	t.DropFrom(h, record, func(p Partition) bool { return lost.Has(p.Name) })
	for _, name := range slices.Sorted(maps.Keys(surplus)) {
		if surplus[name] != 0 {
			return load, fmt.Errorf("%w: these files now give a number of rows that differs by %+d from what %s had; if that is right, load them with --replace", core.ErrInvalid, surplus[name], partitionWords(name))
		}
	}
	return load, nil
}
