// Package permit says which sites data may go to.
//
// Everything that chooses a site for data asks Rules.Ask, and holds no rule of its own:
//
//	job, place    reducers, relays, broadcasts and the second copy of an output
//	driver        whether the plan may use broadcasts, and which site takes a job over
//	service       where a job is driven, and whether a site takes a load
//	keep          where an output is copied again, and which copies count
//	membership    which site inherits a drained site's input
//	mesh          which sites a connection may pass through
//
// So a new restriction is one more Rule in the list that Mesh.Rules returns. A rule
// limits where data is sent. It does not move or delete what a site already has, and a
// barred site still maps its own input and sends the result.
//
// Residency is not such a rule, since it goes by columns. Each stage of a plan has its own piece.Region.
package permit

import (
	"slices"

	"braid/internal/base/piece"
)

// Data describes some bytes by where they came from.
type Data struct {
	// Tables are those that the bytes derive from: for a job, all that it reads. If there
	// are none, the asker does not know, as for a connection that all jobs share.
	Tables []string
}

// A Use is what a site would do with data.
type Use uint8

const (
	// Transit passes an encrypted connection on, without being able to read it.
	Transit Use = iota
	// Work reads the data for a running job: as its driver, as a relay that stores and
	// merges, as a reducer, or as the receiver of a broadcast.
	Work
	// Output keeps a copy of a job's output.
	Output
	// Input keeps rows of a table.
	Input
)

// A Verdict is an answer. A greater one is stricter.
type Verdict uint8

const (
	// Yes allows it.
	Yes Verdict = iota
	// LastResort allows it only where a job could not finish otherwise.
	LastResort
	// No forbids it, even if a job must then fail.
	No
)

// A Rule must give the same answer whenever it is asked the same question, since the
// deciders ask it and the simulator replays them. When things change, make a new one.
type Rule func(Data, piece.Site, Use) Verdict

// Rules are all that are in force. With none, data may go anywhere.
type Rules []Rule

// Ask gives the strictest verdict of any rule.
func (rules Rules) Ask(data Data, site piece.Site, use Use) (verdict Verdict) {
	for _, rule := range rules {
		verdict = max(verdict, rule(data, site, use))
	}
	return verdict
}

// Sites returns those of some sites whose verdict is Yes.
func (rules Rules) Sites(data Data, among []piece.Site, use Use) []piece.Site {
	return slices.DeleteFunc(slices.Clone(among), func(site piece.Site) bool { return rules.Ask(data, site, use) != Yes })
}

// Membership is the rule for sites that are leaving the cluster. A removed site gets
// nothing. A draining one must become empty, so it takes no input. It takes work and
// output as a last resort, because a job needs a second site for its output even in a
// cluster of two. Passing connections on leaves nothing behind, and may be the only way
// round a cut link.
func Membership(draining, removed []piece.Site) Rule {
	return func(_ Data, site piece.Site, use Use) Verdict {
		switch {
		case slices.Contains(removed, site):
			return No
		case !slices.Contains(draining, site), use == Transit:
			return Yes
		case use == Input:
			return No
		}
		return LastResort
	}
}
