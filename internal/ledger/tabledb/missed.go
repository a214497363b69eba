package tabledb

// This file records a drop for the sites that did not pause for it, and judges their tails against it when they return.
//
// A seal that knew nothing of the drop vouches for rows that are gone, so it does not count. A load that the drop would
// have taken stays, since only clocks say which came first. But jobs wait until the user has dropped it or forgone that.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// A MissedDrop took rows or seals of a site that may have had more in its log.
type MissedDrop struct {
	Site piece.Site `cbor:"1,keyasint"`
	// Version is the table's first without them. Published is how far the ledger had the site's log then.
	Version   int64          `cbor:"2,keyasint"`
	Published piece.Position `cbor:"3,keyasint,omitempty"`
	At        time.Time      `cbor:"4,keyasint,omitzero"`
	// Named has the partitions, each as in a Selection, in which it was for all of the site's rows and seals.
	Named []string `cbor:"8,keyasint,omitempty"`
	// Lost has the partitions in which the site lost rows, as Brief gives them. Of too many dates it has the newest, and
	// LostBefore stands for the rest.
	Lost       []string  `cbor:"7,keyasint,omitempty"`
	LostBefore time.Time `cbor:"9,keyasint,omitzero"`

	_ struct{} `retired:"5,6"`
}

// missedDropsKept is for each site. Beyond it the two oldest become one, if the site has published nothing between them.
// Otherwise the oldest is of an outage that has long ended, and goes.
const missedDropsKept = 16

// noteMissed tells the sites that have not paused of a drop, and gives the head's MissedDrops. An empty selection names
// no rows.
func (t *Txn) noteMissed(w Whole, s Selection, lost Losses) (all []MissedDrop) {
	w.Grants.noteMissed(t.Txn, w.Head)
	for _, g := range w.Grants {
		own := Except(w.MissedDrops, func(d MissedDrop) bool { return d.Site != g.Site || g.State == GrantEnded })
		d := MissedDrop{Site: g.Site, Version: w.Version + 1, Published: g.Published, At: t.Ledger.Latest()}
		if s != (Selection{}) && s.Load == "" && cmp.Or(s.Site, g.Site) == g.Site {
			d.Named = []string{s.Partition}
		}
		for who, partitions := range lost {
			if who.origin == g.Site || who.heir == g.Site {
				d.addLost(w.Declaration, partitions)
			}
		}
		if g.MayHaveTail() && len(d.Named)+len(d.Lost) > 0 {
			own = append(own, d)
		}
		if len(own) > missedDropsKept {
			if old, next := own[0], &own[1]; old.Published == next.Published {
				next.Named = Brief(slices.Concat(old.Named, next.Named))
				next.LostBefore = laterOf(old.LostBefore, next.LostBefore)
				next.addLost(w.Declaration, old.Lost)
			}
			own = own[1:]
		}
		all = append(all, own...)
	}
	return all
}

// addLost keeps of each partition only what a seal names.
func (d *MissedDrop) addLost(declared Declaration, partitions []string) {
	all, areDated := slices.Concat(d.Lost, partitions), true
	for i, partition := range all {
		if name, ok := declared.sealName(partition); ok {
			all[i] = name
		}
		areDated = areDated && isDated(all[i])
	}
	if d.Lost = Brief(all); areDated && slices.ContainsFunc(d.Lost, func(name string) bool { return !isDated(name) }) {
		d.Lost = FailedLoad{Partitions: all}.shortened().Partitions
		oldest, _ := period.Parse(d.Lost[len(d.Lost)-1])
		d.LostBefore = laterOf(d.LostBefore, oldest.End)
	}
}

func isDated(partition string) bool {
	_, dated := period.Parse(partition)
	return dated
}

func laterOf(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// names gives the test of whether the drop was for all of the site's rows and seals in a partition.
func (d MissedDrop) names(t Table) func(partition string) bool {
	types := typesOf(t)
	return func(partition string) bool {
		return slices.ContainsFunc(d.Named, func(named string) bool {
			return Selection{Partition: named, types: &types}.contains(partition)
		})
	}
}

// voids reports whether a drop that a site had not heard of would have removed the seal of one of its events.
func (h History) voids(site piece.Site, e Event) bool {
	seal := Seal{site, e.Sealed}
	return e.Sealed != "" && slices.ContainsFunc(h.MissedDrops, func(d MissedDrop) bool {
		if d.Site != site || d.Version <= e.Judged {
			return false
		}
		now := h.Latest()
		sealed, _ := period.Parse(seal.Partition) // one without a date comes before every time
		return sealed.Start.Before(d.LostBefore) || d.names(now)(seal.Partition) || slices.ContainsFunc(d.Lost, now.shutOutBy(seal))
	})
}

// escapees finds the partitions of some of a site's loads that a drop after a version would have taken, had they been
// published. It passes over the loads that are owed already. One that was confirmed after the drop is meant to stay.
func (h History) escapees(site piece.Site, loads []Load, after int64, owed []piece.Position) (found []twin) {
	for _, d := range h.MissedDrops {
		if d.Site != site || len(d.Named) == 0 || d.Version <= after {
			continue
		}
		isNamed := d.names(h.Latest())
		for i := range loads {
			load, at := &loads[i], loads[i].Positions.Last
			if at <= d.Published || load.Judged >= d.Version || load.Committed.After(d.At) || slices.Contains(owed, at) {
				continue
			}
			for _, p := range load.Partitions {
				if p.Rows > 0 && isNamed(p.Name) && h.stillHas(load, p.Name) {
					command := Selection{Site: site, Partition: p.Name}.dropCommand(h.Name)
					found = append(found, twin{at, p.Name, d.escapedBy(load.ID, command)})
				}
			}
		}
	}
	return found
}

func (d MissedDrop) escapedBy(load piece.Owner, command string) string {
	return fmt.Sprintf("the drop at %s could not reach this site, and missed loads from before it, such as %s; if they should "+
		"go too, drop them by their ids, or all of this site's rows there with `%s`", d.At.Format(time.DateTime+" MST"), load, command)
}

// stillHas reports whether a partition of one of a log's loads is yet to be published, or may be in the table.
func (h History) stillHas(load *Load, partition string) bool {
	at := load.Positions.Last
	holds := func(l Load) bool {
		return l.Origin() == load.Site && l.Positions.First <= at && at <= l.Positions.Last && l.Has(partition)
	}
	return at > h.Grants.Of(load.Site).Published || slices.ContainsFunc(recentLoads(h.Latest(), load.Judged), holds)
}
