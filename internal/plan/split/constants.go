package split

// These are all the figures by which a way to send rows is chosen. They steer the bytes and
// never the answer. Each names the journal entry that measured it; the others were set by
// judgement, and are checked only by the bytes in journal/sending-less.md.

// What a stage costs.
const (
	// smallBytes cross a slow link (40 Mbps) in a tenth of a second, about the time of a
	// stage's round trips. It is better to send them to one reducer than to add a stage.
	smallBytes = 512 << 10
	// stageBytes must be saved to make up for one more stage's round trips and scan.
	stageBytes = 2 << 20
	// stageSeconds of a usual link must be saved for each stage of a rule that spares
	// the processors nothing (journal/cost-of-savings.md).
	stageSeconds = 2
	// thresholdStages and lateStages are how many stages' worth a threshold and late
	// materialization must save. The first adds up to three stages, and the second two, with three scans.
	thresholdStages, lateStages = 3, 4
)

// How far guesses are trusted.
const (
	// slack is the factor by which a guess may be out before mapping again pays.
	slack = 4
	// maxHope is the greatest factor by which rows are hoped to be fewer than the guess.
	maxHope = 100
	// mostBytes keeps sums of wild guesses from overflowing an int64.
	mostBytes = 1e15
	// maxYield bounds the guess at the bytes that a stage writes for each that it reads.
	maxYield = 10
)

// Keys and groups.
const (
	// manyKeys are enough distinct keys to cut into even groups.
	manyKeys = 1000
	// leastUngroupedKeys are the fewest for which a map may leave its grouping to the sorter. A hash table of fewer
	// stays in the processor's cache (journal/kernel-cpu.md).
	leastUngroupedKeys = 100_000
	// fewGroups of an aggregation cannot be shared out evenly among the sites.
	fewGroups = 64
	// reshuffleShare of a side on one hot key is worth one more shuffle of all its rows. The cluster's
	// links together carry some hundred times what one slot reduces.
	reshuffleShare = 0.01
	// maxBranches is how many Maps a shared tree may cost each reader. A larger one is stored once.
	maxBranches = 4
)

// Broadcasts.
const (
	// Every map task holds a broadcast in memory, so it may not be much larger than a task's
	// own rows. A larger one is partitioned (journal/savings-at-size.md).
	maxBroadcastRows, maxBroadcastBytes = 8e6, 128 << 20
	// broadcastPenalty weighs a broadcast byte against a shuffled one. A broadcast must
	// reach the worst connected site too, and all else waits for it.
	broadcastPenalty = 2
	// localPenalty weighs a byte that is sorted within its site against one on a link.
	localPenalty = 1.0 / 8
)

// Semi-join filters.
const (
	// A filter is planned to let between one row in coarsestFilter and one in finestFilter pass wrongly.
	coarsestFilter, finestFilter = 16, 4096
	// maxFilterBytes is what a node can keep in its page cache, once for all its slots. A filter of more
	// than 480 million keys gets coarser to fit, and one of over 2 billion is partitioned (journal/cliffs.md).
	maxFilterBytes = 1 << 30
	// A filter's key is hashed, shuffled and added for about the processor time that rowsPerFilterKey rows take to be
	// shuffled and joined. Wide rows count as one for each bytesPerRow (journal/kernel-cpu.md).
	rowsPerFilterKey, bytesPerRow = 2, 16
	// maxPassing is the greatest share of rows that a filter may be expected to pass. Counts
	// of distinct values are too rough to believe in a smaller gain.
	maxPassing = 0.6
)

// Rows that lie together.
const (
	// hashesPerKey lets one key in so many share its hash with another, and so be shuffled needlessly. Twice as many cost each key a bit.
	hashesPerKey = 32
	// strayBytes is about what a key that lies at several sites takes in their broadcast.
	strayBytes = 2
	// maxTrackedShare of a stage's bytes may go to finding the keys that lie at several sites.
	maxTrackedShare = 0.5
	// trackingSeconds of a usual link must be saved by that.
	trackingSeconds = 0.25
)

// Dynamic filters.
const (
	// maxSummarized values of a column are reported one by one, which admits ninety dates. Of more, only the bounds are.
	maxSummarized = 100
	// maxSourceBytes is the largest input that a scan waits for. Of tinySourceBytes, a stage or a broadcast that the join
	// itself has no use for costs too little to weigh.
	maxSourceBytes, tinySourceBytes = 1 << 20, 32 << 10
	// maxLookupBytes of a source may be broadcast only to filter a scan. It goes with all its columns (journal/dynamic-filters.md).
	maxLookupBytes = 128 << 10
	// maxLiteralBytes keeps a summary, which every site is sent, to a few kilobytes for each column.
	maxLiteralBytes = 64
)

// The other rules.
const (
	// maxAggregatedShare of an input's bytes may be left for aggregating it before a join to pay.
	maxAggregatedShare = 0.7
	// trialShare is the share of keys on which late materialization or a colocated shuffle is tried first, as one in so many.
	trialShare = 256
	// wideShare is the least share of an input's bytes that late materialization must hold back, as one in so many.
	wideShare = 3
	// wideExtreme is the least bytes of a minimum or maximum that can pay for an outline, which takes about 0.7. Source: asking.md.
	wideExtreme = 1.5
	// candidateShare of the keys is taken to clear a threshold, and leastCandidateShare would be no surprise.
	candidateShare, leastCandidateShare = 0.01, 0.001
	// tiles is how many equal runs a batch's values of one key are summed up as, to bracket a
	// quantile. About two runs' worth of the values must then be sent.
	tiles = 128
	// maxHeldValues of one key take 32 MB, which is half of what DuckDB has in the smallest slot.
	maxHeldValues = 4e6
	// maxFractionLength keeps the product of a quantile's fraction and a count of rows within a DECIMAL.
	maxFractionLength = 16
	// maxTerms of a scan's filter are settled by statistics. That is more than most filters have, and keeps a stage small.
	maxTerms = 8
	// maxListed constants of an IN are compared with statistics. A longer list would triple the size of a stage.
	maxListed = 200
)

// These cut a window into ranges.
const (
	// largePartitionRows take one task about as long as the two or three more stages do.
	largePartitionRows = 4e6
	// spanRows is far less than a task can hold, so that groups can be made even from ranges that are not.
	spanRows               = 250e3
	fewestSpans, mostSpans = 16, 1 << 14
	samplesPerSpan         = 8
)
