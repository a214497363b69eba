// Package schedule chooses what a site's nodes run, where and when.
//
// All of it is a hint (rule 7). It reads a lead.View, and acts only through lead.Proposals, which
// the lead checks. So a mistake here can cost time, but no answer: lead/propose.go says why, and the
// simulator plays its faults with a scheduler that chooses at random. Each decision goes this way:
//
//	carriers.go  give each outgoing link its gateways
//	links.go     keep the links measured
//	admission.go say which jobs the disks have room for, and evict others if they run short (oversize.go, clear.go)
//	             (the lead now lists the work that each job wants)
//	links.go     say whether idle cores are spent on making pieces smaller
//	shares.go    work out who is entitled to slots: by priority, then equally between users
//	turns.go     say in what order jobs are offered the free slots
//	dispatch.go  pick a node for each piece of work, and race the stragglers (straggle.go)
//	preempt.go   pause the tasks whose slots are owed to other jobs
//	queue.go     queue the next task at each slot that is about to fall free
//	aside.go     let small jobs run beside the slots
//	links.go     keep the links measured
//
// # Adding a rule
//
// Nothing in package lead should need to change.
//
//   - Which job goes first: compareUrgency (shares.go) if it may pause others, or else turnsAmong (turns.go).
//   - Which node gets a task: change a chooser or idlest, or add a chooser to the passes in fill, between the
//     first and the last, which only paused tasks go through (dispatch.go). A chooser that declines a free node
//     also keeps its work from pausing any task, so its wait counts against the five seconds that an urgent job is
//     promised. Tasks that take a busy slot or run beside the slots get their nodes from victimFor and beside.
//   - Whether some work starts at all: offer (dispatch.go), which every task that takes a slot goes through.
//   - Whether a job has disk space: reserve (admission.go).
//
// What the rule must remember goes in a job, a work or a task (below), and is updated in Hear. Its numbers go
// in tuning.go. Show it at work in a file in testdata/slots, whose commands preempt_test.go lists. Then run
// the tests of package sim, which fail if the lead refuses a proposal or if a job never ends. Its
// BenchmarkLocality shows what a rule does to the bytes that maps fetch.
package schedule

import (
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// A Scheduler serves one lead. It is as pure as the lead, and as little is lost with it.
type Scheduler struct {
	site  site
	disks admission
	slots dispatcher
	links links
}

// New returns a scheduler that has heard nothing.
func New() *Scheduler {
	s := &Scheduler{slots: dispatcher{paces: paces{}}}
	s.disks.site, s.slots.site, s.links.site = &s.site, &s.site, &s.site
	s.slots.carriers = carriers{site: &s.site, past: map[piece.Site]*pastOfLink{}, dealt: map[piece.Site]map[hand]*dealt{}}
	return s
}

// A site is what every part of a decision goes by.
type site struct {
	lead.View
	propose lead.Proposals
	now     time.Duration
	jobs    []*job // by rank
}

// A job is the scheduler's note on one of the lead's.
type job struct {
	*lead.Job
	tenancy
	disk tenure
}

// A work is the scheduler's note on some of a job's work.
type work struct {
	*lead.Work
	job       *job
	offered   bool
	offeredAt time.Duration // first
	notBefore time.Duration
	failedOn  *lead.Node // last
	crashedOn []*lead.Node
	evictions int       // of tasks that had had a whole time slice
	moved     bool      // a paused task was given up for another node
	recipe    *piece.ID // once it has been worked out
}

// A task is the scheduler's note on one run of some work.
type task struct {
	*lead.TaskRun
	work  *work
	long  bool   // it took its slot for a job that is not small
	quota *quota // that it counts against, if any
}

func jobOf(j *lead.Job) *job       { return j.Note.(*job) }
func taskOf(r *lead.TaskRun) *task { return r.Note.(*task) }

func workOf(w *lead.Work) *work {
	if w.Note == nil {
		w.Note = &work{Work: w, job: jobOf(w.Job())}
	}
	return w.Note.(*work)
}

// Hear implements lead.Scheduler.
func (s *Scheduler) Hear(event lead.Event) {
	now := s.site.now
	switch e := event.(type) {
	case lead.OrdersHeard:
		if e.Job.Note == nil {
			e.Job.Note = &job{Job: e.Job, tenancy: tenancy{fedAt: now, arrivedAt: now}}
		}
		s.disks.ordered(jobOf(e.Job), e.Purged)
	case lead.FileMade:
		jobOf(e.Job).disk.progressed(now)
	case lead.ParcelRefused:
		jobOf(e.Job).disk.refuse(now, nil)
		jobOf(e.Job).disk.parcel = true
	case lead.TaskEnded:
		if taskOf(e.Run).ended(e.Fault, now); e.Fault == lead.None {
			s.slots.paces.learn(e.Run, now)
		}
	case lead.RecipeKnown:
		s.slots.memos.add(e.Recipe, e.Node.Name())
	case lead.LinkMeasured:
		s.links.measured(e.To, e.Was, e.Now)
	}
}

// Admit implements lead.Scheduler.
func (s *Scheduler) Admit(v lead.View, p lead.Proposals, _ time.Duration) {
	s.site = site{View: v, propose: p, now: v.Now(), jobs: s.site.jobs[:0]}
	for j := range v.Jobs().All() {
		s.site.jobs = append(s.site.jobs, jobOf(j))
	}
	s.slots.carriers.choose()
	s.disks.admit()
}

// Dispatch implements lead.Scheduler.
func (s *Scheduler) Dispatch(_ lead.View, _ lead.Proposals, elapsed time.Duration) {
	s.links.chooseEffort()
	s.slots.dispatch(elapsed)
	s.links.probe()
}
