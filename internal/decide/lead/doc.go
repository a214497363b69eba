// Package lead holds one site's state, and keeps rules 2, 4, 5 and 6 there (docs/architecture.md).
//
// A Lead compares what drivers have ordered (orders.go) with what its nodes hold (catalog.go), and
// lists the work that would close the gap. It remembers nothing that nodes and drivers cannot tell it
// again, so any node can take its place. It does not choose what runs where or when: package schedule
// proposes that, and package explain describes it. Both import this one, and see only a View.
//
// It is pure: no clock, socket or goroutine, and the same calls give the same decisions. Tell
// it what happened, then call Decide, and call Decide at least every Tick besides.
//
// # To check the promises
//
// Read these five files. Each opens with its argument.
//
//	rules.go    rules 2 and 4: no task counts a row twice, leaves one out, or mixes two runs
//	confirm.go  rule 5: the site vouches for output only from its disks
//	discard.go  rule 6: a live job loses nothing but scratch
//	release.go  rule 6: all else goes only on the ledger's word
//	propose.go  rule 7: what a scheduler may do, and why none of it can change an answer
//
// # A decision
//
//	limits.go   count each job's running time, and fail one that is over a limit
//	            (the scheduler says what work each job has disk space for)
//	plan.go     list afresh the work that each job wants: the steps for groups under way
//	            (steps.go, outlines.go, pack.go), and then what makes the site's own pieces
//	report.go   tell each driver what has changed
//	restart.go  have nodes save each job's feeds and layouts, for a restart of the whole cluster
//	work.go     start, pause and stop tasks, as the scheduler proposes
//	repair.go   copy running jobs' output that is on too few nodes; package replica does so for files at rest
//	lookup.go   ask the nodes for the synced files that jobs are about to read
//
// # To change how splits become pieces
//
// That is share.go and bands.go, behind planner.planShare. They say what work is wanted, and discard.go says
// which files have served. The scheduler knows of them only through Stage.Share and the predicates of Work in
// view.go. rules.go needs only the batches and the layout, and then verifies whatever tasks they list. A file that is
// found again after a restart needs no new rule, since it comes back with the label that it was written under (restart.go).
// So a change to what a label means, such as another way to form batches, must raise mesh.WireVersion.
//
// To add a scheduling rule, see package schedule. Nothing here should need to change.
package lead
