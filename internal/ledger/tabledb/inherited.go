package tabledb

// A site owes every date of a table from its first on. An heir must not come to owe the dates that it holds for another
// site merely by looking after those rows. But inherited rows never stand in for a date since the heir's first own.

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// CorrectedBy lists the partitions in which a load at an heir makes good a drop of inherited rows. So does one that brings
// expired dates back from the folder of inherited files, after the policy has been lengthened, and one that replaces a correction.
func (t Table) CorrectedBy(load Load, intent *Pending) (partitions []string) {
	returns := intent.Inherits && t.Retention.Reopened
	replaces := func(name string) bool {
		return len(intent.Replace) > 0 && slices.ContainsFunc(typicalLoads(t), func(l Load) bool { return l.Origin() == load.Site && slices.Contains(l.Corrects, name) })
	}
	t.FailedLoads = slices.DeleteFunc(slices.Clone(t.FailedLoads), func(s FailedLoad) bool { return !s.Dropped || s.Heir != load.Site })
	drops := t.unsettled()
	for _, p := range load.Partitions {
		if slices.ContainsFunc(typicalLoads(t), func(l Load) bool {
			return l.Origin() == load.Site && l.Has(p.Name) && !slices.Contains(l.Corrects, p.Name)
		}) {
			continue // the heir has rows of its own there, which this load may replace
		}
		if returns && t.Retention.HasExpired(p.Name) || replaces(p.Name) || slices.ContainsFunc(drops, func(s FailedLoad) bool { return slices.Contains(s.Partitions, p.Name) }) {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}

func (c *comparison) offersInherited() bool {
	return slices.ContainsFunc(c.loaded, func(f *loadedFile) bool { return f.offered != nil && f.load.inheritedBy(c.site) })
}

// uncorrected lists the partitions that show its site's own habit of loading.
func (l Load) uncorrected() []string {
	return slices.DeleteFunc(PartitionNames(l.Partitions), func(name string) bool { return slices.Contains(l.Corrects, name) })
}

// offersInheritedHistory reports whether an heir's files include the table's oldest date, which it holds for another site.
// Its expired files then need not begin its history: if the files of that date are its own, loading them does.
func (t Table) offersInheritedHistory(site piece.Site, offered []string) bool {
	if !slices.ContainsFunc(typicalLoads(t), func(l Load) bool { return l.inheritedBy(site) }) {
		return false
	}
	by, oldest, held := t.DateColumns(), time.Time{}, []string(nil)
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			date, dated := by.Parse(p.Name)
			if dated && (oldest.IsZero() || date.Start.Before(oldest)) {
				oldest, held = date.Start, nil
			}
			if dated && date.Start.Equal(oldest) && (load.inheritedBy(site) || load.Origin() == site && slices.Contains(load.Corrects, p.Name)) {
				held = append(held, p.Name)
			}
		}
	}
	return slices.ContainsFunc(held, func(name string) bool { return slices.Contains(offered, name) })
}

// BetweenCorrections lists the inherited partitions that an heir would owe only because it has corrected an earlier
// one: those from its first correction up to the first date that it has loaded, sealed or lost for itself. A declared site owes them anyway.
func (t Table) BetweenCorrections(site piece.Site) (partitions []string) {
	if slices.Contains(t.Sites, site) || !slices.ContainsFunc(t.Loads, func(l Load) bool { return l.Origin() == site && len(l.Corrects) > 0 }) {
		return nil
	}
	own := []string{t.LastDropped[site], t.Retention.Began[site]}
	var corrected, inherited []string
	for _, load := range t.Loads {
		if load.Origin() == site {
			own, corrected = append(own, load.uncorrected()...), append(corrected, load.Corrects...)
		} else if load.inheritedBy(site) {
			inherited = append(inherited, PartitionNames(load.Only(func(p Partition) bool { return p.Rows > 0 }).Partitions)...)
		}
	}
	for _, seal := range t.Seals {
		if seal.Site == site && !slices.Contains(corrected, seal.Partition) && !slices.Contains(inherited, seal.Partition) {
			own = append(own, seal.Partition)
		}
	}
	by := t.DateColumns()
	first := func(names []string) (start time.Time) {
		for _, name := range names {
			if p, dated := by.Parse(name); dated && (start.IsZero() || p.Start.Before(start)) {
				start = p.Start
			}
		}
		return start
	}
	from, to := first(corrected), first(own)
	return slices.DeleteFunc(inherited, func(name string) bool {
		p, dated := by.Parse(name)
		return !dated || p.Start.Before(from) || !to.IsZero() && p.End.After(to)
	})
}
