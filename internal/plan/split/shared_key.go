package split

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var sharedKey = &rule.Rule{
	Name: "shared-key",
	Why: "Partial results travel apart from the values of a DISTINCT or unmergeable aggregate, and both have the key. Where keys " +
		"are wide and have few rows each, that nearly doubles the bytes. The values' rows then carry what the other aggregates need too.",
	Before: `SELECT note, count(DISTINCT item), count(*) FROM orders GROUP BY note`,
	After:  `SELECT note, count(DISTINCT item), sum(n) FROM (SELECT note, item, count(*) AS n FROM orders GROUP BY region, note, item) GROUP BY note`,
}

// A keySharing applies that rule.
type keySharing struct{ *splitter }

// fold puts a Group's summed bundle into its only other one, if that sends less. The bundles are filled, from f.
func (s keySharing) fold(n *rel.Node, all []bundle, f flow) ([]bundle, rule.Trace) {
	at := slices.IndexFunc(all, func(b bundle) bool { return b.summed })
	if len(all) != 2 || at < 0 || len(n.Keys) == 0 || len(n.Sets) > 0 {
		return all, nil
	}
	summed, one := all[at], all[1-at]
	if one.distinct {
		one.carried = summed.aggregates
		one.flow, one.combine = s.aggregatePartially(f, slices.Concat(n.Keys, one.operands), statesOf(summed.aggregates))
	} else {
		one.aggregates, one.operands = slices.Concat(one.aggregates, summed.aggregates), rel.Merge(one.operands, summed.operands)
		one = s.fill(n, one, f)
	}
	if one.bytes() >= all[0].bytes()+all[1].bytes() {
		return all, nil
	}
	return []bundle{one}, rule.Trace{sharedKey}
}
