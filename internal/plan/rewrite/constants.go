package rewrite

// None of these can change an answer. They were set by judgement, not by measurement.
const (
	// maxSubstituted, in bytes of SQL, is how large predicate pushdown lets a filter grow. A chain of
	// select lists that each read a column twice would otherwise double it at every step.
	maxSubstituted = 4000
	// maxPairs is how many pairs of tables join reordering weighs for each join that it places. All
	// pairs of twenty tables fit, and with more the time to plan grows only with their number.
	maxPairs = 400
	// maxShrunkShare of an input's rows may be left by an inner join for a left join to wait for it. Waiting makes the rows wider.
	maxShrunkShare = 0.7
	// leastSourceRatio is how many times larger a table must be than those that its dynamic filter is computed from. It must be at least 1.
	leastSourceRatio = 2
	// mostBroadcastRows of a join's input are taken to be broadcast, so that the other input stays where it lies.
	mostBroadcastRows = 50_000
	// maxTop, in rows, is the largest LIMIT that gets a top-k threshold. Every site sends
	// that many totals to one reducer to find it.
	maxTop = 100_000
	// leastCount, in rows, is the lowest HAVING count(*) >= n that gets a threshold. A site names each key
	// of which it has n/sites rows, so with up to ten sites a lower n would rule out no key.
	leastCount = 10
)
