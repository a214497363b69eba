package sim

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A wildScheduler shows that a lead's scheduler only gives hints (rule 7). It knows nothing of priority,
// locality or space. It starts any work on any node, and proposes nonsense besides, with whatever it has
// ever seen: work of ended jobs, nodes that have left, tasks that are over, and nil. While the storm rages it
// also destroys what it can. Afterwards it leaves files and tasks alone, so that jobs must finish.
type wildScheduler struct {
	*trial
	seenWork  []*lead.Work
	seenNodes []*lead.Node
	seenTasks []*lead.TaskRun
	hindered  []*lead.Job // by a ration, a mode or a warning
}

func (w *trial) newWildScheduler() lead.Scheduler {
	return &wildScheduler{trial: w, seenWork: []*lead.Work{nil}, seenNodes: []*lead.Node{nil}, seenTasks: []*lead.TaskRun{nil}}
}

// Hear has work rest for a while after a task, or not. Without that, a send would be repeated until it filled its link.
func (s *wildScheduler) Hear(event lead.Event) {
	if e, ended := event.(lead.TaskEnded); ended && s.chance(80) {
		e.Run.Work().Note = s.now + s.between(0, 2*time.Second)
	}
}

// onceIn is true about once in so long.
func (s *wildScheduler) onceIn(period, elapsed time.Duration) bool {
	return s.between(0, period) < elapsed
}

func (s *wildScheduler) Admit(v lead.View, p lead.Proposals, elapsed time.Duration) {
	for to := range v.Sites().All() {
		if carriers := v.Carriers(to); v.Nodes().Len() > 0 && (len(carriers) == 0 || slices.ContainsFunc(carriers, v.IsFull) || s.onceIn(20*time.Second, elapsed)) {
			p.Carry(to, slices.Compact([]*lead.Node{anyOf(s.world, v.Nodes()), anyOf(s.world, v.Nodes())})...)
		}
	}
	if s.meddle(v, p, elapsed); s.chance(25) {
		s.Dispatch(v, p, 0) // too soon: the lists of work are still those of the last decision
	}
}

func (s *wildScheduler) Dispatch(v lead.View, p lead.Proposals, elapsed time.Duration) {
	var all []*lead.Work
	for j := range v.Jobs().All() {
		all = slices.AppendSeq(slices.AppendSeq(all, j.Wanted().All()), j.Sends().All())
	}
	s.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, w := range all {
		if rests, _ := w.Note.(time.Duration); s.now >= rests && v.Nodes().Len() > 0 && (w.Runs().Len() == 0 || s.onceIn(10*time.Second, elapsed)) {
			s.start(v, p, w)
		}
	}
	for _, r := range slices.Collect(v.Computing().All()) {
		if r.IsPaused() && s.chance(30) && p.Resume(r) {
			s.reach("wild: a task was resumed")
		}
	}
	s.meddle(v, p, elapsed)
}

func (s *wildScheduler) start(v lead.View, p lead.Proposals, w *lead.Work) {
	n, way := anyOf(s.world, v.Nodes()), pick(s.rng, []lead.Way{lead.InSlot, lead.InSlot, lead.InSlot, lead.InSlot, lead.Queued, lead.Aside, lead.FromMemory})
	if carriers := v.Carriers(w.To()); w.Op() == lead.Send && len(carriers) > 0 {
		n, way = pick(s.rng, carriers), lead.OverLink
	}
	if r := p.Start(w, n, way); r != nil {
		s.seenWork, s.seenNodes, s.seenTasks = append(s.seenWork, w), append(s.seenNodes, n), append(s.seenTasks, r)
	}
}

// meddle is called both before and after the lead lists its work.
func (s *wildScheduler) meddle(v lead.View, p lead.Proposals, elapsed time.Duration) {
	lately := func(n int) int { return max(0, n-1-s.rng.IntN(pick(s.rng, []int{4, n}))) }
	w, n, r := s.seenWork[lately(len(s.seenWork))], pick(s.rng, s.seenNodes), s.seenTasks[lately(len(s.seenTasks))]
	if s.onceIn(300*time.Millisecond, elapsed) {
		p.Start(w, n, lead.Way(s.rng.IntN(6)))
		p.Resume(r)
		p.Probe(nil, slices.Collect(v.Sites().All()), s.rng.Int64N(1e9)-1e8, 0, s.chance(50))
	}
	if len(s.hindered) > 0 && s.onceIn(time.Second, elapsed) {
		s.hinder(p, s.hindered[0], lead.Unlimited, lead.Keep, order.Enough)
		s.hindered = s.hindered[1:]
	}
	if !s.raging() || v.Jobs().Len() == 0 || !s.onceIn(time.Second, elapsed) {
		return
	}
	switch j := anyOf(s.world, v.Jobs()); s.rng.IntN(8) {
	case 0:
		s.reach("wild: a job was evicted")
		p.Evict(pick(s.rng, append(v.Leftovers(), j.Owner(), j.Owner(), loads, "nobody")))
	case 1:
		s.reach("wild: a job was hindered")
		s.hinder(p, j, lead.Ration(s.rng.IntN(5)), lead.Mode(s.rng.IntN(4)), pick(s.rng, []order.ShortageState{order.Enough, order.HeldBack, order.Evicted, order.Blocked}))
		s.hindered = append(s.hindered, j)
	case 2:
		p.Carry(pick(s.rng, append(slices.Collect(v.Sites().All()), piece.Site("nowhere"))), n)
	case 3, 4:
		p.Stop(r)
	default:
		p.Pause(r)
	}
}

func (s *wildScheduler) hinder(p lead.Proposals, j *lead.Job, ration lead.Ration, mode lead.Mode, state order.ShortageState) {
	p.Ration(j, ration)
	p.Warn(j, order.Shortage{State: state})
	for st := range j.Stages().All() {
		p.SetMode(j, st, mode)
	}
}

func anyOf[T any](w *world, from lead.List[T]) T { return from.At(w.rng.IntN(from.Len())) }

// wildRefusals are the reasons for which leads must have refused a wild scheduler.
var wildRefusals = []string{
	"start: the node is not connected", "start: the work is not wanted", "start: the job's work must be listed again",
	"start: the work has as many tasks as it may", "start: the node does not carry the link", "start: the map has no recipe",
	"start: the node has a task beside its slots", "start: the node has no free slot", "start: the node has a task queued for every slot",
	"start: the work cannot be run that way", "start: the file is on its way",
	"pause: the task holds no slot", "pause: its node has yet to hear of the task", "resume: the task is not paused, or its node has no free slot",
	"stop: the task has ended", "carry: the node is not connected", "carry: the node is no gateway", "carry: there is no such link",
}
