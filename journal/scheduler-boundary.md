# Parting a site's scheduler from its rules

**Conclusion.** Package `lead` holds a site's state and its rules. `lead/schedule` reads a view and makes proposals, which the lead checks, and `lead/explain`
only reads. Every task is verified against rules 2 and 4 just before it starts, by code that shares nothing with the planner but the layout and the batches.
The move changed no decision in 600 simulated runs. A scheduler that chooses at random, and proposes nonsense, gave no wrong answer in 10,000.
Someone who had not written it then [added a rule](#a-newcomer-adds-a-rule) without touching `lead`.
**The lead did not get shorter:** the boundary and the verifying cost more statements than deleting the early start saved.

## Problem

`lead.Lead` had 85 methods, and any of them could write any field. Whether a task was paused, whether a job had disk, and whether two pieces could be merged
were decided by one object, from one record of each job. The next three changes all rewrite part of it: the way from split to piece, repair, and the night's order.

## How a scheduler acts

| Way | |
|---|---|
| It returns a list of proposals, and the lead then checks them | Not built. Who gets the next slot depends on who got the last, so the scheduler would have to keep its own copy of every node's slots and every job's tasks, and keep that right when a proposal is refused |
| It is handed a copy of the state | Not built. Twenty decisions a second would each copy thousands of tasks |
| **It proposes one thing at a time, and the view shows each at once** (`b791dd8`) | The scheduler's logic moved as it was, which is what let traces prove the move |

The view is the lead's own objects with unexported fields, so it costs no copying. The scheduler keeps what it remembers of a job or a task in a `Note` on it, and not in maps
that it would have to clean. The compiler does most of the guarding. `internal/house` does the rest: the viewed types export no field but `Note`, the lead never reads
that, and `view.go` assigns to nothing.

Three things that look like tuning stayed with the rules. **Limits on time and scratch** are promises to users. **The size of a batch** must be the same at every lead of a site,
or two leads would give one label to different rows. **A map's recipe** decides whether two jobs may share rows; only the memory of which node has it is a hint.

## That nothing changed

For each move I hashed the simulator's trace, with every directive and report of every lead added to it, for 100 seeds of each of its six kinds of world (plain, cramped, hasty,
crowded, tight and with hogs).

| Change | Seeds whose trace differed |
|---|---|
| Scheduling and explaining move out (`9736fbd` to `b791dd8`) | 0 of 600 |
| Tasks are verified before they start | 0 of 600 |
| One function discards files, and reporting leaves `Lead` | 0 of 600 |
| The viewed types take their exported names | 0 of 600 |

The 600 took 70 s of processor time before the first move and 73 s after, on a shared machine. One change of behaviour was needed, and was made first (`9736fbd`): a map used to carry
its recipe only if the scheduler had happened to ask for it, so reading the view would have changed the task.

## Verifying a task

Rule 2 was asserted for pieces, but inside a site "every batch once" held only because `bands.go` and its caches were right, and that is the code which is about to be
replaced. A run's fingerprint is a sum over rows, so one check serves a cut, a combine and a reduce alike: the inputs have the same keys, the outputs tile those keys at the layout's
bounds, and they bear the sum of the inputs' runs (`lead/rules.go`). It cannot see a lost file of no rows, which is harmless, or a kernel that writes the wrong rows.

A failed check fails the job and does not panic. The next lead would make the same mistake, and one job would take the site's nodes one by one.

## A scheduler that chooses at random

It starts any work on any node, at any point of a decision. It also proposes work of ended jobs, nodes that have left, tasks that are over, and nil. During the storm it pauses, stops, evicts,
rations and warns at random, and takes links from their carriers. The trial is otherwise the usual one, with its faults, its audit of every task, and its demand that all jobs end.

    go test ./internal/sim -run Wild -seeds 50000 -first 100000    # 10,000 runs

None gave a wrong answer or left a job unfinished. **One (1000108317) failed the trial's limit of four minutes,** with right answers. I first blamed the scheduler, which had sent one file
three times over a link at once, and the lead now refuses that. But the seed still fails: two of its jobs send the same large table, and single sends of it take up to 200 s on links of 0.3 MB/s.
So the trial can draw a job that is too large for its own limit. I have left the limit as it is.

An earlier sweep of 10,000 had one failure too (1000012380), which had nothing to do with the scheduler: copies that hung on a slow node used up all its places for repair, and a split stayed on two nodes for too long.

To see that the test can fail, I broke the lead in six ways:

| Taken out or broken | Of the suite's 200 seeds, these fail |
|---|---|
| the check for a free slot | 180 |
| the check that work is still wanted | 66 |
| the check that a node is connected | 5 |
| the check that the list of work is not void | 4 |
| eviction spares synced files | 147 |
| a combine leaves out the first batch (the job fails with the reason; no wrong piece is written) | 194 |

**Wrong guess:** that random meddling would reach every check. At first no seed noticed the fourth, because the scheduler seldom started good work before the lead had listed it again. It now does so in
a quarter of its decisions. Writing it also showed a check that was missing: a node obeys pauses before starts, so a task that was started and paused in one decision would have run without a slot.

## Size

Statements are counted with `go/ast`, without blocks and without tests.

| | `709535c` | Before the move (`9736fbd`) | After, with verifying |
|---|---|---|---|
| Statements in `lead` | 2,112 | 2,061 | 1,625 |
| in `lead/schedule` and `lead/explain` | | | 697 |
| in all three | 2,112 | 2,061 | 2,322 |
| Methods of `Lead` | 85 | 87 | 49 |

Of the 2,322, about 270 are the view, the checks of proposals and the verifying, so what moved is as long as it was. I deleted no mechanism to make up for them: nearly all of the scheduler is preemption
and admission by bytes, whose parts each answer a failure in [preemption.md](preemption.md) or [scratch.md](scratch.md).
At `565e42c`, which also has the split of `job` and the lookups of files, the three have 2,469. With `job`, `place`, `gauge` and `sample` that makes 5,640, against 5,216 at `709535c`,
and the new package `replica` has 525 more. **The aim of fewer statements is missed,** and still was after [two further passes](fewer-statements.md), which ended at 5,456.

Most of the scheduler's numbers are shares of the site's slots or disks, or multiples of a task's measured time. Those that are still fixed are in each package's `tuning.go`, and most say
"chosen", because nobody has measured another value. I changed none.

## A newcomer adds a rule

I had not seen this code before, and began from `docs/architecture.md` and the package comments. **The rule could be added without touching `lead` or `job/rules`** (`c06bebd`).

A map waited a fixed 300 ms for a node that has its split, and then fetched it. A split of 256 MB takes two seconds to fetch at 1 Gbps. It now waits as long as the fetch would
take, from 300 ms up to 2 s. The change is in `schedule/dispatch.go` and `tuning.go`, and the test is `testdata/slots/locality`, with a new command in `preempt_test.go` and `turns_test.go`.
The view already had the inputs' sizes and holders, and the package comment named the right file.

| What stopped or misled me | Mended |
|---|---|
| The comment said to add a chooser to the passes in `fill`. The first and last passes are only for paused tasks, so one added at either end would seldom have run | It says where a chooser goes |
| It did not say that work which declines a free node pauses no task meanwhile. An unbounded wait would have broken the five seconds that urgent jobs are promised. I found that only by reading `preempt.go` | It says so, and the wait stops at `timeSlice` |
| It did not say that preemption and the tasks beside the slots choose their nodes elsewhere | It names `victimFor` and `beside` |
| In the transcripts every node had the one split, of one byte, so none could show a choice of node | The command `input` |

**The rule's gain is not measured.** The simulator charges nothing for a site's own network, so it can show only what waiting costs. The 1 Gbps is a guess.
