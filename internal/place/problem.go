package place

import "time"

// A Rule is a way to choose each group's reducer.
type Rule string

const (
	// Priced is deferred acceptance with seats and link prices from a min-max
	// model. Pieces may go through other sites and be merged there.
	Priced Rule = "priced"
	// Matching is plain deferred acceptance over direct links.
	Matching Rule = "matching"
	// Single sends everything straight to the best one site.
	Single Rule = "single"
	// Hash deals groups to sites in proportion to their compute.
	Hash Rule = "hash"
)

// A Problem is the unsent work of one stage, and the network as it is now.
// Sites are numbered by their place in Sites.
type Problem struct {
	Rule   Rule
	Sites  []Site
	Links  [][]Link // by sender, then receiver
	Groups []Group
	// Overlap says how much merging saves: which sets of sites have keys in
	// common. If it is empty, merging saves nothing.
	Overlap []Presence
	// Copy says that each part must also reach a second site.
	Copy bool
}

// A Site that is not Up neither reduces, relays nor takes a copy.
type Site struct {
	Up      bool
	Compute float64 // bytes of pieces that it reduces in a second
	// Out and In are the bytes a second that all its links share; 0 is no limit.
	Out, In float64
}

// A Link with no Rate is cut.
type Link struct {
	Rate    float64 // bytes a second
	Backlog int64   // bytes of other work that it must carry too
	Delay   time.Duration
}

// A Group is what is left to do for one range of keys.
type Group struct {
	Held []int64 // by site: the bytes of pieces there that must reach the reducer
	Out  int64   // the expected size of its part
	Was  int     // the reducer that the last placement chose, or -1
	// Reduced says that the part exists, at Was, and needs only its copy.
	Reduced bool
}

// A Presence is the share of the stage's distinct keys that lie at exactly
// these sites.
type Presence struct {
	Sites uint64 // a bit each
	Share float64
}

// A Placement answers a Problem.
type Placement struct {
	Routes []Route // by group
	// Order lists the groups so that every stretch of it loads the links in the
	// same proportions as the whole. Work is committed in this order.
	Order []int
	Load  [][]int64     // the bytes that it puts on each link
	Time  time.Duration // expected, backlog included
}

// A Route is the way of one group.
type Route struct {
	// Reducer is -1 if the pieces cannot all reach any one site.
	Reducer int
	// Next is, by site, where that site sends what it holds and receives; -1 at
	// the reducer and at sites that take no part. It is a tree.
	Next []int
	// Merge has a bit for each site that merges all of that into one piece
	// first. The others pass pieces on as they come.
	Merge uint64
	// Copy is the part's path from the reducer, which it leaves out, to the
	// second site. It is empty if no copy is wanted or no site can take one.
	Copy []int
}
