package tabledb

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Selection is some of a table's rows. A field that is empty selects all.
type Selection struct {
	// Partition selects those that have every column=value of it.
	Partition string
	// Site selects the rows that a site holds, in a list. A drop takes those that it loaded.
	Site piece.Site
	// Load also selects the loads that stand for it since it was moved or healed.
	Load piece.Owner

	types *partition.Types // a pointer, so that selections can be compared
}

// In gives the selection that compares partitions by a table's types. Otherwise their values are compared as text.
func (s Selection) In(t Table) Selection {
	if s.Partition != "" {
		s.types = new(typesOf(t))
	}
	return s
}

func (s Selection) contains(name string) bool {
	types := *cmp.Or(s.types, new(partition.Types))
	return s.Partition == "" || types.Parse(s.Partition).Contains(types.Parse(name))
}

func (s Selection) selects(load Load, p Partition) bool {
	if s.Load != "" && load.Has(s.Partition) && p.Name != s.Partition && strings.Count(p.Name, "/") == strings.Count(s.Partition, "/") {
		return false // a load may have two spellings, of which advice names only the one that is lost
	}
	return cmp.Or(s.Site, load.Site) == load.Site && load.AnswersTo(cmp.Or(s.Load, load.ID)) && s.contains(p.Name)
}

// takes is selects for a drop. An heir's operator who drops a day to load it again does not mean the inherited rows, whose
// files may be gone with their site.
func (s Selection) takes(load Load, p Partition) bool {
	if s.Load != "" && s.selects(load, p) {
		return true
	}
	load.Site = load.Origin()
	return s.selects(load, p)
}

// checkHandedOver refuses a drop by site where it matters which of the two is meant, the site that loaded rows or the one that holds them.
// Only a drop that is surely no repeat is refused for finding none of the site's own.
func (t Table) checkHandedOver(s Selection, isFirstTry bool) error {
	if s.Site == "" || s.Load != "" {
		return nil
	}
	var kept, handed, inherited *Load
	for _, load := range (Selection{Partition: s.Partition}).In(t).Select(t.Loads) {
		switch made, held := load.Origin() == s.Site, load.Site == s.Site; {
		case made && held:
			kept = &load
		case made:
			handed = &load
		case held:
			inherited = &load
		}
	}
	switch {
	case kept != nil && handed != nil:
		return fmt.Errorf("%w: %s has handed some of these rows to %s, and holds others; drop them with --load, as `braid loads %s` lists them", core.ErrInvalid, s.Site, handed.Site, t.Name)
	case kept == nil && handed == nil && inherited != nil && isFirstTry:
		return fmt.Errorf("%w: %s holds these rows for %s, which loaded them; if they are to go, drop them with --site %[3]s", core.ErrInvalid, s.Site, inherited.Origin())
	}
	return nil
}

// checkMeant refuses a drop that would take a partition which has the selected value, but may not be the one that its user means.
func checkMeant(t Table, s Selection) error {
	mayDiffer := mayDifferIn(t)
	for _, load := range t.Loads {
		for _, p := range load.Partitions {
			if s.Partition != "" && s.takes(load, p) && mayDiffer(s.Partition, p.Name) {
				return fmt.Errorf("%w: table %s has rows in %s, which %s may or may not mean; spell the partition as `braid loads %[2]s` lists it, and name the load if there are both, as in `%[5]s`",
					core.ErrInvalid, t.Name, p.Name, s.Partition, DropCommand(t.Name, LoadPartition{load.ID, p.Name}))
			}
		}
	}
	return nil
}

// DropCommand is the command line that drops one partition of one load. Advice to drop rows should name no more than that.
func DropCommand(table string, unit LoadPartition) string {
	return Selection{Load: unit.Load, Partition: unit.Partition}.dropCommand(table)
}

var plainWord = regexp.MustCompile(`^[\pL\pN_=/.,:%+@-]+$`)

// dropCommand quotes its words, since a shell would make dept=R of dept=R&D.
func (s Selection) dropCommand(table string) string {
	command := "braid drop"
	for _, flag := range [][2]string{{"table", table}, {"site", string(s.Site)}, {"load", string(s.Load)}, {"partition", s.Partition}} {
		if name, value := flag[0], flag[1]; plainWord.MatchString(value) {
			command += fmt.Sprintf(" --%s %s", name, value)
		} else if value != "" {
			command += fmt.Sprintf(" --%s '%s'", name, strings.ReplaceAll(value, "'", `'\''`))
		}
	}
	return command
}

// Select lists the loads that have selected partitions, with only those.
func (s Selection) Select(loads []Load) (selected []Load) {
	for _, load := range loads {
		if load = load.Only(func(p Partition) bool { return s.selects(load, p) }); len(load.Partitions) > 0 {
			selected = append(selected, load)
		}
	}
	return selected
}

func (s Selection) String() (words string) {
	if s.Partition != "" {
		words += ", partition " + s.Partition
	}
	if s.Site != "" {
		words += ", site " + string(s.Site)
	}
	if s.Load != "" {
		words += ", " + string(s.Load)
	}
	return words
}

// DropAsOf removes the selected rows, with every seal that covered any of them. An empty selection removes the
// whole table. Jobs that have pinned the rows keep them until they end.
//
// It drops only what the version had, so that a repeat cannot drop what was
// loaded after the first try. Zero is the latest. A whole table cannot go while it
// has newer rows, so that gives ErrChanged.
func (l *Ledger) DropAsOf(ctx context.Context, table string, s Selection, version int64) (dropped Partition, err error) {
	var upTo int64
	err = l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if err != nil {
			return err
		}
		if !t.Unsure {
			upTo = cmp.Or(version, h.Version)
		}
		if h.Version < upTo { // this voter is behind, or the caller is wrong
			return fmt.Errorf("version %d of table %s: %w", upTo, table, core.ErrNotFound)
		}
		s := s.In(h.Latest())
		whole := s == Selection{}
		if whole && h.DroppedAt > upTo {
			return nil // this is a repeat, or another drop has done its work
		}
		all, unpaused := h.WholeInReach()
		if whole {
			all, unpaused = h.Whole()
		}
		isFirstTry := upTo >= t.Barrier.first
		if err := cmp.Or(unpaused, h.refuseAttached(s), h.refuseFolded(s.Load), checkMeant(h.Latest(), s), h.Latest().checkHandedOver(s, isFirstTry)); err != nil {
			return err
		}
		asOf, err := t.lastVersionAlike(h, s, upTo)
		if err != nil {
			return err
		} else if whole && asOf < h.Version {
			return fmt.Errorf("table %s has %w; nothing was dropped, so drop it again", table, errGained)
		}
		now := t.drop(all, s, asOf)
		switch _, known := h.answering(s.Load); {
		case len(t.Writes) > 0 && version == 0: // its client saw no such table
			dropped = now
			return t.CheckSentAfter(h.lastLoad())
		case len(t.Writes) > 0:
			dropped = now
		case !t.Unsure && (isFirstTry || s.Load != "" && !known):
			return all.nothingToDrop(table, s)
		}
		return nil
	})
	return dropped, err
}

// nothingToDrop says that the rows do not exist only if every site that may have them has answered.
func (w Whole) nothingToDrop(table string, s Selection) error {
	unheard := Except(w.Unheard(), func(site piece.Site) bool { return cmp.Or(s.Site, site) != site })
	if _, known := w.answering(s.Load); len(unheard) == 0 || known {
		return fmt.Errorf("table %s%v: %w; `braid loads %[1]s` lists what it has", table, s, core.ErrNotFound)
	}
	return fmt.Errorf("%w: table %s%v: no site that answered has such rows, but sites %v are out of reach and may have "+
		"loaded them; nothing was dropped, so run this again when those are back", core.ErrInvalid, table, s, unheard)
}

var errGained = fmt.Errorf("%w, by gaining rows", core.ErrChanged)

// lastVersionAlike is the table's latest version if the selection has gained nothing since an earlier one, and otherwise
// that earlier one. Most versions come of other things, such as a load that has only begun, and must not disturb a drop.
func (t *Txn) lastVersionAlike(h History, s Selection, version int64) (int64, error) {
	if s.Load != "" { // an id never comes to mean other rows, though a dark site may publish its load after the drop was sent
		return h.Version, nil
	}
	for _, load := range h.Latest().Loads {
		if slices.ContainsFunc(load.Partitions, func(p Partition) bool { return load.entered() > version && s.takes(load, p) }) {
			return version, nil
		}
	}
	if s == (Selection{}) && slices.ContainsFunc(h.Attachments, func(a Attachment) bool { return a.Since > version }) {
		return version, nil
	} else if s == (Selection{}) || version == h.Version {
		return h.Version, nil
	}
	later, err := t.List(SealPrefix+h.Id+"/", clientv3.WithMinModRev(version+1))
	for _, stored := range later {
		if seal, err := DecodeSeal(stored); err != nil || s.names(seal) {
			return version, err
		}
	}
	return h.Version, err
}

// entered is the version in which a load's rows came into the table. Rows that were healed, moved, listed again or brought back by a revert are still those rows.
func (l Load) entered() int64 { return cmp.Or(l.Attached, l.FirstVersion()) }

func (s Selection) names(seal Seal) bool {
	return s.Load == "" && cmp.Or(s.Site, seal.Site) == seal.Site && s.contains(seal.Partition)
}

func (t *Txn) drop(all Whole, s Selection, upTo int64) (dropped Partition) {
	h, lost := all.History, Losses{}
	for load := range h.All {
		t.Rewrite(load, func(p Partition) Partition {
			if load.Since == 0 || load.entered() > upTo || !s.takes(load, p) {
				return p
			}
			if p.Until == 0 {
				p.Until, dropped = h.Version+1, dropped.plus(p)
				lost.Add(load, p.Name)
			} else { // or a revert would bring them back
				h.Head, p.Replaced = h.WithReleased(load, p), nil
			}
			return p
		})
	}
	if undo := rowsOnly; len(t.Writes) > 0 && s != (Selection{}) && len(all.Unheard()) == 0 { // a dark site may have loads in the wider types
		if s.Load != "" {
			undo = typesToo
		}
		h.Head = h.narrowed(func(load Load, p Partition) bool { return load.entered() <= upTo && s.takes(load, p) }, undo)
	}
	current := h.Version == upTo
	noted := lost
	if s == (Selection{}) && h.Latest().exists() { // what Lose notes of each site ends with the table, and takes parsing every partition's name
		noted = nil
	}
	h = t.Lose(h, s, noted, func(seal Seal) bool { return s.names(seal) && (current || len(t.Writes) > 0) })
	h.Head = h.WithDroppedRows(slices.Concat(slices.Collect(maps.Values(lost))...))
	if load, found := h.answering(s.Load); found && len(t.Writes) > 0 {
		h.Head = h.owingMembers(load, lost)
		h.DroppedLoads = append(slices.Clone(h.DroppedLoads[max(0, len(h.DroppedLoads)+1-droppedLoadsKept):]), droppedLoad{s.Load, load.Origin(), load.Marks})
	}
	whole, attached := s == Selection{}, len(h.Attachments)
	h.Head = h.Without(func(a Attachment) bool { return whole && a.Since <= upTo })
	if whole {
		h.DroppedAt = h.Version + 1
	}
	if whole && h.Latest().exists() {
		h.Declaration, h.LastDropped, h.Losers, h.FailedLoads, h.Retention = Declaration{}, nil, nil, nil, Retention{}
		h.Withdrawn, h.Through, h.MissedDrops = nil, nil, nil
		h.Grants.endAll(t.Txn, h.Id)
		t.Advance(h.reshaped(nil))
	} else if len(t.Writes) > 0 || len(h.Attachments) < attached {
		h.MissedDrops = t.noteMissed(all, s, lost)
		t.Advance(h.Head)
	}
	return dropped
}

// answering finds the oldest record that has an id, or had it.
func (h History) answering(id piece.Owner) (Load, bool) {
	for load := range h.All {
		if load.AnswersTo(id) {
			return load, true
		}
	}
	return Load{}, false
}

// A droppedLoad is remembered so that its files do not come back unnoticed. They are not refused:
// dropping a load and loading its folder again is also how one load is corrected.
type droppedLoad struct {
	ID    piece.Owner `cbor:"ID"`
	Site  piece.Site  `cbor:"Site"`
	Marks []uint32    `cbor:"Marks"`
}

// droppedLoadsKept adds up to a kilobyte to the head, which every change to the table writes.
const droppedLoadsKept = 4

// returning has a sentence for each dropped load of which a new load has a file.
func (h Head) returning(begun Loading) (notes []string) {
	for _, dropped := range h.DroppedLoads {
		i := slices.IndexFunc(begun.Sources, func(s Source) bool { return slices.Contains(dropped.Marks, s.contentMark()) })
		if i >= 0 && dropped.Site == begun.Site && !begun.Heals {
			notes = append(notes, fmt.Sprintf("this brings back files of %s, which was dropped, such as %s; if they were to stay out, move them away, "+
				"`braid drop --table %s --load %s`, and load again", dropped.ID, begun.Sources[i].Path, h.Name, begun.ID))
		}
	}
	return notes
}

// dropLoad takes what is left of a load out of the table's next version.
func (t *Txn) dropLoad(h History, load Load) {
	t.DropFrom(h, load, func(Partition) bool { return true })
}

func (t *Txn) DropFrom(h History, load Load, chosen func(Partition) bool) {
	t.Rewrite(load, func(p Partition) Partition {
		if p.Until == 0 && chosen(p) {
			p.Until = h.Version + 1
		}
		return p
	})
}

// Rewrite passes each of a load's partitions through a change, and writes the load if any differs.
func (t *Txn) Rewrite(load Load, change func(Partition) Partition) {
	changed := make([]Partition, len(load.Partitions))
	for i, p := range load.Partitions {
		changed[i] = change(p)
	}
	if !slices.Equal(changed, load.Partitions) {
		load.Partitions = changed
		t.putPartitions(load)
	}
}

// lastLoad is the revision at which the table's newest load began.
func (h History) lastLoad() (revision int64) {
	for load := range h.All {
		revision = max(revision, load.created)
	}
	return revision
}
