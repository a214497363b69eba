package lead

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is all that other packages can see of a lead. Nothing in it changes anything, and
// nothing that it returns can be used to: the fields are unexported, and slices come as Lists.
// The exception is each type's Note, which belongs to the scheduler, and which this package never reads.

// A List is a slice that can only be read. It is good until the next proposal or news.
type List[T any] struct{ items []T }

func (l List[T]) Len() int                    { return len(l.items) }
func (l List[T]) At(i int) T                  { return l.items[i] }
func (l List[T]) All() iter.Seq[T]            { return slices.Values(l.items) }
func (l List[T]) Backward() iter.Seq2[int, T] { return slices.Backward(l.items) }
func (l List[T]) Any(is func(T) bool) bool    { return slices.ContainsFunc(l.items, is) }

// A View shows the site as it is at each moment, with every proposal that has been accepted so far.
type View struct{ l *Lead }

// View may be kept for as long as the lead.
func (l *Lead) View() View { return View{l} }

// Now is the time of the latest decision.
func (v View) Now() time.Duration { return v.l.now }

// Jobs are in order of rank, as of the latest decision.
func (v View) Jobs() List[*Job] { return List[*Job]{v.l.attempts} }

// Nodes lists the connected nodes by name.
func (v View) Nodes() List[*Node] { return List[*Node]{v.l.nodes} }

// Node is nil unless the node is connected.
func (v View) Node(name piece.Node) *Node { return v.l.node(name) }

// NodeCount is how many nodes the site has, connected or not.
func (v View) NodeCount() int { return max(len(v.l.roster), len(v.l.nodes)) }

// Absent lists the nodes that the site has had and that are not connected.
func (v View) Absent() []piece.Node {
	return slices.DeleteFunc(slices.Clone(v.l.roster), func(name piece.Node) bool { return v.Node(name) != nil })
}

// MayBringBack lists the nodes that may have a file of which no copy is known: the absent ones, and those with read errors.
func (v View) MayBringBack() []piece.Node {
	nodes := v.Absent()
	for _, n := range v.l.nodes {
		if n.hasUnreadable() {
			nodes = append(nodes, n.name)
		}
	}
	return nodes
}

// LacksInput reports whether some job's driver has been told of a file that no connected node has.
func (v View) LacksInput() bool {
	return slices.ContainsFunc(v.l.attempts, func(a *Job) bool {
		return slices.ContainsFunc(a.stages, func(st *Stage) bool {
			missing := st.progress.told.Missing
			return missing != nil && missing.Unread == ""
		})
	})
}

// Computing lists the tasks that are in a kernel, the oldest first. Some may be paused or cancelled.
func (v View) Computing() List[*TaskRun] { return List[*TaskRun]{v.l.computing} }

// Slots counts those of the nodes that are not spared.
func (v View) Slots() (slots int) {
	for _, n := range v.l.nodes {
		if !v.IsSpared(n) {
			slots += n.slots
		}
	}
	return slots
}

// IsFull reports whether a node has lately refused a file for want of space.
func (v View) IsFull(n *Node) bool { return v.l.now < n.fullUntil }

// IsSpared reports whether a node should be given nothing new, because it is full or draining.
func (v View) IsSpared(n *Node) bool { return n.draining || v.IsFull(n) }

// Holders lists the nodes that have a file.
func (v View) Holders(hash piece.Hash) []*Node { return v.l.catalog.holders(hash) }

// Usage is the space that a job's files take at the site.
func (v View) Usage(j *Job) order.Usage { return v.l.catalog.usage[j.owner] }

// Scratch is the bytes of all owners' unsynced files.
func (v View) Scratch() int64 { return v.l.catalog.scratch }

// Leftovers lists the owners of scratch that no driver has given orders for: jobs that have
// ended, small tables kept for later jobs, and jobs that are queued after a takeover.
func (v View) Leftovers() []piece.Owner {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.l.catalog.usage)), func(owner piece.Owner) bool {
		return v.l.byOwner[owner] != nil || v.l.catalog.usage[owner].Scratch == 0
	})
}

// Space is the bytes of some disks.
type Space struct {
	Size int64 // when empty
	Free int64
	Room int64 // the free space, and what running jobs hold
	Kept int64 // by loads and finished jobs
	// Unfinished is what running tasks seem to have written. It is in none of the above but Size.
	Unfinished int64
}

// Space adds up the site's disks. It is not known until some node has described its own.
func (v View) Space() (_ Space, known bool) {
	var size, free, held, kept, unfinished int64
	for _, n := range v.l.nodes {
		if n.disk != nil {
			if size, kept, known = size+n.disk.Size, kept+n.disk.Synced, true; !n.draining {
				free, unfinished = free+n.disk.Free, unfinished+n.unfinished
			}
		}
	}
	for _, a := range v.l.attempts {
		held, kept = held+v.Usage(a).Total(), kept-v.Usage(a).Synced
	}
	return Space{Size: size, Free: free, Room: free + held, Kept: max(0, kept), Unfinished: unfinished}, known
}

// MayHaveSurplus reports whether some of the kept bytes may be about to be deleted: slices, or spare copies after a node's return.
func (v View) MayHaveSurplus() bool { return v.l.HoldsSlices || v.l.Replicas.MayHaveSurplus() }

// SpaceOn describes one node's disk.
func (v View) SpaceOn(n *Node) (_ Space, known bool) {
	if n.disk == nil {
		return Space{}, false
	}
	var outputs int64
	for _, a := range v.l.attempts {
		outputs += n.synced[a.owner]
	}
	return Space{Size: n.disk.Size, Free: n.disk.Free, Room: n.disk.Free + n.scratch + outputs, Kept: n.disk.Synced - outputs, Unfinished: n.unfinished}, true
}

// Site is the lead's own.
func (v View) Site() piece.Site { return v.l.Site }

// Sites lists all sites, with this one.
func (v View) Sites() List[piece.Site] { return List[piece.Site]{v.l.links.sites} }

// Gateways names the nodes that other sites can reach. Some may not be connected.
func (v View) Gateways() List[piece.Node] { return List[piece.Node]{v.l.links.gateways} }

// Carriers are the nodes that carry the link to a site.
func (v View) Carriers(to piece.Site) []*Node { return v.l.links.nodes(to) }

// UsableCarriers leaves out those that cannot reach that site while another can.
func (v View) UsableCarriers(to piece.Site) []*Node { return v.l.links.usable(to) }

// Link is the latest measurement of the link to a site.
func (v View) Link(to piece.Site) order.Link { return v.l.links.measured[to] }

// Links has the latest measurement of each outgoing link.
func (v View) Links() map[piece.Site]order.Link {
	links := maps.Clone(v.l.links.measured)
	maps.DeleteFunc(links, func(to piece.Site, _ order.Link) bool { return !slices.Contains(v.l.links.sites, to) }) // it has been removed
	return links
}

func (n *Node) Name() piece.Node { return n.name }
func (n *Node) Slots() int       { return n.slots }
func (n *Node) IsDraining() bool { return n.draining }

// Idle counts the slots that no task holds.
func (n *Node) Idle() int { return n.slots - len(n.slotted) }

// Slotted lists the tasks that hold the node's slots.
func (n *Node) Slotted() List[*TaskRun] { return List[*TaskRun]{n.slotted} }

// Queued lists the tasks that wait at the node for a slot, the oldest first.
func (n *Node) Queued() List[*TaskRun] { return List[*TaskRun]{n.queued} }

// Aside is the one task that runs beside the slots, or nil.
func (n *Node) Aside() *TaskRun { return n.aside }

// LastStarted is the ID of the latest task to have been started in a slot here.
func (n *Node) LastStarted() uint64 { return n.lastRun }

// DiskSize is the size of the node's file system, in bytes.
func (n *Node) DiskSize() int64 { return n.diskSize }

// DiskFree is in bytes, and 0 until the node has said.
func (n *Node) DiskFree() int64 {
	if n.disk == nil {
		return 0
	}
	return n.disk.Free
}

func (j *Job) Owner() piece.Owner   { return j.owner }
func (j *Job) Rank() piece.Rank     { return j.rank }
func (j *Job) Stages() List[*Stage] { return List[*Stage]{j.stages} }

// Wanted lists the work that needs a slot, whether or not it is under way, the most pressing first.
func (j *Job) Wanted() List[*Work] { return List[*Work]{j.wanted} }

// Sends lists the work that needs a link.
func (j *Job) Sends() List[*Work] { return List[*Work]{j.sends} }

// Load is about the slot time that the wanted work stands for.
func (j *Job) Load() time.Duration { return j.load }

// ListStandsUntil is the earliest that the lists of work are made again. Until then they include what has been finished.
func (j *Job) ListStandsUntil() time.Duration { return j.standsUntil }

// Ration is as it was last proposed.
func (j *Job) Ration() Ration { return j.ration }

// IsRationed reports whether the job's Ration has kept some work off its lists.
func (j *Job) IsRationed() bool { return j.rationed }

// Shortage is what its driver was last warned of.
func (j *Job) Shortage() order.Shortage { return j.shortage }

// Slotted lists the job's tasks that hold a slot, the latest to get one last.
func (j *Job) Slotted() List[*TaskRun] { return List[*TaskRun]{j.slotted} }

// Paused counts the job's tasks that are paused.
func (j *Job) Paused() int { return j.paused }

// Activity is as of the start of the latest decision.
func (j *Job) Activity() Activity { return j.meter.Activity }

// A Share says how far the map of the site's share of a stage has come. Sizes are in bytes.
type Share struct {
	Divided         bool // into batches; never if the site has no share
	MakesSlice      bool // as in the feed
	Batches, Mapped int
	Guess           float64 // the plan's, for all the output
	Input           int64   // as it is stored
	Written         int64   // the output's files so far
	Output, Widest  int64   // that output as pieces, and the most that one batch gave
	// Colocated is as in piece.Stage.
	Colocated bool
	// Sliced says that the stage reads slices. Unsliced is then the part of Input that is not theirs.
	Sliced   bool
	Unsliced int64
}

func (st *Stage) Share() Share {
	return Share{
		Divided: st.resolved, MakesSlice: st.feed.MakesSlice, Batches: len(st.batches), Mapped: len(st.batches) - st.all.unmapped,
		Guess: float64(st.feed.Stage.Bytes) / float64(max(len(st.feed.Sites), 1)), Input: st.stored, Written: st.all.written, Output: st.all.bytes, Widest: st.widest,
		Sliced: len(st.feed.Slices) > 0, Unsliced: st.stored - st.ownBytes, Colocated: st.feed.Stage.Colocated,
	}
}

// LeastOutput is the least space that the batches mapped so far can take, since equal files are stored once. It is costly.
func (st *Stage) LeastOutput() (size int64) {
	seen := map[piece.Hash]bool{}
	for _, b := range st.batches {
		if b.output != nil && !seen[b.output.File.Hash] {
			seen[b.output.File.Hash] = true
			size += min(b.output.Tight, b.output.File.Size)
		}
	}
	return size
}

// Mode is as it was last proposed.
func (st *Stage) Mode() Mode { return st.mode }

// IsResting reports whether the driver wants nothing more of the stage for now.
func (st *Stage) IsResting() bool { return st.resting }

// OwesPieces reports whether the site has a share, and has yet to make some of its pieces.
func (st *Stage) OwesPieces() bool {
	return st.share >= 0 && (st.layout == nil || slices.Contains(st.made, false))
}

// Exchange gives the bytes of all sites' pieces, and whether they are in so few groups that there is nothing to balance.
func (st *Stage) Exchange() (bytes int64, few, laidOut bool) {
	if st.layout == nil {
		return 0, false, false
	}
	return st.layout.Bytes(), st.layout.HasFewGroups(), true
}

func (w *Work) Job() *Job { return w.job }
func (w *Work) Op() Op    { return w.key.op }

// To is where a Send goes.
func (w *Work) To() piece.Site { return w.key.to }

// Inputs leaves out the broadcast tables, and the splits that no node holds.
func (w *Work) Inputs() List[piece.File] { return List[piece.File]{w.inputs} }

// Near lists those of its Inputs that it does best to run beside. Many sorts of work have none.
func (w *Work) Near() List[piece.File] {
	if w.key.op == Map {
		return w.Inputs()
	}
	return List[piece.File]{w.near}
}

// Bytes is about what it reads of its Inputs.
func (w *Work) Bytes() int64 { return w.bytes }

// IsWanted reports whether the work is on its job's latest list.
func (w *Work) IsWanted() bool { return w.list == w.job.lists }

// WantedAt is when it was first listed.
func (w *Work) WantedAt() time.Duration { return w.wantedAt }

// Runs lists its tasks that are under way, the oldest first.
func (w *Work) Runs() List[*TaskRun] { return List[*TaskRun]{w.runs} }

// Started counts the tasks that it has had.
func (w *Work) Started() int { return w.started }

// Usual is the median time of the stage's latest tasks of this sort, once one has ended.
func (w *Work) Usual() (_ time.Duration, known bool) {
	took := &w.stage.took[w.key.op]
	return took.median, len(took.latest) > 0
}

// RunsProgram reports whether its stage runs a user's program, rather than SQL.
func (w *Work) RunsProgram() bool {
	return w.stage.feed.Stage.Program != nil || w.stage.feed.Stage.CallsPython()
}

// HasOneReducer reports whether its stage cannot be cut into groups, so that one combine takes all of the site's share.
func (w *Work) HasOneReducer() bool { return w.stage.feed.Stage.Single }

// Recipe is the same for maps that give the same rows, whatever their job. It is zero for other work, and costly.
func (w *Work) Recipe() piece.ID { return w.recipe() }

// ID grows with each task that the lead starts.
func (r *TaskRun) ID() uint64     { return r.id }
func (r *TaskRun) Op() Op         { return r.op }
func (r *TaskRun) Node() *Node    { return r.node }
func (r *TaskRun) Work() *Work    { return r.work }
func (r *TaskRun) IsAside() bool  { return r.aside }
func (r *TaskRun) IsPaused() bool { return r.paused }

// IsCancelled reports whether the task was told to stop, or its node was lost. Either way it is not to blame.
func (r *TaskRun) IsCancelled() bool { return r.cancelled }

// Since is when it was started, or left its node's queue, or was last paused or resumed.
func (r *TaskRun) Since() time.Duration { return r.since }

// Ran is how long it has been running at a moment, without its pauses.
func (r *TaskRun) Ran(now time.Duration) time.Duration {
	if r.paused {
		return r.ranBefore
	}
	return r.ranBefore + now - r.since
}

// String names a task that computes, for people.
func (r *TaskRun) String() string {
	return "a " + r.op.String() + " of " + strconv.Quote(r.work.stage.feed.Stage.Title) + " on " + string(r.node.name)
}
