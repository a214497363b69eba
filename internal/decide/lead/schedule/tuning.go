package schedule

import (
	"time"

	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// These are all the scheduler's numbers. Each says where it comes from: a file in journal/ has its
// measurements, and "chosen" means by judgement, with no measurement of another value.

// Sharing slots.
const (
	// linksShare of a user's slots is for jobs that others wait for (chains-first.md), and then for large jobs, to keep the links full (night-order.md).
	linksShare = 2.0 / 3
	// briefShare of them goes before that, to brief jobs, once large ones have queued longSpell of work for each slot (small-jobs-at-size.md).
	briefShare = 0.9
	longSpell  = 14 * time.Second
	// Small jobs have that share too while burstOf of them wait. Fewer are served well enough beside the slots. Chosen (first-bytes.md).
	burstOf = 8
	// feederShare goes before even that, to the job that feeds the links, so that they do not wait for every brief one. Its bytes must
	// take at least feederLasts of the time that the slots need for the other jobs, since a rank gives only half to all of their time (first-bytes.md).
	feederShare, feederLasts = 1.0 / 3, 1.0 / 2
	// starvingShare of the site's slots is for the oldest job, whatever its rank. Stalled jobs
	// take turns with it, since one that never ends would be the oldest for ever. Chosen.
	starvingShare = 1.0 / 16
	// neglectedShare of them is for the jobs that have wanted a slot and held none for neglectedAfter. Both are chosen.
	neglectedShare, neglectedAfter = 1.0 / 16, 10 * time.Second
	// mostCredit is the slot-seconds that a quota can save up. Chosen: what goes unused is lost.
	mostCredit = 0.5
	// usageWindow is the time constant of the average that says who has lately held more slots. A user who
	// had the only slot gets it back from a newcomer after 0.7 times this, which must be under the promised five seconds.
	usageWindow = 6 * time.Second
	// demoteAfter is how long a job may hold slots without finishing a task, beyond slowFactor
	// times what its tasks are known to need. It is about when a task is first raced.
	demoteAfter = 10 * time.Second
	// overdueAfter is how long a short job waits for a slot before it goes ahead of shorter ones. Chosen:
	// a job takes about seven steps at a site, so a busy site delays it by well under a minute.
	overdueAfter = 3 * time.Second
	// overdueShare of a user's slots is for such jobs (small-jobs-in-a-burst.md).
	overdueShare = 1.0 / 8
	// overtakenShare of them is for short jobs that have waited overtakenAfter in all behind jobs that came laterBy after them.
	// The jobs of one burst come together, so they keep their order. Chosen (bugs/M105.md).
	overtakenShare, overtakenAfter, laterBy = 1.0 / 2, 10 * time.Second, 10 * time.Second
	// timeSlice is how long a task runs before it may be paused. Most tasks that hold up an
	// urgent job end within it by themselves, and it leaves most of the promised five seconds
	// for orders to arrive and the urgent task to start.
	timeSlice = 2 * time.Second
	// pauseAfter is how long work waits for a free slot before it pauses a task. It spares nine pauses
	// in ten, each of which might have become an eviction, and twice as long spares few more (preemption.md).
	pauseAfter = time.Second
	// standInAfter is how long a paused task waits for its own node before its work is begun on another too. It is within the promised five seconds.
	standInAfter = 4 * time.Second
	// drainingFor is how long a task may have run on a draining node before it is stopped. Nearly all end sooner.
	drainingFor = 15 * time.Second
)

// Choosing a node, and trying again.
const (
	// fetchPace is the time to fetch one byte from another node. Chosen: a network of 1 Gbps.
	fetchPace = 8 * time.Nanosecond
	// nearPace is how long the later tasks of a stage that reads slices wait for each byte that they would not have to fetch. Such a
	// night is bound by its cores, and a fetch takes those of two nodes. Source: parts-in-line.md.
	nearPace = 4 * fetchPace
	// leastPatience is the shortest wait for a node that has a task's input. Chosen: fetching
	// a split costs more than a small job's whole map of it.
	leastPatience = 300 * time.Millisecond
	// mostPatience is the longest. Waiting work pauses no task while any node is free, so it must
	// leave an urgent job as much of the promised five seconds as timeSlice does.
	mostPatience = timeSlice
	// littleInput, in bytes, is fetched without waiting. Chosen: 10 ms on a network of 1 Gbps.
	littleInput = 1 << 20
	// A node is as good as the one with most of a task's input if it lacks only one of nearParts of that. Chosen.
	nearParts = 8
	// retryAfter is how long work rests after a task of it has ended, and shunFor how long it
	// then waits for another node than the one that it failed on. Chosen.
	retryAfter, shunFor = 300 * time.Millisecond, time.Second
	// resendAfter is how long a delivery may go unseen by the driver before it is offered
	// again, since the receiver may have died with it. Chosen: ten of the longest round trips.
	resendAfter = 4 * time.Second
	// A decision starts no more tasks of over fewInputs once its tasks have mostNamed inputs. A combine names every batch, so
	// filling a large site at once would stall its lead for seconds, and take a gigabyte (journal/shuffle.md). This is some 10 MB.
	mostNamed, fewInputs = 1 << 17, 256
	// memosKept bounds each of the two generations of recipes whose nodes are remembered. Chosen: a few megabytes.
	memosKept = 1 << 15
)

// Queueing tasks at nodes. Source: cold-head-and-tail.md.
const (
	// briefTask is the longest usual time of a task that has another queued behind it. A longer one loses little to the lead's few tens of milliseconds.
	briefTask = 200 * time.Millisecond
	// longestQueued is how long a task waits at a node before it is taken back. Chosen: well within the five seconds that an urgent job is promised.
	longestQueued = 3 * briefTask
)

// Stragglers.
const (
	// A task is raced once it has run for slowFactor times as long as its fellows, and for grace, which
	// keeps a hiccup from making a straggler of a very short task. Chosen.
	slowFactor, grace = 3, 1500 * time.Millisecond
	// While most slots are idle, a task whose fellows take worthRacing or more is raced at idleFactor times that. On a node whose
	// tasks take slowPace times as long as usual, it is raced at once. Each task has the weight newPace in that figure. All are chosen.
	worthRacing, idleFactor, slowPace, newPace = 2 * time.Second, 1.5, 1.4, 1.0 / 8
	// guessedTime stands for a task's fellows until one has ended. Chosen.
	guessedTime = 3 * time.Second
	// A task takes at least as long as its input beyond hugeInput bytes does at hugeRate bytes a second (terabytes.md).
	hugeInput, hugeRate = 64 << 20, 16 << 20
)

// Sharing the disks. These are shares of the room: the space that is free, and what running jobs hold. All are chosen.
const (
	// Reservations may add up to this. The rest is for wrong estimates, for the temporary
	// files of running tasks, and for the two uses below.
	reservable = 3.0 / 4
	// Jobs that each need less than tinyJob share tinyJobs, whatever is reserved, so that a cheap
	// job does not wait for a large one.
	tinyJob, tinyJobs = 1.0 / 64, 1.0 / 8
	// Jobs that are held back may map a few batches, to replace a guess with a measurement,
	// while together they hold less than this.
	probing = 1.0 / 8
	// A plan's guess, which stands until a batch has been mapped, reserves no more than this.
	mostGuessed = 1.0 / 8
	// Eviction begins when less than this is free, and takes back about as much at a time.
	lowWater = 1.0 / 8
)

// Judging the disks. Those with no source are chosen.
const (
	// peakFactor is a stage's scratch at its peak for each byte that its maps write: their
	// own files, the pieces combined from those, and other sites' pieces. Two does as well (scratch.md).
	peakFactor = 3
	// clogged is the share of its size below which a disk is full whatever jobs do.
	clogged = 1.0 / 32
	// A site is impaired once this share of its nodes are down, draining or filled by others. Some
	// always are at a site of hundreds, and those make no difference to what fits.
	impairedNodes = 1.0 / 16

	// starvedAfter is how far apart two refusals must be, with nothing made between them.
	// After the first, another node usually has room.
	starvedAfter = time.Second
	// exhaustedAfter is how long a starved job must be refused with the site to itself. It
	// outlasts lead.FullFor, so every node is asked again.
	exhaustedAfter = 8 * time.Second
	// refusalLasts outlasts lead.FullFor too, during which a refused task cannot be tried again.
	refusalLasts = lead.FullFor + 2*time.Second
	// mostLapses is how often that may be doubled for a parcel: to half an hour.
	mostLapses = 8
	// mostCleared is how many nodes in turn are emptied for one job's combine. Each try costs the site's maps once more.
	mostCleared = 3
	// evictEvery lets nodes say what one eviction has freed, before the next.
	evictEvery = time.Second
	// idleAfter is the least time without progress after which a reservation lapses: several
	// times what a task usually takes.
	idleAfter = 30 * time.Second
	// silentAfter is three missed repeats of a driver's orders.
	silentAfter = 3 * order.RepeatEvery
)

// Probing links. All are chosen; pacing.md has what probes cost.
const (
	probeEvery = 2 * time.Second
	// probeAbove is the bytes of a map task's output that announce a large exchange. Small jobs are over before a probe would be.
	probeAbove = 1 << 20
	// A link's fall calls for probes if what waits for it would now take upsetSeconds.
	upsetSeconds = 1
	// calmFor is the least time between probes that a link's fall calls for.
	calmFor = 10 * time.Second
	// A probe stops at the rate that would carry all the site's pieces in fewSeconds, but not below leastProbe bytes a second.
	fewSeconds, leastProbe = 4, 2 << 20
	// A site with more than fewLinks spreads its pieces more thinly, so that rate falls in proportion.
	fewLinks = 6
	// probeSeconds is about what a probe sends, in seconds of the rate at which it stops (probe-budget.md).
	probeSeconds = 0.5
	// Links that have a rate are probed with at most one reprobeFactor-th of the bytes that the site has to send (probe-budget.md).
	reprobeFactor = 8
	// nearlyAsFast is the share of the median rate from which a link counts as fast. It allows for the error of a probe.
	nearlyAsFast = 0.9
)

// effortEvery is how often the stages' coding is chosen again. Source: dense-text.md.
const effortEvery = 200 * time.Millisecond
