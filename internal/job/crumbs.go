package job

import "slices"

// A stage ends when its last group has gone the whole way: hops, merges, reduce,
// pack and copy, each after the other, and some over slow links. So a few groups
// are broken into crumbs, which go that way sooner, and are committed last. They
// come from all over the keys, so that they load the links as the others do.
const (
	crumbsToAGroup = 4
	mostBroken     = 64
	// With fewer groups than these the extra tasks cost more, and with more the end is as nothing.
	leastToBreak, mostToBreak = 100, 1800
)

// weights gives the sizes of so many groups, relative to each other.
func weights(groups int) (sizes []int64) {
	every := max(10, groups/mostBroken)
	for i := range groups {
		if groups >= leastToBreak && groups <= mostToBreak && i%every == every/2 {
			sizes = append(sizes, slices.Repeat([]int64{1}, crumbsToAGroup)...)
		} else {
			sizes = append(sizes, crumbsToAGroup)
		}
	}
	return sizes
}

// markCrumbs finds them by their size: under half the average.
func (st *stage) markCrumbs() {
	n := len(st.groups)
	for _, g := range st.groups {
		g.crumb = n >= leastToBreak && n <= st.feed.Limited().Window && 2*st.sizes.apart(g, st.layout.Whole())*int64(n) < st.sizes.total
		st.crumbs += count(g.crumb)
	}
}

// ending reports whether crumbs are most of what is left to commit.
func (st *stage) ending() bool {
	others := 0
	for i := 0; i < len(st.groups) && st.crumbs > 0; i++ {
		others += count(!st.groups[i].crumb && st.groups[i].uncommitted())
	}
	return 7*others <= st.crumbs
}
