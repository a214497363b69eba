package sim

// This file stands for package slicer. Package waves decides when a table's new rows are copied, and real jobs then copy them.

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/homes"
	"braid/internal/decide/job"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
)

// A series is a table's copy. The slices of a recipe are played as one too, with parts of their own size.
type series struct {
	name   string
	table  *table
	stored piece.Stored
	days   int
	// homes are those of its family, which other series may share.
	homes *piece.Homes
	// slices are running or published.
	slices []*slice
	// planned, if it is set, is told of each slice's job before that is submitted.
	planned func(*query)
}

// A tender looks after a world's series.
type tender struct {
	*world
	series []*series
}

// tend makes a round of the series at a steady pace, until stop says to end.
func (w *tender) tend(pause time.Duration, stop func() bool) {
	var spell waves.Spell
	var round func()
	round = func() {
		if stop() {
			return
		}
		spell = spell.After(slices.ContainsFunc(w.queries, func(q *query) bool { return q.makes == nil && !q.State.Ended() }), epoch.Add(w.now))
		if at := slices.IndexFunc(w.sites, func(s *site) bool { return s.quorate }); at >= 0 {
			for _, s := range w.series {
				w.tendSeries(s, w.sites[at], spell.Since)
			}
		}
		w.after(pause, round)
	}
	w.after(pause, round)
}

func (w *tender) tendSeries(s *series, from *site, busySince time.Time) {
	s.slices = slices.DeleteFunc(s.slices, func(one *slice) bool { return one.dropped || one.job != nil && one.job.State == ledger.Failed })
	copying := waves.Copying{Units: s.table.units(), Began: epoch, Days: s.days, BusySince: func() time.Time { return busySince }}
	var live []*site
	for _, at := range w.sites {
		if at.island == from.island {
			live = append(live, at)
		} else {
			copying.Dark = append(copying.Dark, at.name)
		}
	}
	for _, one := range s.slices {
		copying.Have = append(copying.Have, waves.Slice{Units: one.Units, Running: one.isRunning()})
	}
	plan := copying.Plan(epoch.Add(w.now))
	for _, i := range plan.Drop {
		w.dropSlice(s.slices[i])
	}
	for _, wave := range plan.Begin {
		if len(s.homes.Sites) > 0 || !w.isChoosingHomes(s) {
			w.beginSlice(s, wave.Units, live[len(w.queries)%len(live)])
		}
	}
}

// isChoosingHomes reports whether the first slice of a series' family is running.
func (w *tender) isChoosingHomes(s *series) bool {
	return slices.ContainsFunc(w.series, func(other *series) bool {
		return other.homes == s.homes && slices.ContainsFunc(other.slices, (*slice).isRunning)
	})
}

func (w *tender) beginSlice(s *series, units []piece.Unit, driver *site) {
	made := &slice{table: s.table.name, series: s, job: new(query)}
	made.Units, made.Stored, s.slices = units, s.stored, append(s.slices, made)
	q := made.job
	q.makes, q.submitted = made, w.now
	q.then = append(q.then, func() {
		if q.State == ledger.Finished {
			w.reach("a copy was made")
			made.Attempt, made.Parts, w.slices = q.Attempt, q.manifest.Parts, append(w.slices, made)
		}
	})
	if s.planned != nil {
		s.planned(q)
	}
	w.submit(q, ledger.Spec{Name: fmt.Sprint(s.name, " ", len(w.queries)), Tables: []string{s.table.name}, Priority: piece.AheadPriority}, driver)
}

func (w *tender) dropSlice(s *slice) {
	w.say("the slice of %v is dropped", s.Units)
	if s.dropped = true; s.isRunning() {
		w.reach("a copy was dropped while it was made")
		w.cancel(s.job)
	} else if s.job != nil {
		s.job.manifest = nil
	}
}

// configure is as in package driver, for a job that makes a slice.
func (s *slice) configure(c *job.Config, w *world) {
	family := &homes.Family{Homes: *s.series.homes, Input: map[piece.Site]int64{}, Copies: true}
	c.MakesSlice, c.Family, c.Holders[s.table] = true, family, nil
	for _, u := range s.series.table.units() {
		family.Input[u.Site] += u.Bytes
	}
	for _, split := range s.series.table.pinned(c.Versions[s.table], nil) {
		if slices.Contains(s.Units, split.unit()) && !slices.Contains(c.Holders[s.table], split.site.name) {
			c.Holders[s.table] = append(c.Holders[s.table], split.site.name)
		}
	}
	for _, other := range w.slices {
		for i := 0; other.series != nil && other.series.homes == s.series.homes && !other.dropped && i < len(other.Parts); i++ {
			family.Rows += other.Parts[i].Rows
		}
	}
}

// isCopied reports whether no slice is running, and every series has the units of its table's last load.
func (w *tender) isCopied() bool {
	return !slices.ContainsFunc(w.series, func(s *series) bool {
		return slices.ContainsFunc(s.slices, (*slice).isRunning) || slices.ContainsFunc(s.table.units(), func(u waves.Unit) bool {
			return u.Since == s.table.version && !slices.ContainsFunc(s.slices, func(one *slice) bool { return slices.Contains(one.Units, u.Unit) })
		})
	})
}
