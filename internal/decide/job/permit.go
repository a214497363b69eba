package job

import (
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/permit"
)

// This file is all that a driver asks of package permit. Every piece and part of a job
// counts as data of all the tables that the job reads. Residency goes stage by stage instead (rules/residency.go).

func (c Config) data() permit.Data {
	return permit.Data{Tables: slices.Sorted(maps.Keys(c.Versions))}
}

// chooseSites lists the sites that the job uses: its driver's, those that hold its input,
// and those that are open to its work. The sites of last resort are added only if the
// second copy of the output needs one. A job has room for rules.MaxSites. In a larger cluster
// it does without some that hold no input, and if that is not enough it has only a failure.
func (c Config) chooseSites() (sites []piece.Site, failure string) {
	sites = []piece.Site{c.Self}
	for _, holders := range c.Holders {
		sites = append(sites, holders...)
	}
	slices.Sort(sites)
	if sites = slices.Compact(sites); len(sites) > rules.MaxSites {
		return []piece.Site{c.Self}, fmt.Sprintf("it needs %d sites, for its input and its driver, and one job can use at most %d; "+
			"divide its input among several tables, and run a job on each", len(sites), rules.MaxSites)
	}
	open := c.Atlas.Rules.Sites(c.data(), c.Atlas.Sites(), permit.Work)
	if len(open) < 2 {
		open = c.Atlas.Sites()
	}
	for _, name := range slices.Concat(c.regionSites(), open) {
		if len(sites) < rules.MaxSites && !slices.Contains(sites, name) {
			sites = append(sites, name)
		}
	}
	slices.Sort(sites)
	return sites, ""
}

// regionSites lists the sites at which some of the job's input must stay. It may have no others to use.
func (c Config) regionSites() (sites []piece.Site) {
	for _, regions := range c.Regions {
		sites = append(sites, regions.All.Sites...)
		for _, region := range regions.Columns {
			sites = append(sites, region.Sites...)
		}
	}
	slices.Sort(sites)
	return slices.DeleteFunc(slices.Compact(sites), func(site piece.Site) bool { return !slices.Contains(c.Atlas.Sites(), site) })
}

// homesOf gives the site at which a stage is to map each earlier part: the router's choice, unless a region rules that out.
// It fails while no site that the regions allow is up.
func (d *Driver) homesOf(st *rules.Stage) (home func(*rules.Group) int, possible bool) {
	usable := d.rules.Live() &^ d.rules.Barred()
	possible = !slices.ContainsFunc(st.Sources(), func(earlier *rules.Stage) bool {
		outside := st.CannotMap(earlier)
		return outside != 0 && usable&^outside == 0
	})
	return func(g *rules.Group) int {
		site, outside := d.proposer.Home(g), st.CannotMap(g.Stage())
		if site < 0 || !outside.Has(site) {
			return site
		}
		allowed := slices.Collect((usable &^ outside).All())
		return allowed[g.Number()%len(allowed)]
	}, possible
}

// Forgone lists the savings that the job's plan must do without: those that were turned
// off, and all that broadcast if a site that holds input may not receive the job's data.
func (c Config) Forgone(permits permit.Rules) []piece.Saving {
	barred := func(site piece.Site) bool { return permits.Ask(c.data(), site, permit.Work) == permit.No }
	for _, holders := range c.Holders {
		if slices.ContainsFunc(holders, barred) {
			return slices.Concat(c.Forgo, piece.Broadcasts)
		}
	}
	return c.Forgo
}

// askPermit finds what each site may be sent just now. A site that may not keep the
// output is sent nothing at all, since any reducer of the last stage keeps its part.
func (d *Driver) askPermit() (barred, lastResort rules.SiteSet) {
	data := d.data()
	for number, s := range d.sites {
		output := d.Atlas.Rules.Ask(data, s.name, permit.Output)
		if max(output, d.Atlas.Rules.Ask(data, s.name, permit.Work)) == permit.No {
			barred |= 1 << number
		}
		if output == permit.LastResort {
			lastResort |= 1 << number
		}
	}
	return barred, lastResort
}

// forbidden says why the rules leave the job no way to finish, or is empty.
func (d *Driver) forbidden() string {
	barred := d.rules.Barred()
	if barred&d.rules.Live() == 0 {
		return "" // a removed site is never live, and the job waits for it as for a dark one
	}
	if open := len(d.sites) - barred.Len(); open < d.rules.Copies() {
		return fmt.Sprintf("its output must be kept at %d sites, and its data may go to only %d", d.rules.Copies(), open)
	}
	for _, st := range d.rules.Stages() {
		broadcasts := slices.ContainsFunc(st.Spec().Sides, func(side piece.Side) bool { return len(side.Wholes) > 0 })
		for _, sh := range st.Shares() {
			if broadcasts && barred.Has(sh.Site) {
				return fmt.Sprintf("it must broadcast a table to site %s, where its data may not go; rewrite the subquery or join as a join on equal keys", d.sites[sh.Site].name)
			}
		}
	}
	return ""
}
