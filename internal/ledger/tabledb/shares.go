package tabledb

// This file has what a pin needs of the loads that sites have confirmed and not yet published, which are their tails.

import (
	"cmp"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

func (all Grants) published() (positions map[piece.Site]piece.Position) {
	for _, site := range all.Sites() {
		if positions == nil {
			positions = map[piece.Site]piece.Position{}
		}
		positions[site] = all.Of(site).Published
	}
	return positions
}

// Grants gives those of the pinned version, since a table's history has only the present ones.
func (p Pin) Grants() (all Grants) {
	for _, site := range slices.Sorted(maps.Keys(p.Published)) {
		all = append(all, Grant{Site: site, Published: p.Published[site]})
	}
	return all
}

// SharesOf is Holdings with an empty one for each site whose rows may all be in its tail. A job reads the table at just these sites.
func SharesOf(t Table) []Holding {
	shares := t.Holdings()
	for _, site := range t.Grants.Sites() {
		if i, found := slices.BinarySearchFunc(shares, site, func(h Holding, site piece.Site) int { return cmp.Compare(h.Site, site) }); !found {
			shares = slices.Insert(shares, i, Holding{Site: site})
		}
	}
	return shares
}

// WithTail is the table as it would be if some of a site's loads had been published in its next version.
func WithTail(t Table, tail []Load) Table {
	t.Loads, t.Version, t.ReadAt, t.outlined = slices.Concat(t.Loads, tail), t.Version+1, 0, nil
	for i := range tail {
		t.Loads[len(t.Loads)-1-i].Since = t.Version
	}
	return t
}

// RemovedAfter is RemovedSince, with the removals of rows that the version lacked, and so may have had in a tail.
func RemovedAfter(t Table, version int64) Removals {
	return slices.DeleteFunc(slices.Clone(t.removals), func(r Removal) bool { return r.Version <= version })
}

// OnlyGrewSince reports whether the table has the columns of an earlier version, and has had no rows dropped or expired since.
func OnlyGrewSince(t Table, version int64) bool {
	return len(t.Shapes) > 0 && t.Shapes[len(t.Shapes)-1].Since <= version && len(RemovedAfter(t, version)) == 0
}

// HasUnloggedChange reports whether a site has changed its rows since a pin in a way that its log does not show: by its first load, a
// replacement, a revert, a heal, or a load with other columns. The log must have kept all that the pin lacks.
func HasUnloggedChange(t Table, site piece.Site, pin Pin, tail Tail) bool {
	isUnlogged := func(l Load) bool {
		last := l.Positions.Last
		from := tail.After(last - 1)
		return last == 0 || pin.Published[site] < last && last <= tail.Position && (len(from) == 0 || from[0].Positions.Last != last)
	}
	return slices.ContainsFunc(Unfolded(recentLoads(t, pin.Version)), func(l Load) bool {
		isNew := l.Since > pin.Version && (l.Healed || l.FirstVersion() > pin.Version && l.Origin() == site && isUnlogged(l))
		return l.Site == site && !l.IsAttached() && (isNew || slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.Since > pin.Version }))
	})
}
