package route

import (
	"cmp"
	"slices"

	"braid/internal/decide/job/rules"
)

// Placement goes by links and processors, which makes a job fast. A job that does not fit that way is placed once more
// before it fails, by disk space alone: each site reduces a share of the groups, and maps a share of their parts for the
// next stage, in proportion to its room. Only the routes are then left to package place.

// NoteRoom takes a site's word on the bytes that jobs can have there. The highest counts, since it dips while tasks write and nodes restart.
func (c *cluster) NoteRoom(site int, bytes int64) { c.rooms[site] = max(c.rooms[site], bytes) }

// PlaceByRoom has groups placed by the sites' room from now on, unless they are already.
func (c *cluster) PlaceByRoom() (will bool) {
	will, c.byRoom = !c.byRoom, true
	return will
}

// eligible is the sites that may be given groups.
func (c *cluster) eligible() rules.SiteSet { return c.view.Live() &^ c.shunned &^ c.view.Barred() }

// roomFor gives the site whose share a group falls in, or -1 if none of them has any room. The roomiest
// site has the first groups, and so has a lone one.
func (st *stage) roomFor(g *group, rooms []int64, among rules.SiteSet) int {
	sites := slices.Collect(among.All())
	slices.SortStableFunc(sites, func(a, b int) int { return cmp.Compare(rooms[b], rooms[a]) })
	var all float64
	for _, site := range sites {
		all += float64(rooms[site])
	}
	before := all * float64(g.Number()) / float64(len(st.groups))
	for _, site := range sites {
		if before -= float64(rooms[site]); before < 0 {
			return site
		}
	}
	return -1
}

// A lot is some groups that are matched together, and the network as they may use it.
type lot struct {
	groups []*group
	net    *network
}

// lots keeps each group to the site that has room for it, if the job is placed so. Otherwise all are one lot.
func (c *cluster) lots(st *stage, groups []*group) []lot {
	if !c.byRoom {
		return []lot{{groups, c.network()}}
	}
	among := c.eligible()
	for site := range among.All() {
		if !c.HasRoom(site) {
			among &^= 1 << site
		}
	}
	var lots []lot
	for site := -1; site < len(c.sites); site++ {
		lots = append(lots, lot{net: c.network().reducingAt(site)})
	}
	for _, g := range groups {
		own := &lots[1+st.roomFor(g, c.rooms, among)]
		own.groups = append(own.groups, g)
	}
	return slices.DeleteFunc(lots, func(l lot) bool { return len(l.groups) == 0 })
}

// reducingAt returns the network with no processors but one site's, or with all of them for -1.
func (n *network) reducingAt(site int) *network {
	sites := slices.Clone(n.sites)
	for i := range sites {
		if site >= 0 && i != site {
			sites[i].Compute, sites[i].Queue = 0, 0
		}
	}
	return &network{sites, n.links}
}
