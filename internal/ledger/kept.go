package ledger

// This file gives a job that has started again a table that no version is: all that it had pinned, and the loads that have come since.
// A load that may repeat or correct pinned rows which the table has lost is left out, since both would be counted. See driver/kept.go.

import (
	"context"
	"slices"
	"strings"

	"braid/internal/piece"
)

// An Addition names some loads as a version of their table had them. It may name none, and then only says that the job has looked at that version.
type Addition struct {
	Version int64
	Loads   []piece.Owner `cbor:",omitempty"`
}

// Seen is the last version from which the table has taken loads.
func (t Table) Seen() int64 {
	if len(t.added) == 0 {
		return t.Version
	}
	return t.added[len(t.added)-1].Version
}

func addedOf(tables []Table) (added map[string][]Addition) {
	for _, table := range tables {
		if len(table.added) > 0 {
			if added == nil {
				added = map[string][]Addition{}
			}
			added[table.Name] = table.added
		}
	}
	return added
}

func (h history) withAdded(t Table, additions []Addition) Table {
	t.added = slices.Concat(t.added, additions)
	for _, addition := range additions {
		t.Loads = slices.Clip(t.Loads)
		for _, id := range addition.Loads {
			if i, found := h.places[id]; found {
				t.Loads = append(t.Loads, h.loads[i].in(addition.Version))
			}
		}
	}
	return t
}

// addedVersions lists the versions that a job holds besides those of its pins. While it waits to be pinned again it holds
// every load that comes, so that one which is dropped at once still shows.
func (h history) addedVersions(j Job) (versions []int64) {
	for _, pin := range slices.Concat(j.Pin, j.Kept) {
		if tableID(pin.Table) != h.id {
			continue
		}
		for _, addition := range j.Added[pin.Table] {
			versions = append(versions, addition.Version)
		}
		for i := 0; len(j.Kept) > 0 && i < len(h.loads); i++ {
			if h.loads[i].Since > pin.Version {
				versions = append(versions, h.loads[i].Since)
			}
		}
	}
	return versions
}

// Saw lists those of a replaced load's partitions that the job had in one of its pins.
func (j Job) Saw(load Load, pin Pin) []string {
	for _, addition := range j.Added[pin.Table] {
		if slices.ContainsFunc(addition.Loads, load.AnswersTo) {
			pin.Version = addition.Version
		}
	}
	return load.SeenBy(pin)
}

// KeptBy reads the loaded tables as a job that has started again had pinned them.
func (l *Ledger) KeptBy(ctx context.Context, j Job) ([]Table, error) {
	return l.Input(ctx, Job{Pin: j.Kept, Added: j.Added})
}

// Extend adds to a table that a job has kept the loads that have come since. A job that reads any of the partitions in short
// cannot use the result, which may lack rows of those that the job should have waited for.
func (l *Ledger) Extend(ctx context.Context, kept Table, sites []piece.Site) (table Table, short []string, err error) {
	table, err = view(ctx, l, func(t *txn) (Table, error) {
		h, err := t.history(tableID(kept.Name))
		if err != nil {
			return Table{}, err
		}
		late := map[piece.Site]int64{}
		for _, site := range sites {
			var delays []delay
			if _, err := t.get(delayedKey(h.id, site), &delays); err != nil {
				return Table{}, err
			}
			for _, d := range append(delays, delay{Told: h.Delayed[site]}) {
				if d.spans(kept.Version) {
					late[site] = max(late[site], d.Told)
				}
			}
		}
		var table Table
		table, short = h.extended(kept, late)
		table.readAt = t.revision
		return table, nil
	})
	return table, short, err
}

// extended is told which sites may have begun a load before the pin without its showing, and for each a version that has all those notices.
func (h history) extended(kept Table, late map[piece.Site]int64) (table Table, short []string) {
	now, addition := h.latest(), Addition{Version: h.Version}
	kept.Loading, kept.Seals, kept.Declaration = now.Loading, slices.Clip(now.Seals), now.Declaration
	kept.Setbacks = slices.DeleteFunc(now.OpenSetbacks(), func(s Setback) bool { return s.Dropped })
	kept.Retention = Retention{} // what had expired by the pin was judged then, and the rest it has
	lost := now.lostLoads(kept.Loads)
	gone := namesIn(lost...)
	if h.DroppedAt > kept.Version {
		if kept.Loading, kept.Setbacks = nil, nil; len(late) > 0 { // the drop has wiped out what they owed
			short = append(gone, "")
		}
		kept.Declaration = Declaration{}
		return h.withAdded(kept, []Addition{addition}), short
	}
	for _, name := range gone { // a drop takes the seals too
		for _, site := range kept.Sites {
			// The partition may never have had one, so it must not make good a load that the site owes there.
			if sealed, ok := kept.sealName(name); ok && !now.owesUnder(Seal{site, sealed}) {
				kept.Seals = append(kept.Seals, Seal{site, sealed})
			}
		}
	}
	isNew := func(load Load) bool {
		return load.first() > kept.Version && !load.isAttached() && !load.notesRevert() &&
			!slices.ContainsFunc(kept.Loads, func(l Load) bool { return load.AnswersTo(l.ID) })
	}
	var brought, withheld []string
	withholding := map[piece.Site]bool{}
	for _, load := range now.Loads {
		if !isNew(load) {
			continue
		}
		switch rivals := slices.DeleteFunc(slices.Clone(lost), func(old Load) bool { return !load.mayStandFor(old) }); {
		case len(rivals) == 0 && keepsTypes(kept.Columns, h.columnsAt(load.first())):
			addition.Loads, brought = append(addition.Loads, load.ID), append(brought, namesIn(load)...)
		case h.mayBeLate(load, late):
			short = append(short, namesIn(append(rivals, load)...)...)
		default:
			withheld, withholding[load.Origin()] = append(withheld, namesIn(load)...), true
		}
	}
	// A partition that is new to the job must not be there for some sites only.
	had := namesIn(kept.Loads...)
	short = append(short, slices.DeleteFunc(withheld, func(name string) bool { return slices.Contains(had, name) || !slices.Contains(brought, name) })...)
	// Nor may a late load have gone with a partition that the job keeps, or have given way to a load that it leaves out.
	for _, load := range now.lostLoads(slices.DeleteFunc(slices.Clone(h.loads), func(load Load) bool { return !isNew(load) || !h.mayBeLate(load, late) })) {
		short = append(short, slices.DeleteFunc(namesIn(load), func(name string) bool { return !slices.Contains(gone, name) && !withholding[load.Origin()] })...)
	}
	// Attached files are never added, and a site makes good a failed load by attaching its folder.
	if slices.ContainsFunc(now.Attachments, func(a Attachment) bool { return a.Since > kept.Version && late[a.Site] > 0 }) {
		short = append(short, "")
	}
	return h.withAdded(kept, []Addition{addition}), slices.Compact(slices.Sorted(slices.Values(short)))
}

// mayBeLate reports whether a load may have the files of a late command. One that was asked for after its site had told of those
// has seen them all when it was committed, and says whether it may repeat one.
func (h history) mayBeLate(load Load, late map[piece.Site]int64) bool {
	for site, told := range late {
		if site == load.Origin() && load.Asked < told || load.first() <= h.Borrowed[site] {
			return true
		}
	}
	return false
}

// owesUnder reports whether a seal would hide a load that has failed or is still open.
func (t Table) owesUnder(seal Seal) bool {
	_, open := t.stillLoading(seal)
	return open || slices.ContainsFunc(t.Failures(seal.Site), func(s Setback) bool { return slices.ContainsFunc(s.Partitions, t.shutOutBy(seal)) })
}

// lostLoads keeps those partitions of some loads whose rows the table no longer has, wherever they had gone.
func (t Table) lostLoads(loads []Load) (lost []Load) {
	holders := t.holders()
	for _, load := range loads {
		if load = load.Only(func(p Partition) bool { return p.Rows > 0 && holders[LoadPartition{load.ID, p.Name}] == nil }); len(load.Partitions) > 0 {
			lost = append(lost, load)
		}
	}
	return lost
}

func namesIn(loads ...Load) (names []string) {
	for _, load := range loads {
		names = append(names, partitionNames(load.Partitions)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// mayStandFor reports whether a load may have the rows of one that the table has lost, or their correction.
func (l Load) mayStandFor(lost Load) bool {
	theirs := slices.Concat(lost.Marks, lost.Contents, lost.RowMarks)
	if slices.ContainsFunc(slices.Concat(l.Marks, l.Contents, l.RowMarks), func(mark uint32) bool { return slices.Contains(theirs, mark) }) {
		return true
	}
	return lost.knownAt(l.Origin()) && (l.Replacing || slices.ContainsFunc(l.Partitions, func(p Partition) bool {
		return slices.ContainsFunc(lost.Partitions, func(q Partition) bool { return selects(p.Name, q.Name) || selects(q.Name, p.Name) })
	}))
}

// keepsTypes reports whether rows that were loaded with later columns can be read with the pinned ones.
func keepsTypes(pinned, later []piece.Column) bool {
	return !slices.ContainsFunc(pinned, func(c piece.Column) bool {
		return slices.ContainsFunc(later, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) && c.Type != d.Type })
	})
}
