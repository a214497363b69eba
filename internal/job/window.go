package job

import (
	"slices"

	"braid/internal/place"
)

// window picks the uncommitted groups to match, and says for how many each stands.
// Of too many it takes every so-manyth, other ones each time. The first few would
// not do, for a stretch of keys may lie mostly at one site.
func (d *Driver) window(st *stage) (groups []*group, standsFor float64) {
	all := slices.DeleteFunc(slices.Clone(st.groups), func(g *group) bool { return !g.uncommitted() })
	most := st.feed.Limited().Window
	if len(all) <= most {
		return all, 1
	}
	for _, g := range st.queue {
		g.offer = nil
	}
	st.windows++
	step := (len(all) + most - 1) / most
	for i := st.windows % step; i < len(all); i += step {
		groups = append(groups, all[i])
	}
	return groups, float64(len(all)) / float64(len(groups))
}

// enlarged makes a group as large as all that it stands for, so that a placement's
// loads and time are those of the whole stage.
func enlarged(g place.Group, times float64) place.Group {
	g.Held, g.Out = slices.Clone(g.Held), int64(float64(g.Out)*times)
	for i, size := range g.Held {
		g.Held[i] = int64(float64(size) * times)
	}
	return g
}
