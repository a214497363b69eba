package split

import (
	"slices"

	"braid/internal/plan/rule"
)

// Rules lists the rules that decide what crosses the links, for each operator in the order in
// which they are tried. Where none applies, an operator's rows are shuffled by its key.
//
// Several ways are often built side by side and then compared by their bytes. So a rule is
// recorded in splitter.applied only where its way has been chosen, not where it is built.
var Rules = []*rule.Rule{
	// Scans.
	splitPruning, dynamicPruning, dynamicFilter, subqueryFolding,
	// Any operator that needs rows with equal keys together.
	shuffleReuse, singleReducer, copiedKeyFirst, localKeyFirst, colocatedShuffle,
	// Joins: see chooseJoin.
	existsLimit, inlineJoin, semiJoinFilterBelowAggregation, broadcastJoin, semiJoinFilter,
	eagerAggregation, eagerDistinct, lateMaterialization, partitionedBroadcast, copiedJoin, skewJoin,
	// Aggregation: see group.
	partialAggregation, sharedKey, topKThreshold, havingThreshold, groupingSetsRollup, twoLevelDistinct, quantileBracketing, quantileBySorting,
	// Windows and sorts.
	windowByRanges, rankLimitPushdown, limitPushdown,
	// An output that needs no shuffle.
	dividedOutput, rowsAtHome,
}

// allows reports whether the job lets a rule be applied.
func (j Job) allows(r *rule.Rule) bool { return !slices.Contains(j.Forgo, r.Saving) }
