package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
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
// Only the last case fails a job, once its driver has tried reducing elsewhere, and
// beginning again if other jobs or faults had a say in its placement (job/disk.go); or else map
// output that has been measured to be larger than the disks (oversize.go). If nodes are down
// or something else has filled them, the site is at fault and not the job, which then waits
// and goes last as in 2.
//
// A first job that hangs does not end. Its reservation lapses, but it keeps the files that it
// has until its limit on running time (limits.go), since it cannot be told from one with long tasks.

// These are shares of the room: the space that is free, and what running jobs hold.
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

const (
	// peakFactor is a stage's scratch at its peak for each byte that its maps write: their
	// rows cut into slices, the pieces combined from those, and other sites' pieces.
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
	// outlasts fullFor, so every node is asked again.
	exhaustedAfter = 8 * time.Second
	// refusalLasts outlasts fullFor too, during which a refused task cannot be tried again.
	refusalLasts = fullFor + 2*time.Second
	// evictEvery lets nodes say what one eviction has freed, before the next.
	evictEvery = time.Second
	// idleAfter is the least time without progress after which a reservation lapses: several
	// times what a task usually takes.
	idleAfter = 30 * time.Second
	// silentAfter is three missed repeats of a driver's orders.
	silentAfter = 3 * order.RepeatEvery
)

// A tenure is one attempt's standing on the site's disks.
type tenure struct {
	heardAt      time.Duration // when its driver last gave orders
	grantedAt    time.Duration // since when it has not been held back
	progressedAt time.Duration // when it last made or received a file

	heldBack bool
	mayProbe bool // though it is held back
	evicted  bool // as well as held back
	trimmed  bool // its last plan lost work for that
	purges   int  // as its driver's orders say
	// blocked says that it needs space which the site has lost. It lasts until the site is
	// mended, or the attempt makes something.
	blocked bool

	// least is a floor for its estimates, in bytes, learned from being evicted or refused.
	least int64
	starvation
	// tooLargeSince is when its maps were first measured to be too large, or 0.
	tooLargeSince time.Duration

	shortage order.Shortage      // as of its last change of state
	told     order.ShortageState // to its driver
}

// A starvation is the refusals that an attempt has met since it last made something here.
type starvation struct {
	refused     bool
	first, last time.Duration
	work        *tries        // the last that a node refused, if it was a task
	aloneSince  time.Duration // when it came to have the site to itself, or 0
	// parcel says that one from another site was refused. It is offered again only when the link
	// gets round to it, so each time that such a refusal has lapsed, the next lasts twice as long.
	parcel bool
	lapses int
}

// lapse forgets the refusals once whatever was refused seems to have gone elsewhere.
func (s *starvation) lapse(now time.Duration, plan int) {
	const mostLapses = 8 // half an hour
	stillWanted := s.work != nil && s.work.plan == plan
	if !s.refused || stillWanted || now-s.last <= refusalLasts<<s.lapses {
		return
	}
	if s.parcel {
		s.lapses = min(s.lapses+1, mostLapses)
	}
	*s = starvation{lapses: s.lapses}
}

func (s *starvation) refuse(now time.Duration, work *tries) {
	if !s.refused {
		s.refused, s.first = true, now
	}
	s.last, s.work = now, cmp.Or(work, s.work)
}

// progressed notes that the attempt has made or received a file.
func (c *tenure) progressed(now time.Duration) {
	c.starvation, c.blocked, c.progressedAt = starvation{}, false, now
}

// isIdle reports whether the attempt has made nothing here for longer than it worked, as when a
// mapper hangs at any site. It keeps its place, but others may use what it had reserved.
func (c *tenure) isIdle(now time.Duration) bool {
	return c.grantedAt > 0 && now-c.progressedAt > max(idleAfter, c.progressedAt-c.grantedAt)
}

// trimForDisk takes out of a new plan the work that the attempt has no space for. Maps that have begun go on.
func (a *attempt) trimForDisk() {
	c, planned := &a.disk, len(a.wanted)
	switch {
	case c.evicted:
		a.wanted = a.wanted[:0]
	case c.heldBack:
		a.wanted = slices.DeleteFunc(a.wanted, func(w work) bool {
			if t := a.tries[w.key]; w.key.op != Map || t != nil && len(t.runs) > 0 {
				return false
			}
			b := w.stage.batches[w.key.index]
			return !c.mayProbe || !b.probe || b.output != nil
		})
	}
	c.trimmed = len(a.wanted) < planned
}

// A survey of the disks is made afresh for each decision. All its sizes are bytes at the whole site.
type survey struct {
	*Lead
	free     int64
	mostFree int64 // on any one node
	room     int64 // the free space, and what running jobs hold
	size     int64 // of the disks when empty
	kept     int64 // by loads and finished jobs
	// ceiling is the most that a job could ever have. Unlike room it does not fall while tasks spill or nodes restart.
	ceiling int64
	// jammed says that no node can run a task, or no gateway carry a parcel, for want of space.
	jammed bool
	// impaired is isImpaired, which is costly, and so is worked out only while it may matter.
	impaired bool
}

// admit decides which attempts are held back or evicted, and what their drivers are told of it.
func (l *Lead) admit() {
	s, known := l.surveyDisks()
	if !known || len(l.attempts) == 0 {
		return
	}
	queue := slices.Clone(l.attempts)
	slices.SortStableFunc(queue, func(a, b *attempt) int { return s.urgency(a).CompareForDisk(s.urgency(b)) })
	first := queue[0]
	if s.jammed {
		first.disk.refuse(l.now, nil)
	}
	for _, a := range queue {
		s.watchMaps(a)
		if a != first && s.isStarved(a) {
			// Its estimate was too low. A larger one holds back later jobs, or in the end the job itself.
			a.disk.least, a.disk.starvation = min(2*max(s.need(a), s.share(2*tinyJob)), s.size), starvation{}
		}
	}
	starved := s.isStarved(first)
	s.impaired = (starved || s.jammed || slices.ContainsFunc(queue, func(a *attempt) bool { return a.disk.blocked })) && s.isImpaired()
	s.reserve(queue, starved)
	if l.now >= l.nextEviction {
		s.evict(queue, starved && first.disk.last >= l.nextEviction)
	}
	for _, a := range queue {
		if shortage := s.judge(a, a == first && starved); shortage.State != a.disk.shortage.State {
			a.disk.shortage, a.dirty = shortage, true
		}
	}
}

// surveyDisks knows nothing until some node has described its disk.
func (l *Lead) surveyDisks() (s survey, known bool) {
	s = survey{Lead: l, kept: l.catalog.synced}
	for _, n := range l.nodes {
		if n.disk == nil {
			continue
		}
		if s.size, known = s.size+n.disk.Size, true; !n.draining {
			s.free, s.mostFree = s.free+n.disk.Free, max(s.mostFree, n.disk.Free)
		}
	}
	s.room = s.free
	for _, a := range l.attempts {
		usage := l.catalog.usage[a.owner]
		s.room, s.kept = s.room+usage.Total(), max(0, s.kept-usage.Synced)
	}
	s.ceiling = int64(float64(s.size-s.kept) * float64(max(len(l.roster), len(l.nodes))) / float64(max(len(l.nodes), 1)))
	gateways := slices.DeleteFunc(slices.Clone(l.links.gateways), func(name piece.Node) bool { return l.node(name) == nil })
	s.jammed = l.slots() == 0 && slices.ContainsFunc(l.nodes, l.isFull) ||
		len(gateways) > 0 && len(l.links.sites) > 1 && !slices.ContainsFunc(gateways, func(name piece.Node) bool { return !l.isFull(l.node(name)) })
	return s, known
}

func (s survey) share(of float64) int64 { return int64(of * float64(s.room)) }

func (s survey) held(a *attempt) int64 { return s.catalog.usage[a.owner].Total() }

// urgency is an attempt's rank. A driver that has fallen silent may have left it
// queued at another site, and then it would keep its place without using it.
func (s survey) urgency(a *attempt) piece.Rank {
	rank := a.rank
	rank.Stalled = rank.Stalled || s.now-a.disk.heardAt > silentAfter
	return rank
}

// need estimates the most that an attempt will hold here from now on.
func (s survey) need(a *attempt) int64 {
	need := float64(s.held(a))
	for _, st := range a.stages {
		need += st.scratchToCome(s.share(mostGuessed))
	}
	const beyondAnyDisk = 1 << 60 // a wild guess must not overflow
	return max(int64(min(need, beyondAnyDisk)), a.disk.least)
}

// scratchToCome estimates the bytes that a stage has yet to add to the site's disks.
func (st *stage) scratchToCome(mostGuessed int64) float64 {
	combined := st.layout != nil && !slices.Contains(st.made, false)
	if st.share < 0 || st.resting || combined || st.measuring {
		return 0
	}
	mapped := len(st.batches) - st.all.unmapped
	switch {
	case st.resolved && len(st.batches) == 0:
		return 0
	case mapped == 0:
		return min(peakFactor*float64(st.feed.Stage.Bytes)/float64(len(st.feed.Sites)), float64(mostGuessed))
	}
	return float64(st.written) * (peakFactor*float64(len(st.batches))/float64(mapped) - 1)
}

// reserve holds back the attempts that do not fit behind those before them. A later one
// that does fit goes ahead, to keep the links busy. It reserves nothing against an
// earlier one, so it cannot make that wait longer.
func (s survey) reserve(queue []*attempt, firstIsStarved bool) {
	left, forTiny, parked := s.share(reservable), s.share(tinyJobs), int64(0)
	heldBack := make([]bool, len(queue))
	for i, a := range queue {
		switch need := s.need(a); {
		case i > 0 && firstIsStarved:
			heldBack[i] = true
		case i == 0 || need <= left:
			if a.disk.isIdle(s.now) {
				need = s.held(a)
			}
			left = max(0, left-need)
		case need <= min(s.share(tinyJob), forTiny):
			forTiny -= need
		default:
			heldBack[i], parked = true, parked+s.held(a)
		}
	}
	for i, a := range queue {
		c, mayProbe := &a.disk, heldBack[i] && !firstIsStarved && parked < s.share(probing)
		if c.heldBack != heldBack[i] || c.mayProbe != mayProbe {
			c.heldBack, c.mayProbe, c.evicted = heldBack[i], mayProbe, c.evicted && heldBack[i]
			a.dirty, a.standsUntil = true, 0
		}
		if c.heldBack || c.grantedAt == 0 {
			c.grantedAt, c.progressedAt = s.now, s.now
		}
	}
}

// evict takes scratch back from the least urgent of the attempts that are held back,
// if the disks are low or the first attempt has been refused again.
func (s survey) evict(queue []*attempt, refused bool) {
	var wanted int64
	if refused {
		wanted = max(s.share(lowWater), 1)
		s.discardLeftovers()
	} else if s.free < s.share(lowWater) {
		wanted = 2*s.share(lowWater) - s.free
	}
	for _, a := range slices.Backward(queue) {
		c, scratch := &a.disk, s.catalog.usage[a.owner].Scratch
		// A task's temporary files are in nobody's usage, so a starved job evicts even those that hold nothing.
		if !c.evicted && c.heldBack && wanted > 0 && (scratch > 0 || refused) {
			c.evicted, c.least, c.starvation = true, max(c.least, s.held(a)), starvation{}
			a.dirty, a.standsUntil = true, 0
		}
		if c.evicted && scratch > 0 { // more arrives until its driver has heard
			s.discardScratch(a.owner)
			wanted -= scratch
		}
	}
}

// discardLeftovers deletes the scratch of owners that no driver has given orders for: jobs
// that have ended, small tables kept for later jobs, and jobs that are queued after a takeover.
func (s survey) discardLeftovers() {
	for _, owner := range slices.Sorted(maps.Keys(s.catalog.usage)) {
		if s.byOwner[owner] == nil && s.catalog.usage[owner].Scratch > 0 {
			s.discardScratch(owner)
		}
	}
}

// discardScratch has nodes delete all of an owner's unsynced files.
func (s survey) discardScratch(owner piece.Owner) {
	s.nextEviction = s.now + evictEvery
	for _, hash := range slices.SortedFunc(maps.Keys(s.catalog.owners[owner]), compareHashes) {
		f := s.catalog.files[hash]
		for _, h := range f.holders {
			if h.owner == owner && !h.durable {
				h.node.directive.Discard = append(h.node.directive.Discard, Hold{Owner: owner, File: piece.File{Hash: hash, Size: f.size}})
				h.node.fullUntil = min(h.node.fullUntil, s.now+evictEvery/2) // it is worth asking again soon
			}
		}
	}
}

// isStarved reports whether an attempt is refused again and again, and makes nothing.
func (s survey) isStarved(a *attempt) bool {
	c := &a.disk
	c.lapse(s.now, a.plans)
	// A task that began before or just after the first refusal may yet succeed.
	return c.refused && c.last-c.first >= starvedAfter && !s.computes(func(r *run) bool { return r.attempt == a && !r.paused && r.since < c.first+starvedAfter })
}

func (s survey) computes(match func(*run) bool) bool {
	for _, r := range s.runs {
		if r.op.Computes() && match(r) {
			return true
		}
	}
	return false
}

// judge says what an attempt's driver should know of the disks.
func (s survey) judge(a *attempt, firstAndStarved bool) order.Shortage {
	c := &a.disk
	alone := firstAndStarved && (len(a.wanted) > 0 || s.held(a) > 0 || c.parcel) && s.isAlone(a)
	if c.blocked || alone || s.jammed && s.isClogged() && len(a.wanted) > 0 {
		c.blocked = s.impaired || s.isBehindOutput(a)
	}
	if c.aloneSince = cmp.Or(c.aloneSince, s.now); !alone || c.blocked {
		c.aloneSince = 0
	}
	if alone && c.blocked {
		c.least = max(c.least, s.room) // it goes last, and should not start again beside another
	}
	shortage := order.Shortage{Need: s.need(a), Room: s.room, Kept: s.kept}
	switch {
	case c.tooLargeSince > 0 && s.now > c.tooLargeSince+exhaustedAfter/2: // an ended job's output may be about to go
		shortage.State, shortage.Room = order.TooLarge, s.ceiling
		shortage.Least, shortage.Need = a.largestMaps()
	case c.blocked:
		shortage.State = order.Blocked
	case c.aloneSince > 0 && c.last-c.aloneSince >= exhaustedAfter:
		shortage.State, shortage.Room = order.Exhausted, s.free+s.held(a)
		shortage.Least, shortage.Kept = s.held(a)+s.mostFree, s.kept+s.room-shortage.Room
	case c.evicted:
		shortage.State = order.Evicted
	case c.trimmed:
		shortage.State = order.HeldBack
	}
	return shortage
}

// isAlone reports whether no other job has scratch or a task here.
func (s survey) isAlone(a *attempt) bool {
	return s.catalog.scratch == s.catalog.usage[a.owner].Scratch && !s.computes(func(r *run) bool { return r.attempt != a })
}

// isBehindOutput reports whether another running job has written more output here than the
// attempt, and enough to matter. That cannot be evicted, but it will go if its job fails, as one
// does whose output has no end. So that job should be the first to find out whether it fits.
func (s survey) isBehindOutput(a *attempt) bool {
	enough := max(s.catalog.usage[a.owner].Synced, s.share(lowWater)/2)
	return slices.ContainsFunc(s.attempts, func(b *attempt) bool {
		return s.catalog.usage[b.owner].Synced > enough && !s.urgency(b).Stalled
	})
}

// isImpaired reports whether a job that does not fit now should wait for the site to be mended:
// its disks are full whatever jobs do, or too many nodes are down, draining, or filled by another program.
func (s survey) isImpaired() bool {
	useless := len(s.Absent())
	for _, n := range s.nodes {
		if n.draining || n.disk != nil && s.isFilledByOthers(n) {
			useless++
		}
	}
	return s.isClogged() || useless > 0 && float64(useless) >= impairedNodes*float64(len(s.nodes)+len(s.Absent()))
}

func (s survey) isClogged() bool { return float64(s.room) <= clogged*float64(s.size) }

func (s survey) isFilledByOthers(n *node) bool {
	room, others := n.disk.Free+n.scratch, n.disk.Size-n.disk.Free-n.scratch-n.stored
	for _, a := range s.attempts {
		room += n.synced[a.owner]
	}
	return float64(room) <= clogged*float64(n.disk.Size) && others > room
}
