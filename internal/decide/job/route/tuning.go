package route

import "time"

// These are all of the package's constants. None bears on whether an answer is right. "By hand"
// means that no measurement chose the value; the others name their entry in the journal.

// Cutting a stage into groups, and each share's groups into bands.
const (
	// deadlineShare is how much of the time until its deadline a job may plan to take for cheaper routes. The rest allows for links that slow down. Chosen.
	deadlineShare = 0.75
	// groupsPerSecond is the groups for each second that the slowest share needs to leave its site, on
	// links that no other job wants. Among rivals, each of those groups must have slotsPerGroup task slots.
	// Source: by hand.
	groupsPerSecond, slotsPerGroup = 12, 3
	// Slow links make at most timesUsual times the groups that a stage's bytes call for, and at most
	// finest groups. Beyond that each group's tasks cost more than its shorter wait saves. Source: by hand.
	timesUsual, finest = 3, 2000
	// broadcastRatio is the most bytes of broadcast tables that a reduce should read for each byte of its own
	// group. It gives way to groupsPerSlot groups for each of the cluster's slots. Source: by hand.
	broadcastRatio, groupsPerSlot = 4, 4
	// beyondChance is how many times too large a group must be for an early layout to be given up.
	// Source: by hand.
	beyondChance = 6

	// usualBand is the bytes for one combine task: about a second of a slot (slotRate). The first tasks have
	// leastBand bytes, below which more tasks only cost more. Source: by hand.
	usualBand, leastBand = 12 << 20, 1536 << 10
	// usualExcerpt is the bytes that a combine should read of each batch, so that a large share takes larger bands. It is read in
	// whole blocks, of up to about 20 kB, so no band is made smaller than leastExcerpt for each batch. Source: shuffle.md.
	usualExcerpt, leastExcerpt = 64 << 10, 16 << 10
	// Above that, bands stop at largestBand bytes, which keep a slot for ten to twenty seconds, and
	// there are bandsPerSlot for each slot. Source: cold-head-and-tail.md.
	largestBand, bandsPerSlot = 96 << 20, 2
	// finerIfOpen is how many times smaller those bands are for a share whose keys are unknown. Source: by hand.
	finerIfOpen = 4
	// A job whose next file fits on no one node is cut again, refineBits halvings finer, up to mostRefinements times.
	// Source: bugs/B13.md.
	refineBits, mostRefinements = 3, 2
)

// Matching groups to sites, and committing them.
const (
	// matchEvery is the time between matchings. A link's rate is measured about as often. Source: placement.md.
	matchEvery = time.Second
	// horizon is the time for which committed groups should fill the links. It must cover a group's whole way
	// (hops, merges, reduce and copy), or links would run dry waiting for one another. Source: simulator.md.
	horizon = 4 * time.Second
	// A long exchange has slow links, where that way is long too. It commits a horizonShare-th of the
	// time that it has left, up to longestHorizon. Source: by hand.
	horizonShare, longestHorizon = 7, 3 * horizon
	// For each longQueue groups that wait to be committed, the queue is left alone for queueRest after
	// it has been gone through. That bounds the driver's CPU in a large stage. Source: by hand.
	longQueue, queueRest = 500, 25 * time.Millisecond
	// lateBy is how far behind a share's map must be for the others to go without it. It is as long
	// as a site is given before it counts as dark. Source: by hand.
	lateBy = 4 * time.Second
	// A map's pace is known once it has done leastMapped batches, and a mappedShare-th of all. Source: by hand.
	leastMapped, mappedShare = 2, 50
)

// Taking groups back.
const (
	// slowed is the share of its rate below which a link's hops are thought over. Gentler swings are
	// left to later groups, so that none bounces. Source: by hand, checked in flapping.md.
	slowed = 0.6
	// overtaken is how many times the other links' time a hop must need, to be late. Source: by hand.
	overtaken = 1.5
	// bearable is a wait that is never worth a new route, and settle is how long a route is kept
	// though it looks late. Each is about what a new route costs in round trips. Source: by hand.
	bearable, settle = 2 * time.Second, 2 * time.Second
	// outlinesLost is about what a new route costs a group that goes by outlines. Source: whole-night.md.
	outlinesLost = 4 * time.Second
	// A busy site is relieved of a reliefShare-th of its groups at a time, since its queue is heard of
	// a little late. Source: by hand.
	reliefShare = 8
)

// Sizes and speeds, until they are measured.
const (
	// slotRate is the bytes of pieces that one task slot reduces in a second. Source: placement.md,
	// where real reduces ran at 7 to 27 MB/s.
	slotRate = 12 << 20
	// spareRate is what a placement counts on from a slot. Each task has a fixed cost as well, and
	// a site's cores also fetch, hash and carry what it is given. Source: one-market.md.
	spareRate = slotRate / 2
	// guessedRate is the bytes a second of every link, until one has been measured. Source: by hand;
	// it is a quarter of the slowest link in the brief.
	guessedRate = 10e6 / 8
	// A link that nothing has filled is taken to have unfilledRate times the rate that it has shown. Source: by hand; such
	// links had 3.3 times that in warehouse-where-the-time-goes.md.
	unfilledRate = 3
	// usualBatch is how long a batch needs a slot for, until some of its stage have been timed. Source: by hand.
	usualBatch = 70 * time.Millisecond
	// guessWeight is the bytes of evidence that a first guess at a ratio of sizes counts for. Source: by hand.
	guessWeight = 16 << 10
)

// Packing the second copy. Source: packed-parts.md.
const (
	// packAbove is the least bytes of a part for which two more tasks are quicker than the bytes that they save.
	packAbove = 48 << 10
	// A smaller part is packed too if slices spare its link packDelay, which is about what two small tasks take, and
	// leastSpared bytes, which is several times what their orders and reports take. Source: slices-twin.md.
	packDelay, leastSpared = 40 * time.Millisecond, 2 << 10
	// packedShare is the share of its bytes that a part is guessed to keep when it is packed against nothing.
	packedShare = 0.8
	// rebateShare is the share of a piece's bytes that need not cross again, if the second site has that piece.
	rebateShare = 0.9
)

// Sending pieces by outlines. Source: asking.md.
const (
	// outlineBytes is what an outline and a verdict take for each value, with the losers that are too close to call.
	outlineBytes = 0.7
	// leastSaving is the share of a stage's bytes that is worth the extra tasks.
	leastSaving = 0.1
	// outlineAbove is the least bytes of a group's pieces that dwarf the headers of three files a hop.
	outlineAbove = 128 << 10
	// outlineDelay is about what outlines add to a group's way. The rest of the stage must gain more.
	outlineDelay = time.Second
	// A site's slots are to spare if the work that waits for them is under an idleShare-th of the stage's time left. Source: by hand.
	idleShare = 4
	// outlineHorizon stands for horizon. A group goes up its route twice and down it once, and has fewer bytes than the gate counts.
	outlineHorizon = longestHorizon
)

// The job among other jobs. Source: night-order.md for the order, by hand for the values.
const (
	// All jobs with less than leastWork seconds of the cluster's time left are alike, and go in their order.
	leastWork = 1.0 / 32
	// mostGuessed is the most seconds that a plan's guess counts for. It may be far too large, so it
	// never puts a job before one that is known to take minutes. Source: feeding-links.md.
	mostGuessed = 60
	// A job counts as half as large each time that its age doubles, from ageStep on.
	ageStep = 2 * time.Minute
	// A job that asks before it sends is ranked as if it had headStart halvings less work, down
	// to that of leastAheadOf seconds, so that shorter jobs still go first. Source: whole-night.md.
	headStart, leastAheadOf = 3, 2
	// nightWorth is how many of its own seconds a job gives to save the largest job one. Values from 4 to 16 did alike.
	// Source: one-market.md.
	nightWorth = 8
	// linkWorth is how many of its own seconds a slice gives to leave all links free for one. Source: by hand; see slices-waves.md.
	linkWorth = 3
	// newDelays is the weight of each matching in the delays that a job posts. One matching's swing with every rate.
	newDelays = 0.2
	// leastLoad is the bytes, for links and processors together, above which other drivers are told of a job's load.
	leastLoad = 4 << 20
)

// Groups that read slices. Source: by hand; slices-homes.md has the reasons.
const (
	// leastKept is the share of a group that slices must have for it to stay with them.
	leastKept = 0.25
	// leastPerEdge is about the bytes that one more group's empty pieces, orders and reports take on the links of seven sites.
	leastPerEdge = 2 << 10
	// A stage whose new rows would keep all links busy for littleSent at most is committed with its layout, and a piece
	// of up to slightPiece bytes, which is less than a packet, takes no relay. Source: warm-night.md.
	littleSent, slightPiece = 500 * time.Millisecond, 512
	// A packed part takes a relay that is relayGain times as quick. The orders for it take about relayDelay to arrive.
	relayGain, relayDelay = 1.25, 300 * time.Millisecond
	// mostKnown is the most of a part that slices are taken to explain, since the reader's own new rows cannot be told from them.
	mostKnown = 0.97
	// twinPatience is how many times as long a difference may take to the twin as a whole copy would on the fastest link,
	// which all other copies would want too.
	twinPatience = 4
)
