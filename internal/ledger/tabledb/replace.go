package tabledb

// This file swaps a site's rows of some partitions for others, and back.
//
// A replacement is one write: the old partitions end with the version in which the new load
// begins. They are marked as Replaced, and their splits stay for as long as that mark does. A write
// takes it off after a day, so that what the ledger calls dead depends on no clock (rule 6).
//
// A site's rows are those that it loaded (Load.Origin), wherever they lie now. So an heir never replaces the rows that it
// has inherited, and a site whose drain was undone still replaces those that it has handed over.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// RevertFor is how long replaced rows can be brought back: until the next night's jobs have shown the mistake.
const RevertFor = 24 * time.Hour

// A Replacement says which load took a partition's place.
type Replacement struct {
	// By is empty if the partition was reverted. It cannot come back then, and is marked only so that its readers are known.
	By piece.Owner `cbor:"By"`
	At time.Time   `cbor:"At"`
	// Named is the partition that the load was to replace: this one, or one above it.
	Named string `cbor:"Named"`
	// Holders counts the sites that held the rows which the load replaced.
	Holders int `cbor:"Holders,omitempty"`
	// Owed says that a failed load owed files to this partition when it was replaced.
	Owed bool `cbor:"1,keyasint,omitempty"`
}

// A scope is a set of partitions' names, as they are spelled. To compare partitions, use a partition.Set.
type scope map[string]bool

func ScopeOf(partitions []string) scope {
	s := scope{}
	for _, name := range partitions {
		s[name] = true
	}
	return s
}

func (s scope) Has(partition string) bool { return s[partition] }

// layout reduces "day=4/region=eu" to "day/region".
func layout(partition string) string {
	terms := strings.Split(strings.ToLower(partition), "/")
	for i := range terms {
		terms[i], _, _ = strings.Cut(terms[i], "=")
	}
	return strings.Join(terms, "/")
}

// within lists the loads that a site has made, with only their partitions that some named ones cover.
func (t Table) within(site piece.Site, named ...string) (loads []Load) {
	s := typesOf(t).Set(named...)
	for _, load := range t.Loads {
		if load = load.Only(func(p Partition) bool { return s.Covers(p.Name) }); load.Origin() == site && len(load.Partitions) > 0 {
			loads = append(loads, load)
		}
	}
	return loads
}

// compareReplacing compares an offer with the files that will stay. But if the partitions hold just
// these files, read just so, it is a repeat: that must not replace anything, or there would be no
// way back to the rows from before the first run.
func compareReplacing(offer Offer, site piece.Site, loaded []*loadedFile) *comparison {
	replaced := offer.types.Set(offer.Replace...)
	var going, inherited, staying []*loadedFile
	for _, f := range loaded {
		switch covered := replaced.Covers(f.Partition); {
		case covered && f.load.Origin() == site:
			going = append(going, f)
		case covered && f.load.inheritedBy(site):
			inherited, staying = append(inherited, f), append(staying, f)
		default:
			staying = append(staying, f)
		}
	}
	c := compare(offer, site, slices.Concat(going, inherited))
	going = slices.DeleteFunc(going, func(f *loadedFile) bool { return f.Fingerprint.Tombstone })
	differs := func(f *loadedFile) bool {
		return f.offered == nil || f.load.Options != offer.Options || len(f.load.Hidden) > 0
	}
	if len(c.same) < len(offer.Sources) || slices.ContainsFunc(going, differs) {
		// An offered file that is one of the site's own must be loaded again, even if an inherited one is just the same.
		offered, twins := map[identity]bool{}, map[*loadedFile]bool{}
		for _, f := range going {
			offered[placeOf(f.Source)] = offered[placeOf(f.Source)] || f.offered != nil
		}
		for _, f := range inherited {
			twins[f], f.offered = f.offered == nil && offered[placeOf(f.Source)], nil
		}
		staying = slices.DeleteFunc(staying, func(f *loadedFile) bool { return twins[f] })
		c = compare(offer, site, staying)
		c.replacing = going
		return c
	}
	c.Replace = nil
	return c
}

// refuseNewerRows stops a replacement that would take out rows which came after its command began, unless it has their very files.
// A command may begin several loads, and may search and read for hours before the first, so it is not enough that each load checks at its commit.
func (c *comparison) refuseNewerRows() error {
	if c.Run.Announcement == "" {
		return nil
	}
	began := beginningOf(c.Run.Announcement)
	for _, f := range c.replacing {
		if !began.had(f.load, c.site) && !f.Fingerprint.Empty && (f.offered == nil || !c.readAlike(f)) {
			return addedMeanwhile(f.unit())
		}
	}
	return nil
}

func addedMeanwhile(rival LoadPartition) error {
	return fmt.Errorf("this replacement is %w: %s added rows to %s while it ran; run it again, with that load's files if they are to stay",
		core.ErrFenced, rival.Load, partitionWords(rival.Partition))
}

// foreseeReplacement checks a replacement before its files are converted, and says what it will do.
func (t Table) foreseeReplacement(begun *Loading, load Load, c *comparison) (err error) {
	if err := t.checkReplace(foreseen(load, begun.Sources), c.Replace); err != nil {
		return err
	}
	var all Partition
	for _, old := range t.Loads {
		all = all.plus(old.Sum())
	}
	for _, old := range t.within(load.Site, c.Replace...) {
		begun.Replaces = begun.Replaces.plus(old.Sum())
		begun.ReadsAnew = begun.ReadsAnew || old.Sum().Rows > 0 && old.Options != c.Options
	}
	begun.ReadsAnew = begun.ReadsAnew || all.Rows > 0 && all.Rows == begun.Replaces.Rows
	begun.Unmatched, err = c.unmatched()
	return err
}

// checkReplace refuses a replacement that would leave the rows which it was meant to take out.
func (t Table) checkReplace(load Load, replace []string) error {
	if len(load.Partitions) == 0 {
		return fmt.Errorf("%w: a replacement needs files", core.ErrInvalid)
	}
	types := typesOf(t)
	replaced, staying, layouts := types.Set(replace...), types.Set(), map[string]string{}
	for _, p := range load.Partitions {
		if !replaced.Covers(p.Name) {
			return fmt.Errorf("%w: a replacement must name the partition of each of its files, and does not name %q", core.ErrInvalid, p.Name)
		}
	}
	some, found, mayDiffer, reachesFar := "", false, mayDifferIn(t), reachesFarther(load, replaced, types)
	for _, old := range t.Loads {
		for _, p := range old.Partitions {
			switch {
			case old.Origin() != load.Site:
				continue
			case !replaced.Covers(p.Name):
				staying.Add(p.Name)
			case old.Attached != 0:
				return fmt.Errorf("%w: %s has attached %s of table %s; change the attached files instead", core.ErrInvalid, old.Site, partitionWords(p.Name), t.Name)
			case !load.Has(p.Name) && (mayDiffer(replaced.Widest(p.Name), p.Name) || p.Rows > 0 && reachesFar(p.Name)):
				return fmt.Errorf("%w: %s has rows in %s, which %s may or may not mean; to replace them, rename the folder to match, or first `%s`",
					core.ErrInvalid, load.Site, p.Name, replaced.Widest(p.Name), DropCommand(t.Name, LoadPartition{old.ID, p.Name}))
			}
			some, found, layouts[layout(p.Name)] = p.Name, found || replaced.Covers(p.Name), p.Name
		}
	}
	for _, p := range load.Partitions {
		if above := staying.Covering(p.Name); len(above) > 0 {
			return fmt.Errorf("%w: these files are in partitions below %s, which has rows of its own; to replace all of it, name its folder, or first drop those rows", core.ErrInvalid, above[0])
		}
	}
	if _, known := layouts[layout(load.Partitions[0].Name)]; !found && !known && len(layouts) > 0 {
		return fmt.Errorf("%w: nothing would be replaced: these files are in partition %q, and %s has partitions such as %q; put them in folders like those, and name such a folder",
			core.ErrInvalid, load.Partitions[0].Name, load.Site, some)
	}
	return t.refuseEmpty(load, replace)
}

// refuseEmpty refuses a replacement that has no rows, or none for a partition which it names and which has some. Without DropUnmatched, that
// goes for a partition below those too. A file may turn out to have no rows only when it is converted, so the commit asks again.
func (t Table) refuseEmpty(load Load, replace []string) error {
	types := typesOf(t)
	replaced, going, offered, hasRows, filled := types.Set(replace...), types.Set(), types.Set(), types.Set(), types.Set()
	olds := t.within(load.Site, replace...)
	for _, old := range olds {
		for _, p := range old.Partitions {
			going.Add(p.Name)
		}
	}
	for _, p := range load.Partitions {
		for _, name := range going.Covering(p.Name) {
			if offered.Add(name); p.HasTrueRows() {
				hasRows.Add(name)
			}
		}
		for _, name := range replaced.Covering(p.Name) {
			if p.HasTrueRows() {
				filled.Add(name)
			}
		}
	}
	isEmptied := func(p Partition) bool {
		return p.HasTrueRows() && (!filled.Covers(p.Name) || offered.Has(p.Name) && !hasRows.Has(p.Name) && !load.Pending.DropUnmatched)
	}
	name, empty := load.Partitions[0].Name, !load.Sum().HasTrueRows()
	for _, old := range olds {
		if i := slices.IndexFunc(old.Partitions, isEmptied); i >= 0 {
			name, empty = old.Partitions[i].Name, true
		}
	}
	if !empty {
		return nil
	}
	drop := Selection{Site: load.Site, Partition: name}.dropCommand(t.Name)
	if top := t.within(load.Site, ""); name == "" && len(top) > 0 && len(t.PartitionColumns()) > 0 { // no flag names the top level alone
		drop = DropCommand(t.Name, LoadPartition{Load: top[0].ID})
	}
	return fmt.Errorf("%w: the replacement for %s has no rows; if the old ones are to go, `%s`", core.ErrInvalid, partitionWords(name), drop)
}

// foreseen gives a load one row for each file that has any, so that an empty replacement is refused before its files are converted.
func foreseen(load Load, sources []Source) Load {
	load.Partitions = slices.Clone(load.Partitions)
	for _, s := range sources {
		if !s.Fingerprint.Empty {
			load.Partitions = AddPartition(load.Partitions, Partition{Name: s.Partition, Rows: 1})
		}
	}
	return load
}

// swapReplaced takes the rows that a load replaces out of the table's next version.
func (t *Txn) swapReplaced(h History, load Load, replace []string) error {
	now, replaced := h.Latest(), h.types().Set(replace...)
	if err := now.checkReplace(load, replace); err != nil {
		return err
	}
	at, err := t.Stamp(time.Now())
	if err != nil {
		return err
	}
	going := now.within(load.Site, replace...)
	holders, owed := holdersOf(going), overlapsAny(owedPartitions(now.Failures(load.Site)))
	for _, old := range going {
		record, _ := h.Load(old.ID)
		t.Rewrite(record, func(p Partition) Partition {
			if names := replaced.Covering(p.Name); p.Until == 0 && len(names) > 0 {
				p.Until, p.Replaced = h.Version+1, &Replacement{By: load.ID, At: at, Named: names[0], Holders: holders, Owed: owed(p.Name)}
			}
			return p
		})
	}
	return nil
}

func holdersOf(loads []Load) int {
	sites := map[piece.Site]bool{}
	for _, load := range loads {
		sites[load.Site] = true
	}
	return len(sites)
}

// replacements gives the replacement that each load is or stands for, if it can be reverted.
func (t Table) replacements() map[piece.Owner]piece.Owner {
	all := map[piece.Owner]piece.Owner{}
	for _, load := range t.Replaced {
		for _, p := range load.Partitions {
			all[p.Replaced.By] = p.Replaced.By
		}
	}
	for _, load := range t.Loads {
		if all[load.StandsFor] != "" {
			all[load.ID] = load.StandsFor
		}
	}
	return all
}

// isPartOf reports whether a load is a replacement, or has healed some of it.
func (l Load) isPartOf(replacement piece.Owner) bool {
	return l.ID == replacement || l.StandsFor == replacement
}

// ReplacedBy lists the partitions, by load, that a load replaced and that can still be brought back.
func (t Table) ReplacedBy(id piece.Owner) (loads []Load) {
	if id = t.replacements()[id]; id == "" {
		return nil
	}
	for _, load := range t.Replaced {
		if load = load.Only(func(p Partition) bool { return p.Replaced.By == id }); len(load.Partitions) > 0 {
			loads = append(loads, load)
		}
	}
	return loads
}

// Revert undoes a replacement at a node's site, in one write: the load's rows go, and those that it
// replaced come back. It returns their sum. A repeat changes nothing.
//
// The same write commits a load without rows, which holds the tombstones of the reverted files.
func (l *Ledger) Revert(ctx context.Context, table string, id piece.Owner, node piece.Node, administrator bool) (Partition, error) {
	return RevertWith(ctx, l, table, id, node, RevertOptions{Administrator: administrator})
}

// RevertOptions say what a revert may do that is otherwise refused.
type RevertOptions struct {
	// Administrator allows sealed partitions.
	Administrator bool
	// KeepTypes allows a column to stay as wide as the load made it.
	KeepTypes bool
}

// RevertWith is Ledger.Revert with options.
func RevertWith(ctx context.Context, l *Ledger, table string, id piece.Owner, node piece.Node, may RevertOptions) (back Partition, err error) {
	h, err := view(ctx, l, func(t *Txn) (History, error) { return t.History(TableID(table)) })
	if named, _ := h.Load(id); named.StandsFor != "" {
		id = named.StandsFor
	}
	if back, done := h.revertedBy(id); err != nil || done {
		return back, err
	}
	if err := h.checkRevert(id, h.Latest().ReplacedBy(id), node.Site(), may.Administrator); err != nil {
		return back, err
	}
	begun := Loading{Site: node.Site()}
	if begun.Sources, err = l.revertedFiles(ctx, h.Latest(), id); err != nil {
		return back, err
	}
	if begun.ID, err = l.BeginEmpty(ctx, table, node); err != nil {
		return back, err
	}
	notes, blobs, err := l.stageLoad(ctx, Load{ID: begun.ID, Site: begun.Site}, begun.Sources, Listed{})
	if err != nil {
		return back, err
	}
	notes.Loader, notes.Began = node, time.Now().UTC()
	for _, s := range begun.Sources {
		notes.Partitions = AddPartition(notes.Partitions, Partition{Name: s.Partition})
	}
	err = l.update(ctx, func(t *Txn) (err error) {
		back, err = t.revert(TableID(table), id, notes, blobs, may)
		return err
	})
	_ = l.AbandonLoad(ctx, begun.ID) // if it was not committed; or else it expires
	return back, err
}

// revertedBy sums up the rows that are back in the table because a load was reverted.
func (h History) revertedBy(id piece.Owner) (back Partition, found bool) {
	for load := range h.All {
		load = load.Only(func(p Partition) bool { return p.Reverts == id && id != "" && p.Until == 0 })
		back, found = back.plus(load.Sum()), found || len(load.Partitions) > 0
	}
	return back, found
}

// revertedFiles gives the tombstones that a replacement's files need once it is reverted.
func (l *Ledger) revertedFiles(ctx context.Context, table Table, id piece.Owner) ([]Source, error) {
	var returning []Source
	var named []string
	for _, load := range table.ReplacedBy(id) {
		sources, err := l.Sources(ctx, load)
		if err != nil {
			return nil, err
		}
		returning = append(returning, sources...)
		for _, p := range load.Partitions {
			named = append(named, p.Replaced.Named)
		}
	}
	going := slices.DeleteFunc(slices.Clone(table.Loads), func(load Load) bool { return !load.isPartOf(id) })
	return l.tombstonesOf(ctx, going, returning, typesOf(table), named)
}

func (t *Txn) revert(table string, id piece.Owner, notes Load, blobs []clientv3.Op, may RevertOptions) (back Partition, err error) {
	h, err := t.History(table)
	if back, done := h.revertedBy(id); err != nil || done {
		return back, err
	}
	old := h.Latest().ReplacedBy(id)
	all, err := h.WholeInReach(notes.Site)
	if err := cmp.Or(err, h.checkRevert(id, old, notes.Site, may.Administrator)); err != nil {
		return back, err
	}
	if err := t.refuseLoadedSince(all, id, old); err != nil {
		return back, err
	}
	if _, open := h.Load(notes.ID); !open {
		return back, fmt.Errorf("the revert of %s is %w: it took too long; run it again", id, core.ErrFenced)
	}
	for _, load := range old {
		back = back.plus(load.Sum())
		t.bringBack(h, load.ID, id)
	}
	narrow := h.narrowed(func(load Load, _ Partition) bool { return load.isPartOf(id) }, columnsToo)
	if _, err := h.Whole(); err != nil && len(narrow.Shapes) > len(h.Shapes) {
		if !may.KeepTypes {
			return back, err
		}
		narrow = h.Head
	}
	if err := refuseLastingType(h, id, narrow.columnsAt(h.Version+1)); err != nil && !may.KeepTypes {
		return back, err
	}
	h.Head = narrow
	h = t.Lose(h, Selection{Load: id}, h.addedBy(id, old), func(Seal) bool { return false })
	for load := range h.All {
		if load.isPartOf(id) {
			t.Rewrite(load, func(p Partition) Partition {
				if p.Until == 0 {
					p.Until, p.Replaced = h.Version+1, &Replacement{At: notes.Began, Named: p.Name}
				}
				return p
			})
		}
	}
	if notes.Since = h.Version + 1; len(notes.Partitions) > 0 {
		t.PutCommitted(table, notes)
		t.Writes = append(t.Writes, blobs...)
	}
	t.Advance(h.Head)
	return back, nil
}

// addedBy gives what a replacement had added beside the rows that it replaced. Nothing comes back there, so to revert it is to drop those.
// So it is where files were owed, and fewer come back than go. Without a debt, more files may only be the same rows, cut otherwise.
func (h History) addedBy(id piece.Owner, old []Load) Losses {
	added, returning, going, owed, types := Losses{}, map[string]Partition{}, map[string]int{}, map[string]bool{}, h.types()
	for _, load := range old {
		for _, p := range load.Partitions {
			key := types.Key(p.Name)
			returning[key], owed[key] = returning[key].plus(p), owed[key] || p.Replaced.Owed
		}
	}
	for _, load := range h.Latest().Loads {
		if !load.isPartOf(id) {
			continue
		}
		for _, p := range load.Partitions {
			key := types.Key(p.Name)
			going[key] += p.Files
			if back, returns := returning[key]; !returns || !back.HasTrueRows() && p.HasTrueRows() || owed[key] && back.Files < going[key] {
				added.Add(load, p.Name)
			}
		}
	}
	return added
}

// checkRevert refuses if rows have come into the partitions since. They may be other versions
// of the old files, and would then count twice.
func (h History) checkRevert(id piece.Owner, old []Load, site piece.Site, administrator bool) error {
	if len(old) == 0 {
		return fmt.Errorf("rows of table %s that %s replaced: %w; they are kept for a day, and `braid loads %[1]s` lists them", h.Name, id, core.ErrNotFound)
	}
	if old[0].Origin() != site {
		return fmt.Errorf("%w: %s was loaded at %s; revert it there", core.ErrInvalid, id, old[0].Origin())
	}
	if holdersOf(old) < old[0].Partitions[0].Replaced.Holders {
		return fmt.Errorf("%w: some of the rows that %s replaced were at a site that no longer keeps them; load the old files again with --replace", core.ErrInvalid, id)
	}
	replacing := slices.DeleteFunc(slices.Collect(h.All), func(load Load) bool { return !load.isPartOf(id) })
	touched, version, sealed := scope{}, old[0].Partitions[0].Until, h.Latest().SealedAt(site)
	for _, load := range slices.Concat(old, replacing) {
		for _, p := range load.Partitions {
			if p.IsReplaced() {
				touched[p.Replaced.Named] = true
			}
			if touched[p.Name] = true; !administrator && sealed(p.Name) {
				return h.needsAdministrator(site, p.Name)
			}
		}
	}
	shared := indexOverlaps(h.types().Parse, touched)
	for _, later := range h.Latest().Loads {
		for _, p := range later.Partitions {
			if later.Origin() == site && !later.isPartOf(id) && p.Rows > 0 && max(later.Since, p.Since) > version && (touched[p.Name] || shared.with(p.Name) != "") {
				return fmt.Errorf("%w: %s has added to %s since; first revert that load if it was a replacement, or else `%s`",
					core.ErrInvalid, later.ID, partitionWords(p.Name), DropCommand(h.Name, LoadPartition{later.ID, p.Name}))
			}
		}
	}
	return nil
}

// refuseLoadedSince stops a revert if a file that it would bring back has since been loaded or attached in another partition,
// or at another site. Those loads were compared only with the rows that the table had then.
func (t *Txn) refuseLoadedSince(h Whole, id piece.Owner, old []Load) error {
	now, site := h.Latest(), old[0].Origin()
	version := old[0].Partitions[0].Until
	gained := slices.DeleteFunc(now.GainedSince(version), func(load Load) bool {
		return load.isPartOf(id) || load.FirstVersion() <= version && !slices.ContainsFunc(load.Partitions, func(p Partition) bool { return p.Since > version })
	})
	if len(gained) == 0 {
		return nil
	}
	lists, err := InParallel(t.Ctx, old, t.Ledger.Sources)
	if err != nil {
		return unansweredUnlessForged(err)
	}
	returning := slices.DeleteFunc(slices.Concat(lists...), func(s Source) bool { return s.Fingerprint.Tombstone })
	files, err := t.Ledger.RelatedFiles(t.Ctx, gained, site, Offer{Sources: returning, types: typesOf(now)})
	if err != nil {
		return unansweredUnlessForged(err)
	}
	has, c := newLikeness(site, files), compare(Offer{Sources: returning, types: typesOf(now)}, site, files)
	for _, s := range returning {
		f, _ := has.find(s, false, true)
		if f = cmp.Or(f, c.versionElsewhere(&s)); f == nil {
			continue
		}
		remedy := "first `" + DropCommand(h.Name, f.unit()) + "`"
		if f.load.IsAttached() {
			remedy = "first move it away, and repeat `braid attach`"
		}
		return fmt.Errorf("%w: a file that the revert would bring back to %s seems to be %s, and would count twice.\n"+
			"  If it is that file: %s.\n"+
			"  If both should count: load the old files again, with --replace --append", core.ErrInvalid, partitionWords(s.Partition), now.describeFile(f), remedy)
	}
	return nil
}

// bringBack lists each partition a second time, from the next version on. The first entry
// stays, since a job may have pinned a version from before the replacement, or one from during it.
func (t *Txn) bringBack(h History, id, replacedBy piece.Owner) {
	record, _ := h.Load(id)
	var partitions []Partition
	for _, p := range record.Partitions {
		if p.Replaced != nil && p.Replaced.By == replacedBy {
			p.Replaced = nil
			partitions = append(partitions, p)
			p.Since, p.Until, p.Reverts = h.Version+1, 0, replacedBy
		}
		partitions = append(partitions, p)
	}
	record.Partitions = partitions
	t.putPartitions(record)
}

// ReleaseReplaced lets go of the rows that were replaced before a time.
func (l *Ledger) ReleaseReplaced(ctx context.Context, before time.Time) error {
	due := func(p Partition) bool { return p.Replaced != nil && p.Replaced.At.Before(before) }
	all, err := view(ctx, l.Local(), (*Txn).Histories)
	for i := 0; err == nil && i < len(all); i++ {
		if !slices.ContainsFunc(all[i].Committed, func(load Load) bool { return slices.ContainsFunc(load.Partitions, due) }) {
			continue
		}
		err = l.update(ctx, func(t *Txn) error {
			h, err := t.History(TableID(all[i].Name))
			for load := range h.All {
				t.Rewrite(load, func(p Partition) Partition {
					if due(p) {
						h.Head, p.Replaced = h.WithReleased(load, p), nil
					}
					return p
				})
			}
			if len(t.Writes) > 0 {
				t.Advance(h.Head)
			}
			return err
		})
	}
	return err
}

// SeenBy lists those of a replaced load's partitions that were in the version which a job pinned.
func (l Load) SeenBy(pin Pin) (partitions []string) {
	for _, p := range l.Partitions {
		if pin.Reading == nil && l.FirstVersion() <= pin.Version && pin.Version < p.Until {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}
