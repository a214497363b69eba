package ledger

// This file remembers that a site stopped owing some files because another load had their bytes, at another site or in another
// partition. That is enough for a job that reads the whole table. But one that has started again may leave that load out (see kept.go).

import (
	"context"
	"maps"
	"slices"

	"braid/internal/piece"
)

// borrowing notes that a site's files may be in a load that came with some version.
func (h head) borrowing(site piece.Site, version int64) head {
	h.Borrowed = maps.Collect(maps.All(h.Borrowed)) // a copy, even of none
	h.Borrowed[site] = max(h.Borrowed[site], version)
	return h
}

// compareNotingBorrowed compares an offer with a table. It writes before the load is refused for having the bytes of loaded files, or passes over those.
func (l *Ledger) compareNotingBorrowed(ctx context.Context, h history, site piece.Site, offer Offer) (*comparison, error) {
	c, err := l.compareWith(ctx, h.latest().Loads, site, offer)
	if err != nil {
		return nil, err
	}
	var newest int64
	for i := range c.Sources {
		s := &c.Sources[i]
		if equal := c.byContent[s.content()]; equal != nil && c.same[s] == nil && !s.Fingerprint.Empty {
			if isNew, _ := c.judge(s); !isNew {
				newest = max(newest, equal.load.first())
			}
		}
	}
	if newest <= h.Borrowed[site] {
		return c, nil
	}
	return c, l.update(ctx, func(t *txn) error {
		h, err := t.history(h.id)
		if err == nil {
			t.extend(h.borrowing(site, newest))
		}
		return err
	})
}

// owedBeside gives the failures, and what the open loads of other commands would leave if they failed.
func (h history) owedBeside(open Load) []Setback {
	now := h.latest()
	owed := slices.DeleteFunc(now.unsettled(), func(s Setback) bool { return s.Dropped })
	for _, other := range now.Loading {
		if other.ID != open.ID && !other.isOf(open.Run) {
			owed = append(owed, other.setback())
		}
	}
	return owed
}

// mayBeRepeatedBy reports whether a load is at its site, and may be in one of its partitions.
func (s Setback) mayBeRepeatedBy(l Load) bool {
	return s.Site == l.Origin() && slices.ContainsFunc(s.Partitions, func(name string) bool {
		return slices.ContainsFunc(l.Partitions, func(p Partition) bool { return Overlap(name, p.Name) })
	})
}

// borrowers lists the sites that owe some of the bytes which a load with these sources brings elsewhere.
func borrowers(owed []Setback, load Load, sources []Source) (sites []piece.Site) {
	for _, s := range owed {
		isOwed := func(source Source) bool { return slices.Contains(s.ByContent.Hashes, source.contentMark()) }
		if !s.mayBeRepeatedBy(load) && (s.ByContent.equals(load.ByContent) || s.ByContent.isListed() && slices.ContainsFunc(sources, isOwed)) {
			sites = append(sites, s.Site)
		}
	}
	return sites
}
