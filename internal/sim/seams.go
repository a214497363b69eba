package sim

import (
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A kernel stands for the planner, and for all that looks at rows.
type kernel interface {
	plan(q *query, observed map[piece.ID]piece.Observed) []piece.Stage
	// prune keeps those of a site's splits that a side's scan must read.
	prune(stage *piece.Stage, side int, at *site, all []piece.Split) []piece.Split
	// duration is how long a task computes. Then run stores and announces its products.
	duration(r *run) time.Duration
	run(r *run) lead.Fault
	// reuse finishes a task that asks for a map's remembered result.
	reuse(r *run)
	// refuses reports whether the job's own rows may make it fail.
	refuses(q *query) bool
	// mayNotFit reports whether the job may be too large for the disks.
	mayNotFit(q *query) bool
	checkOutput(q *query, pins []tabledb.Pin, m piece.Manifest)
}

// A witness is told of what passes, and may make trouble at a telling moment.
type witness interface {
	// overhear may change what a decider says, before the world acts on it.
	overhear(decision any)
	// lag is the next message's extra delay.
	lag() time.Duration
	// crashes says whether the kernel dies on the next task.
	crashes() bool
	// evicts says whether a node has no memory to keep the task that it has just paused.
	evicts() bool

	ordered(a *attempt, o job.Orders)
	reported(a *attempt, from piece.Site, r *order.Report)
	began(r *run)
	announced(p lead.Product)
	// A parcel is delivered, found to be there already, or stranded by its sender's death.
	delivered(r *run, to *node)
	found(r *run, at *site)
	stranded(r *run)
	publishing(a *attempt)
	published(a *attempt, was ledger.Job)
}

// nobody is the witness of a run that is left alone.
type nobody struct{}

func (nobody) overhear(any)                                 {}
func (nobody) lag() time.Duration                           { return 0 }
func (nobody) crashes() bool                                { return false }
func (nobody) evicts() bool                                 { return false }
func (nobody) ordered(*attempt, job.Orders)                 {}
func (nobody) reported(*attempt, piece.Site, *order.Report) {}
func (nobody) began(*run)                                   {}
func (nobody) announced(lead.Product)                       {}
func (nobody) delivered(*run, *node)                        {}
func (nobody) found(*run, *site)                            {}
func (nobody) stranded(*run)                                {}
func (nobody) publishing(*attempt)                          {}
func (nobody) published(*attempt, ledger.Job)               {}
