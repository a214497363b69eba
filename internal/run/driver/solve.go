package driver

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/pprof"

	"braid/internal/decide/job"
	"braid/internal/decide/job/route"
)

// fewSites is the most among which a job solves its matchings under the lock that all jobs share. One takes up to 30 ms
// there, and 0.6 s among many sites (journal/many-sites.md).
const fewSites = 8

// solvers has a place for each matching that may be solved at once. Half of the cores are left for the node's other work.
var solvers = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// solve answers a draft without the term's lock, so that no other job waits for it.
func solve(a *attempt, draft *route.Draft) {
	pprof.SetGoroutineLabels(a.ctx)
	select {
	case solvers <- struct{}{}:
		defer func() { <-solvers }()
	case <-a.ctx.Done():
		return
	}
	defer func() {
		if cause := recover(); cause != nil { // it counts against the job, as one within a decision does
			stack := debug.Stack()
			a.tell(func(*job.Driver) { panic(fmt.Sprintf("%v\n%s", cause, stack)) })
		}
	}()
	placements := draft.Solve()
	a.tell(func(*job.Driver) { draft.Answer(placements) })
}
