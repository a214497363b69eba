package lead

import "time"

// These are all the numbers of this package. None can change an answer. Each
// says where it comes from: "chosen" means by judgement, with no measurement of another value.

// The pace of decisions.
const (
	// Tick is the longest that a caller should leave between decisions. Chosen: a fraction of a wide-area round trip.
	Tick = 50 * time.Millisecond
	// IdleTick takes its place after a decision that is Idle, when only tidying waits for the clock. Chosen.
	IdleTick = time.Second
	// listEvery is the longest that a job's short list of work stands when nothing happens,
	// and that a long one stands when something does. Chosen.
	listEvery = time.Second
	// standsPerEffort is how long a list stands for each order.Limits.Effort tasks that were looked at
	// for it. That is some forty times what making it takes.
	standsPerEffort = 10 * time.Millisecond
	// mostMapsListed bounds a stage's maps in one list. Each takes 500 bytes there, and a job over ninety nights has 700,000 at
	// the largest site (journal/history.md). It is ten for each of that site's slots, so every node finds some that lie with it.
	mostMapsListed = 1 << 15
	// restfulLists is how many times as long a long list stands when nothing happens. Chosen.
	restfulLists = 50
	// progressEvery spaces out news of an unfinished map, which only informs. Chosen.
	progressEvery = 500 * time.Millisecond
	// unlistedFor is how long a list of splits counts as missing after the site last said so. It is several of
	// the site's tries, and well under the time after which a driver gives a missing file up.
	unlistedFor = 5 * time.Second
	// A job's use of disk is worth a message when it has changed by one of usageParts, and by usageStep bytes. Chosen.
	usageParts, usageStep = 8, 1 << 20
	// sentStep is the same for the bytes that a job has sent.
	sentStep = 32 << 10
)

// Tasks and nodes.
const (
	// MostRuns is how many tasks may race at one piece of work. Chosen: the third is for a second slow node.
	MostRuns = 3
	// maxCrashes is enough tasks that killed nodes do not fail a job, yet a query that crashes the kernel ends. Chosen.
	maxCrashes = 6
	// timesKept is how many of the latest tasks of a sort give its usual time. Chosen.
	timesKept = 15
	// FullFor is how long a node with a full disk is spared tasks, and fullAfterDiscard how long once
	// it has been told to delete a job's scratch. Chosen: in the second, it has done so and said so.
	FullFor, fullAfterDiscard = 5 * time.Second, 500 * time.Millisecond
)

// Going on after a restart (journal/restart.md).
const (
	// memoCopies is how many of a site's nodes save a job's memo. Every site does so, and any one copy will do.
	memoCopies = 2
	// saveEvery is the least time between two saves of a job's memo, and before the first. So a job that is quick to redo saves none.
	saveEvery = time.Second
	// In a cluster of one site, a lead's death loses at most a ranParts-th of a job's running time.
	ranParts = 16
	// When a site restarts, its jobs wait for absent nodes until none has come back for regroupFor, and at most until
	// the lead is longestRegrouping old. So a node that is dead for good costs them regroupFor, once. Chosen.
	regroupFor, longestRegrouping = 5 * time.Second, 30 * time.Second
	// unclaimedFor is how long found scratch is kept for an attempt that no driver asks for. Chosen: four times the
	// half hour for which the reference night has a site dark.
	unclaimedFor = 2 * time.Hour
)

// Limits on jobs.
const (
	// defaultTime is the whole of the longest night that braid is built for, so no job of such a night can reach it.
	defaultTime = 6 * time.Hour
	// longestStep bounds the time that counts between two decisions. A longer gap means that the
	// lead itself was paused, and does not know what ran meanwhile. Chosen: forty ticks.
	longestStep = 2 * time.Second
)

// Dividing a share into batches. Every lead of a site must divide it alike (rule 4), so these
// may follow only what the feed says, and never the nodes that happen to be connected.
const (
	// batchRows is the least work worth a task of its own, and mostBatchRows the most that should
	// keep a slot from other jobs. Between them a batch grows with its share. Chosen.
	batchRows, mostBatchRows = 300_000, 16_000_000
	// A side has batches of about anchoredRows, which begin where those of other jobs do, if that leaves
	// it anchoredPerHome of them for each node and leastAnchored in all. Source: journal/cold-head-and-tail.md.
	anchoredRows, anchoredPerHome, leastAnchored = 2_000_000, 4, 64
	// homeRows is the least that one node must have of a share to get batches of its own. Fetching
	// fewer, which take about a megabyte, costs no more than another task would (journal/locality.md).
	homeRows = batchRows / 4
	// rowsPerCopiedRow is the least rows of a batch for each row of the broadcasts that it joins with. Every task builds its own
	// hash tables of those, and a row costs about five times as much there as in the scan. Source: kernel-cpu.md.
	rowsPerCopiedRow = 8
	// mostBatchesFactor times order.Limits.Batches is as many as a side may have, even if they must then pass mostBatchRows.
	// Every combine names every batch and reads at least a block of it. At 16,384 that is a megabyte of names, and less
	// than twice its band's bytes (journal/shuffle.md). The reference night's largest table has a third as many.
	mostBatchesFactor = 4
	// inPlaceRows is the cost of a request to a store, so that many small files make several tasks. Chosen.
	inPlaceRows = batchRows / 64
	// wideRow is the stored bytes for which a row counts once. Chosen.
	wideRow = 100
	// shareMarks bounds the sampled keys that a lead keeps for a share, and leastMarks
	// is what each batch keeps all the same. Chosen, to bound the lead's memory.
	shareMarks, leastMarks = 1 << 19, 32
)

// Keeping small tables for later jobs (journal/small-tables.md).
const (
	// worthAsking is the bytes of the least file that takes longer to send than to ask about. Chosen.
	worthAsking = 8 << 10
	// A node may hold all of the shelf. Chosen: it has room for a few of the largest broadcast tables.
	shelfBytes, shelfFiles = 512 << 20, 1024
)

// Looking files up. All are chosen.
const (
	// lookupPatience is how long to wait for the slowest node before going on with what the others
	// have said. A node that is paused never answers, and takes seconds to lose its connection.
	lookupPatience = 250 * time.Millisecond
	// An owner that no job uses stays for keepIdle, since the next job or the next part
	// of a download is likely to want it, while all such have under mostIdle files (some 150 MB).
	keepIdle, mostIdle = 30 * time.Second, 1 << 18
)
