package explain

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// A Forecast guesses a job's traffic before anything has been read.
type Forecast struct {
	Sites []piece.Site
	Bytes [][]int64     // by sender, then receiver
	Time  time.Duration // of the exchanges alone, on links that carry nothing else
}

// Forecast places each stage's demand as a driver would. It supposes that merging
// and packing on the way save nothing.
func (j Job) Forecast(stages []piece.Stage, demands []piece.Demand) Forecast {
	sites, links := j.router.Network()
	f := Forecast{Sites: j.sites}
	for range j.sites {
		f.Bytes = append(f.Bytes, make([]int64, len(j.sites)))
	}
	for i, spec := range stages {
		groups := groupsOf(demands[i], spec.Single, f.Sites)
		if len(groups) == 0 {
			continue
		}
		sites := slices.Clone(sites)
		for number, name := range f.Sites {
			sites[number].Barred = sites[number].Barred || !spec.Region.Allows(name)
		}
		placement := place.Solve(place.Problem{
			Rule: place.Priced, Sites: sites, Links: links, Groups: groups, Home: j.view.Number(j.driver), Copy: i == len(stages)-1 && len(f.Sites) > 1,
		})
		f.Time += placement.Time
		parts := make([]int64, len(f.Sites)) // that every site needs
		for g, route := range placement.Routes {
			if route.Reducer >= 0 && readWhole(stages, spec.ID) {
				parts[route.Reducer] += groups[g].Out
			}
		}
		for from, row := range placement.Load {
			for to, size := range row {
				if to != from && spec.PartRegion.Allows(f.Sites[to]) {
					f.Bytes[from][to] += size + parts[from]
				}
			}
		}
	}
	return f
}

// groupsOf cuts a demand into groups that are all alike or, if keys stay at
// home, that each lie at one site.
func groupsOf(demand piece.Demand, single bool, sites []piece.Site) (groups []place.Group) {
	held, all := make([]int64, len(sites)), int64(0)
	for i, name := range sites {
		held[i] = demand.Held[name]
		all += held[i]
	}
	cut := func(held []int64, size int64, most int) {
		n := min(sample.Groups(size), most)
		g := place.Group{Out: 1 + int64(float64(demand.Out)*float64(size)/float64(all))/int64(n), Was: -1}
		for _, own := range held {
			g.Held = append(g.Held, (own+int64(n)-1)/int64(n))
		}
		groups = append(groups, slices.Repeat([]place.Group{g}, n)...)
	}
	switch {
	case all == 0:
	case single:
		cut(held, all, 1)
	case !demand.Home:
		cut(held, all, forecastGroups)
	default:
		for i, size := range held {
			if alone := make([]int64, len(sites)); size > 0 {
				alone[i] = size
				cut(alone, size, forecastGroups)
			}
		}
	}
	return groups
}

func readWhole(stages []piece.Stage, id piece.ID) bool {
	return slices.ContainsFunc(stages, func(later piece.Stage) bool {
		_, whole := rules.Reads(&later, id)
		return whole
	})
}
