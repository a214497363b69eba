// Package place chooses where each group is reduced, and how its bytes get
// there.
//
// Solve is pure and deterministic. The caller describes the work that is still
// unsent and the network as it is now, offers the groups to a Gate in the
// answer's Order, commits those that it admits, and asks again a little later.
// A placement is only a hint: a stale one wastes time and nothing more.
//
// The Priced rule goes in four steps. It sorts the groups into a few kinds
// (kinds.go). It spreads each kind over ways to a reducer as if it were a fluid, until
// the busiest link or site is as idle as can be (fluid.go, explore.go, strain.go); what one more
// byte would then cost a link is its price. It rounds the result to whole seats at
// each site (round.go). Last, the groups bid for those seats at those prices, and are
// matched to them (market.go). The other rules are yardsticks (plain.go).
//
// Jobs share one market through those prices: one's Delays are the others' Tolls.
package place

import "time"

// A Rule is a way to choose each group's reducer.
// Priced is the default. The others gain only a baseline to measure it against, and are for nothing else: in the
// model they took 3.6 to 13 times the best possible time, where Priced took 1.00 to 1.02 times. See
// journal/placement.md.
type Rule string

const (
	// Priced is deferred acceptance with seats and link prices from a min-max
	// model. Pieces may go through other sites and be merged there.
	Priced Rule = "priced"
	// Matching is plain deferred acceptance over direct links.
	Matching Rule = "matching"
	// Single sends everything straight to the best one site.
	Single Rule = "single"
	// Hash deals groups to sites in proportion to their compute. A lone group
	// is placed as by Single.
	Hash Rule = "hash"
)

// A Problem is the unsent work of one stage, and the network as it is now.
// Sites are numbered by their place in Sites, and there are at most MaxSites.
type Problem struct {
	Rule   Rule
	Sites  []Site
	Links  [][]Link // by sender, then receiver
	Groups []Group
	// Overlap says how much merging saves: which sets of sites have keys in
	// common. If it is empty, merging saves nothing.
	Overlap []Presence
	// Asking is set if the pieces cross links without the minimums and maximums that lose.
	Asking Asking
	// Copy says that each part must also reach a second site.
	Copy bool
	// Packed says that a copy takes compute at both ends, as much as reducing it would.
	Packed bool
	// Mirrored says instead that both of a group's sites work through all its pieces, however fast their link is.
	Mirrored bool
	// Rebate is how much of a copy need not be sent to a site whose pieces went
	// straight into the reduce, in proportion to their share of all that was held.
	Rebate float64
	// Loose is how many times its Out a packed copy grows to on a Plain link.
	Loose float64
	// Home is the driver's site. It breaks ties for a lone group, because news
	// from anywhere else takes a link's Delay to arrive.
	Home int
	// Without turns off parts of the Priced rule, to measure their worth.
	Without Parts
	// Budget, if it is set, has cost count before time.
	Budget *Budget
}

// Asking says what is left of pieces that go by outlines. Every key of a merged piece costs its outline, but only a winning value
// is sent, and a piece has the more of those the more shares went into it. The zero value leaves pieces whole.
type Asking struct {
	Spared  float64 // the share of a piece's bytes that its outline does without
	Winners float64 // the bytes of winning values for each byte of the shares' own pieces
}

// Crossing is the bytes that cross a link for a piece of some size, which was merged from so many.
func (a Asking) Crossing(size, apart float64) float64 { return (1-a.Spared)*size + a.Winners*apart }

// Parts are the parts of the Priced rule.
// A job can go without each, which gains a baseline for measuring that part, and is for nothing else. By default
// it has them all, because a job of 16.0 s took 17.2 s without prices, 18.4 s without merging and 30.3 s without
// relays, though that sent 11% fewer bytes. See journal/placement.md, and journal/earlier-figures.md for those runs.
type Parts struct {
	Prices  bool // without them, reducers are chosen as by Matching
	Relays  bool // without them, only cut links are gone round
	Merging bool // without it, relays pass pieces on as they come
}

// A Site that is not Up neither reduces, relays nor takes a copy.
type Site struct {
	Up bool
	// Leaving says that no output should be kept there, if another site can take it.
	Leaving bool
	// Barred says that it sends what it holds, but neither reduces, relays nor takes a copy.
	Barred  bool
	Compute float64 // bytes of pieces that it reduces in a second
	// Queue is how much longer than other sites it needs for the tasks that it has already.
	Queue time.Duration
	// Backlog and Toll are as for a Link, but of its processors.
	Backlog int64
	Toll    float64
}

// A Link with no Rate is cut.
type Link struct {
	Rate    float64       // bytes a second
	Backlog int64         // bytes of other work that it must carry first, or alongside
	Delay   time.Duration // one way
	// Toll is what each byte on it costs other work, in seconds that are worth as much as the problem's own.
	// Only the Priced rule heeds it, and not for a lone group.
	Toll float64
	// Plain says that it is too fast for a copy to be worth packing.
	Plain bool
	// Shaky says that it keeps being cut. It gets work only if there is no other way.
	Shaky bool
}

// A Group is what is left to do for one range of keys.
type Group struct {
	// Held is, by site, the bytes of pieces there that must reach the reducer.
	// A site with 0 has nothing to send, so an empty piece must count as 1.
	Held []int64
	Out  int64 // the expected size of its part
	Was  int   // the reducer that the last placement chose, or -1

	// Reducers has a bit for each site that should reduce it, and Homes for each that should have its part or the copy.
	// Either is passed over if it is empty, or if none of its sites can serve. Neither limits the way that pieces take.
	Reducers, Homes uint64
	// Known is the share of a copy that need not be sent from one of its Homes to another.
	Known float64
}

// A Presence is the share of the stage's distinct keys that lie at exactly
// these sites. Shares count only in proportion to each other.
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
	Work  []int64       // and those that it has each site merge, reduce, pack or unpack
	Time  time.Duration // expected, backlog included
	// Delays is, by sender and receiver, the seconds that each byte of other work on a link would add to Time.
	// From a site to itself, it is that of a byte on its processors. It is nil where prices played no part.
	Delays [][]float64
	// Market is what the matching went by. It is nil under Single and Hash.
	Market *Market
	// Steps counts the sites and links that the solver visited in its inner loops. It stands for its time, which it cannot read.
	Steps int
}

// A Market has all that is needed to check that a placement is stable.
//
// Groups differ in size, and with sizes a stable matching need not exist. So
// groups are sorted into kinds of about one size and shape, and a site offers
// whole seats to each kind. The matching is then stable in the classical sense:
// no group wishes for a site more than for its reducer while that site has a
// seat of its kind that is free, or taken by a group with a weaker claim.
type Market struct {
	Bids  []Bid   `cbor:"Bids"`  // by group
	Seats [][]int `cbor:"Seats"` // by kind, then site
	// Prices is, by sender and receiver, the seconds that one more byte on that
	// link would add. It is nil where prices played no part.
	Prices [][]float64 `cbor:"Prices"`
}

// A Bid is one group's side of the market. It has no Wishes if the group has no
// reducer.
type Bid struct {
	Kind   int       `cbor:"Kind"`
	Wishes []int     `cbor:"Wishes"` // the sites that could reduce it, best first
	Claims []float64 `cbor:"Claims"` // by site: the higher, the more that site wants it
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
	// Copy is the part's second site, or -1 if no copy is wanted or no site can take
	// one. It goes there straight from the reducer: a relay would be a second site already.
	Copy int
	// Why says in a few words why the reducer was chosen.
	Why string
}
