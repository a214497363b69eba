package await

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// Partitions are a table's, read as dates. That is the slow part of making its Dates, and depends neither on
// a job's clock nor on which sites are in reach. It never changes, so any number of jobs may share it.
type Partitions struct {
	Sites []Site
	// calendars has one for each date of the partitions, without a clock. An hour goes with the first.
	calendars []*Calendar
}

// Read reads the names of the sites' partitions.
func Read(sites []Site) Partitions {
	p := Partitions{Sites: sites}
	for c, dated := readCalendar(nil, sites); dated; c, dated = readCalendar(nil, sites) {
		p.calendars, sites = append(p.calendars, c), without(sites, c.columns)
	}
	return p
}

// With excuses the sites that have gone, and marks those that are dark.
func (p Partitions) With(gone, dark []piece.Site) Partitions {
	p.Sites = slices.Clone(p.Sites)
	for i, site := range p.Sites {
		p.Sites[i].Excused, p.Sites[i].Dark = site.Excused || slices.Contains(gone, site.Name), slices.Contains(dark, site.Name)
	}
	return p
}

// Dates are for a job whose clock says now. Declared is a column of the nights' date. It
// counts as empty if no date has it. Dates reports false unless most of the partitions have a date.
func (p Partitions) Dates(now time.Time, declared string) (Dates, bool) {
	var all []*Calendar
	for _, c := range p.calendars {
		timed := c.at(now)
		for i, site := range p.Sites {
			timed.sites[i].Excused, timed.sites[i].Dark = site.Excused, site.Dark
		}
		all = append(all, timed)
	}
	return datesOf(all, p.Sites, now, declared)
}
