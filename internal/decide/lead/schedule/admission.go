package schedule

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// This file shares the site's disk space among jobs.
//
// Processors outrun links, so without it a burst of jobs would all be mapped before
// any had ended, and fill the disks with files that can go only when their job goes on.
//
// Usually estimates are enough. Jobs are taken in order of urgency, and each reserves
// what it is expected to need at its peak. One that does not fit in what is left is
// held back: it starts no map, but finishes what it has begun. If the disks run low all
// the same, jobs that are held back are evicted, the least urgent first. An evicted
// job's tasks are cancelled, its scratch files here are deleted, and its driver sends it
// nothing, until it fits again. To the rest of braid that is the loss of some files, as
// when a node restarts, so they are made again and no rule is touched. A cancelled task
// counts towards no limit on failures, and synced files are never deleted (rule 6).
//
// # Why every job that fits alone finishes
//
// The argument uses no estimate, since any may be wrong.
//
//  1. All sites agree on the order. It depends only on the rank that a job's driver sends
//     to every site (piece.Rank.CompareForDisk), and not on how far the job has come. So
//     once faults and arrivals stop, the first job stays first everywhere until it ends.
//  2. The first job can go on, if any can. One that waits for a dark site or a missing
//     split says so in its rank, and goes last. So does one whose driver has fallen silent.
//  3. The first job is never held back or evicted, so no other job undoes its work.
//  4. It gets any bytes that it lacks. A map, a merge, a part, a fetch for a send and a
//     parcel from another site all show a lack of space in one of two ways: a node refuses
//     them, or no node is left to ask. If that goes on while the job makes nothing here,
//     it is starved. Then all other jobs are held back, and some are evicted at each new
//     refusal, until it makes something or has the site to itself.
//  5. So the first job ends: it finishes, or it is starved with nobody in its way and does
//     not fit. Then the next is first. Others may have lost work any number of times by
//     then, but nothing bounds their tries.
//
// Only the last case fails a job, once a node has been cleared for it (clear.go) and its driver has tried reducing elsewhere, cutting finer,
// beginning again if other jobs or faults had a say in its placement, and placing by room (job/watch/disk.go); or else map
// output that has been measured to be larger than the disks (oversize.go). If nodes are down
// or something else has filled them, the site is at fault and not the job, which then waits
// and goes last as in 2.
//
// A first job that hangs does not end. Its reservation lapses, but it keeps the files that it
// has until its limit on running time (lead/limits.go), since it cannot be told from one with long tasks.

// A tenure is one job's standing on the site's disks, beside its Ration. It is held back under any
// ration but Unlimited, and evicted as well under Nothing.
type tenure struct {
	heardAt      time.Duration // when its driver last gave orders
	grantedAt    time.Duration // since when it has not been held back
	progressedAt time.Duration // when it last made or received a file

	// blocked says that it needs space which the site has lost. It lasts until the site is
	// mended, or the job makes something.
	blocked bool

	// least is a floor for its estimates, in bytes, learned from being evicted or refused.
	least int64
	starvation
	// tooLargeSince is when its maps were first measured to be too large, or 0.
	tooLargeSince time.Duration
	// cleared is the node that has been emptied for its combine, if any (clear.go).
	cleared   piece.Node
	clearedAt time.Duration
	// everCleared has that node, and those that were tried before it.
	everCleared []piece.Node
}

// A starvation is the refusals that a job has met since it last made something here.
type starvation struct {
	refused     bool
	first, last time.Duration
	work        *work         // the last that a node refused, if it was a task
	aloneSince  time.Duration // when it came to have the site to itself, or 0
	// suspects is set once it has been refused for long enough to be told that it does not fit; see isToBlame.
	suspects map[piece.Node]bool
	// parcel says that one from another site was refused. It is offered again only when the link
	// gets round to it, so each time that such a refusal has lapsed, the next lasts twice as long.
	parcel bool
	lapses int
}

// lapse forgets the refusals once whatever was refused seems to have gone elsewhere.
func (s *starvation) lapse(now time.Duration) {
	stillWanted := s.work != nil && s.work.IsWanted()
	if !s.refused || stillWanted || now-s.last <= refusalLasts<<s.lapses {
		return
	}
	if s.parcel {
		s.lapses = min(s.lapses+1, mostLapses)
	}
	*s = starvation{lapses: s.lapses}
}

func (s *starvation) refuse(now time.Duration, w *work) {
	if !s.refused {
		s.refused, s.first = true, now
	}
	s.last, s.work = now, cmp.Or(w, s.work)
}

// progressed notes that the job has made or received a file.
func (c *tenure) progressed(now time.Duration) {
	c.starvation, c.blocked, c.progressedAt = starvation{}, false, now
}

// isIdle reports whether the job has made nothing here for longer than it worked, as when a
// mapper hangs at any site. It keeps its place, but others may use what it had reserved.
func (c *tenure) isIdle(now time.Duration) bool {
	return c.grantedAt > 0 && now-c.progressedAt > max(idleAfter, c.progressedAt-c.grantedAt)
}

func (a *job) isEvicted() bool { return a.Ration() == lead.Nothing }

type admission struct {
	*site
	nextEviction time.Duration // no job is evicted before this
}

func (d *admission) ordered(a *job, purged bool) {
	if a.disk.heardAt = d.now; purged {
		a.disk.starvation, d.nextEviction = starvation{}, d.now+evictEvery
	}
}

// A survey of the disks is made afresh for each decision. All its sizes are bytes at the whole site.
type survey struct {
	*admission
	lead.Space
	mostFree int64 // on any one node
	// ceiling is the most that a job could ever have. Unlike Room it does not fall while tasks spill or nodes restart.
	ceiling int64
	// jammed says that no node can run a task, or no gateway carry a parcel, for want of space.
	jammed bool
	// impaired is isImpaired, which is costly, and so is worked out only while it may matter.
	impaired bool
}

// admit decides which jobs are held back or evicted, and what their drivers are told of it.
func (d *admission) admit() {
	s, known := d.survey()
	if !known || len(s.jobs) == 0 {
		return
	}
	queue := slices.Clone(s.jobs)
	slices.SortStableFunc(queue, func(a, b *job) int { return s.urgency(a).CompareForDisk(s.urgency(b)) })
	first := queue[0]
	if s.jammed {
		first.disk.refuse(s.now, nil)
	}
	for _, a := range queue {
		s.watchMaps(a)
		if a != first && s.isStarved(a) {
			// Its estimate was too low. A larger one holds back later jobs, or in the end the job itself.
			a.disk.least, a.disk.starvation = min(2*max(s.need(a), s.share(2*tinyJob)), s.Size), starvation{}
		}
	}
	starved := s.isStarved(first)
	if starved {
		s.clearNode(first)
	}
	s.impaired = (starved || s.jammed || slices.ContainsFunc(queue, func(a *job) bool { return a.disk.blocked })) && s.isImpaired()
	s.reserve(queue, starved)
	if s.now >= s.nextEviction {
		s.evict(queue, starved && first.disk.last >= s.nextEviction)
	}
	for _, a := range queue {
		if shortage := s.judge(a, a == first && starved); shortage.State != a.Shortage().State {
			s.propose.Warn(a.Job, shortage)
		}
	}
}

// survey knows nothing until some node has described its disk.
func (d *admission) survey() (s survey, known bool) {
	s.admission = d
	s.Space, known = d.View.Space()
	for n := range d.Nodes().All() {
		if !n.IsDraining() {
			s.mostFree = max(s.mostFree, n.DiskFree())
		}
	}
	// Absent nodes count as empty, since what they keep may have been copied to the others already.
	s.ceiling = int64(float64(s.Size)*float64(d.NodeCount())/float64(max(d.Nodes().Len(), 1))) - s.Kept
	gateways := d.gateways()
	s.jammed = d.Slots() == 0 && d.Nodes().Any(d.IsFull) ||
		len(gateways) > 0 && d.Sites().Len() > 1 && len(slices.DeleteFunc(gateways, d.IsFull)) == 0
	return s, known
}

func (s survey) share(of float64) int64 { return int64(of * float64(s.Room)) }

func (s survey) held(a *job) int64 { return s.Usage(a.Job).Total() }

// urgency is a job's rank. A driver that has fallen silent may have left it
// queued at another site, and then it would keep its place without using it.
func (s survey) urgency(a *job) piece.Rank {
	rank := a.Rank()
	rank.Stalled = rank.Stalled || s.now-a.disk.heardAt > silentAfter
	return rank
}

// need estimates the most that a job will hold here from now on.
func (s survey) need(a *job) int64 {
	need := float64(s.held(a))
	for st := range a.Stages().All() {
		need += scratchToCome(st, s.share(mostGuessed))
	}
	const beyondAnyDisk = 1 << 60 // a wild guess must not overflow
	return max(int64(min(need, beyondAnyDisk)), a.disk.least)
}

// scratchToCome estimates the bytes that a stage has yet to add to the site's disks.
func scratchToCome(st *lead.Stage, mostGuessed int64) float64 {
	switch share := st.Share(); {
	case st.IsResting() || st.Mode() != lead.Keep || !st.OwesPieces() || share.Divided && share.Batches == 0:
		return 0
	case share.Mapped == 0:
		return min(peakFactor*share.Guess, float64(mostGuessed))
	default:
		return float64(share.Written) * (peakFactor*float64(share.Batches)/float64(share.Mapped) - 1)
	}
}

// reserve holds back the jobs that do not fit behind those before them. A later one
// that does fit goes ahead, to keep the links busy. It reserves nothing against an
// earlier one, so it cannot make that wait longer.
func (s survey) reserve(queue []*job, firstIsStarved bool) {
	left, forTiny, parked := s.share(reservable), s.share(tinyJobs), int64(0)
	rations := make([]lead.Ration, len(queue))
	for i, a := range queue {
		switch need := s.need(a); {
		case i > 0 && firstIsStarved:
			rations[i] = lead.NoNewMaps
		case i == 0 || need <= left:
			if a.disk.isIdle(s.now) {
				need = s.held(a)
			}
			left = max(0, left-need)
		case need <= min(s.share(tinyJob), forTiny):
			forTiny -= need
		default:
			rations[i], parked = lead.ProbesOnly, parked+s.held(a)
		}
	}
	for i, a := range queue {
		heldBack := rations[i] != lead.Unlimited
		if heldBack && parked >= s.share(probing) {
			rations[i] = lead.NoNewMaps
		}
		if staysEvicted := heldBack && a.isEvicted(); !staysEvicted && rations[i] != a.Ration() {
			s.propose.Ration(a.Job, rations[i])
		}
		if heldBack || a.disk.grantedAt == 0 {
			a.disk.grantedAt, a.disk.progressedAt = s.now, s.now
		}
	}
}

// evict takes scratch back from the least urgent of the jobs that are held back,
// if the disks are low or the first job has been refused again.
func (s survey) evict(queue []*job, refused bool) {
	var wanted int64
	if refused {
		wanted = max(s.share(lowWater), 1)
		for _, owner := range s.Leftovers() {
			s.discardScratch(owner)
		}
	} else if s.Free < s.share(lowWater) {
		wanted = 2*s.share(lowWater) - s.Free
	}
	for _, a := range slices.Backward(queue) {
		c, scratch := &a.disk, s.Usage(a.Job).Scratch
		// A task's temporary files are in nobody's usage, so a starved job evicts even those that hold nothing.
		if !a.isEvicted() && a.Ration() != lead.Unlimited && wanted > 0 && (scratch > 0 || refused) {
			c.least, c.starvation = max(c.least, s.held(a)), starvation{}
			s.propose.Ration(a.Job, lead.Nothing)
		}
		if a.isEvicted() && scratch > 0 { // more arrives until its driver has heard
			s.discardScratch(a.Owner())
			wanted -= scratch
		}
	}
}

func (s survey) discardScratch(owner piece.Owner) {
	s.nextEviction = s.now + evictEvery
	s.propose.Evict(owner)
}

// isStarved reports whether a job is refused again and again, and makes nothing.
func (s survey) isStarved(a *job) bool {
	c := &a.disk
	c.lapse(s.now)
	// A task that began before or just after the first refusal may yet succeed.
	return c.refused && c.last-c.first >= starvedAfter && !s.Computing().Any(func(r *lead.TaskRun) bool {
		return r.Work().Job() == a.Job && !r.IsPaused() && r.Since() < c.first+starvedAfter
	})
}

// judge says what a job's driver should know of the disks.
func (s survey) judge(a *job, firstAndStarved bool) order.Shortage {
	c, hasWork := &a.disk, a.Wanted().Len()+a.Sends().Len() > 0
	alone := firstAndStarved && (hasWork || s.held(a) > 0 || c.parcel) && s.isAlone(a)
	if c.blocked || alone || s.jammed && s.isClogged() && hasWork {
		c.blocked = s.impaired || s.isBehindOutput(a)
	}
	if c.aloneSince = cmp.Or(c.aloneSince, s.now); !alone || c.blocked {
		c.aloneSince, c.suspects = 0, nil
	}
	if alone && c.blocked {
		c.least = max(c.least, s.Room) // it goes last, and should not start again beside another
	}
	shortage := order.Shortage{Need: s.need(a), Room: s.Room, Kept: s.Kept}
	switch {
	case c.tooLargeSince > 0 && s.MayHaveSurplus(): // the ceiling may be about to rise
		shortage.State, c.tooLargeSince = order.Blocked, s.now
	case c.tooLargeSince > 0 && s.now > c.tooLargeSince+exhaustedAfter/2: // an ended job's output may be about to go
		shortage.State, shortage.Room = order.TooLarge, s.ceiling
		shortage.Least, shortage.Need = a.largestMaps()
	case c.blocked:
		shortage.State = order.Blocked
	case c.aloneSince > 0 && c.last-c.aloneSince >= exhaustedAfter && s.isToBlame(c):
		shortage.State, shortage.Room = order.Exhausted, s.Free+s.held(a)
		shortage.Least, shortage.Kept = s.held(a)+s.mostFree, s.Kept+s.Room-shortage.Room
	case a.isEvicted():
		shortage.State = order.Evicted
	case a.IsRationed():
		shortage.State = order.HeldBack
	}
	return shortage
}

// isAlone reports whether no other job has scratch or a task here.
func (s survey) isAlone(a *job) bool {
	return s.Scratch() == s.Usage(a.Job).Scratch && !s.Computing().Any(func(r *lead.TaskRun) bool { return r.Work().Job() != a.Job })
}

// isBehindOutput reports whether another running job has written more output here than the
// job, and enough to matter. That cannot be evicted, but it will go if its job fails, as one
// does whose output has no end. So that job should be the first to find out whether it fits.
func (s survey) isBehindOutput(a *job) bool {
	enough := max(s.Usage(a.Job).Synced, s.share(lowWater)/2)
	return slices.ContainsFunc(s.jobs, func(b *job) bool {
		return s.Usage(b.Job).Synced > enough && !s.urgency(b).Stalled
	})
}

// isImpaired reports whether a job that does not fit now should wait for the site to be mended:
// its disks are full whatever jobs do, or hold surplus copies, or too many nodes are down, draining, or filled by another program.
func (s survey) isImpaired() bool {
	return s.isClogged() || s.MayHaveSurplus() || s.lacksNodes(func(n *lead.Node) bool {
		disk, known := s.SpaceOn(n)
		disk.Room += disk.Unfinished // or a job that is too large would wait for the disks that it fills itself
		return known && isFilledByOthers(disk)
	})
}

// isToBlame reports whether a job that has long been refused with the site to itself is known to be the cause. A disk that has
// filled up under running tasks may hold their files or another program's, and shows which only by having room again. That is
// asked once of each node, so it ends: a full node gets no new task, and if it stays full when it is idle, the site is impaired.
func (s survey) isToBlame(c *tenure) bool {
	before := c.suspects
	c.suspects = map[piece.Node]bool{}
	for n := range s.Nodes().All() {
		if disk, known := s.SpaceOn(n); known && isFilledByOthers(disk) && (before == nil || before[n.Name()]) {
			c.suspects[n.Name()] = true
		}
	}
	return !s.lacksNodes(func(n *lead.Node) bool { return c.suspects[n.Name()] })
}

// lacksNodes reports whether too many nodes are down, draining or filled.
func (s survey) lacksNodes(isFilled func(*lead.Node) bool) bool {
	useless := len(s.Absent())
	for n := range s.Nodes().All() {
		if n.IsDraining() || isFilled(n) {
			useless++
		}
	}
	return useless > 0 && float64(useless) >= impairedNodes*float64(s.Nodes().Len()+len(s.Absent()))
}

func (s survey) isClogged() bool { return float64(s.Room+s.Unfinished) <= clogged*float64(s.Size) }

func isFilledByOthers(disk lead.Space) bool {
	return float64(disk.Room) <= clogged*float64(disk.Size) && disk.Size-disk.Room-disk.Kept > disk.Room
}
