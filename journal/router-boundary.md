# Parting a job's router from its rules

**Conclusion.** Package `job/rules` holds a job's state and the driver's half of rules 2, 4 and 5. `job/route` reads a view and returns proposals, which the rules check.
`job/watch` says when to give up, and `job/explain` only reads. The move changed no decision in 1,937 simulated runs, and a router that chooses at random gave no wrong answer in 2,000.
**The deciders did not get shorter,** as they were meant to: the boundary cost more statements than deleting eight mechanisms saved.

## Problem

`job.Driver` had 125 methods, and any of them could write any field. One function chose a group's part, which is rule 4, and also its route and the estimates of its size.
Routing is about to be rewritten for a market of all jobs, and that should not be able to make an answer wrong.

## How a router acts

| Way | |
|---|---|
| The rules call the router at each event | Not built. It would have kept the old order of work exactly, but a router would have to be right about a dozen kinds of event |
| The router proposes one thing at a time, as a [site's scheduler](scheduler-boundary.md) does | Not needed. No fact depends on a route until some site reports it |
| **The rules settle all facts, and the router is then asked once** (`a43330f`, `e3da13c`) | A market for several jobs can take each job's view and changed groups, and answer with routes |

There are three kinds of proposal: where the next stage maps a part, how a stage is cut, and a group's route. None names a share, a run or a part, for the rules fill those in.
A group is now `rules.Group` for its facts, and in `route` its `estimates`, its `intentions` and its `History`. The compiler keeps the facts private, and `internal/house` checks that the
view assigns nothing, returns no slice of the state, and that only package `job` can make or change a `rules.Job`. The plan itself is shared and not copied, so that much is by convention.

## That nothing changed

The order of work had to change, so I changed it first, in the old code (`a43330f`). Then I hashed the simulator's whole trace for each seed of its five kinds of world, by passing a SHA-256 to `chaos`.

| Move | Seeds whose trace differed |
|---|---|
| `job` is divided into six packages (`e3da13c`) | 0 of 1,937 |
| The constants of `place`, `gauge` and `sample` are gathered (`83839cd`) | 0 of 775 |
| The router's report and its picture of the cluster become types of their own (`e3eed39`) | 0 of 775 |

**Wrong guess: that a router can learn all it needs from the present state.** Two seeds hung. A site had made a piece and lost it to an eviction between two decisions. It makes its own piece
unasked only once, and the router was waiting to see it. So the rules remember which shares have ever been seen (`Group.Seen`).

The changes of behaviour were compared in the predictor (`bench/model.py`, then `braid lab predict --cores 32`). These are **simulated** makespans over those of `b02c717`, which still had heads:

| | Seeds | Without heads, and with runs in labels (`ecdd03c`) | After the move (`e3da13c`) |
|---|---|---|---|
| `night`, scale 2 | 10 | 1.017 (0.97 to 1.05) | 1.024 (0.98 to 1.09) |
| `common-keys`, scale 4 | 3 | 1.015 (1.01 to 1.03) | 1.018 (1.01 to 1.03) |

So the predictor still credits heads with 1 to 2%, which [real runs](ten-mechanisms.md) did not show. The last column includes other changes to `lead` of the same hour.

## A router that chooses at random

It knows nothing of sizes or links. It cuts at any keys and at any time, even before anything is mapped, gives up layouts, has groups reduced twice, and proposes bounds that fall, sites that do not exist and groups
that are no more. It runs together with the random scheduler, under the usual faults and the audit of every task. All jobs must end, though they get an hour more for it.

    go test ./internal/sim -run Wild -seeds 5000 -first 0    # and 1000, 2000, 3000: 500 runs each with this router

**It found a missing check at once.** In 20 of the first 100 runs the answer was wrong, because a stage with no input, such as `SELECT 1`, was cut into several groups and each wrote the row. The real planner marks
such a stage as single and the simulator's does not, but nothing had said that it must. The rules now refuse that cut. To see what else the tests can catch, I took out seven checks, one at a time (`-seeds 500`):

| Taken out | Caught by |
|---|---|
| bounds must rise | 10 of 50 runs with the random router, and nothing else |
| some stages must have one group | 17 of those 50, and nothing else |
| later stages begin again when a part is replaced | 16 ordinary runs, as jobs that never end |
| a report must name the present runs | one transcript, and no simulated run |
| a site's denial stops the manifest | one transcript, and no simulated run |
| a share must be mapped before its run is named | nothing, since the run is replaced when the map ends |
| a copy must be reported as synced | nothing, since sites confirm from disk afterwards |

The last two now have tests of their own in `rules_test.go`.

## Size

Statements are counted with `go/ast`, without blocks and without tests.

| | `709535c` | After the deletions (`ecdd03c`) | After the move (`e3eed39`) |
|---|---|---|---|
| `job` and its sub-packages | 1,790 | 1,707 | 1,961 |
| of them in `job/rules` | | | 465 |
| `place`, `gauge`, `sample`, `order` | 1,430 | 1,293 | 1,306 |
| together | 3,220 | 3,000 | 3,267 |
| with `lead`, which gained other features meanwhile | 5,332 | 5,059 | 5,736 |
| Methods of the largest type in `job` | 125 | | 46 |

The 254 are the view, the checks of proposals, the assertions, and keeping the router's notes in step with groups that it no longer owns. I did not delete a mechanism unmeasured to make the count.
The rules are 1,200 lines with their comments, and a test keeps them under 1,400.

## Sizes that broke at full size

- **A sample's keys, and a layout's bounds, stop at 8 MiB each.** At 2 TB, keys of 250 bytes would have passed the 64 MiB of one message. Such a stage now gets fewer and larger groups.
- **A new driver waits up to two minutes for the first memo that has a layout,** while a connected site has not answered. After 3 s it used to begin the exchange again.
- **A job uses at most 64 sites.** In a larger cluster it leaves out some that hold no input, and if its input lies at more it fails and says so. It used to wait for ever.
- A job's rank already followed the cluster's slots and links.

The other constants are gathered in each package, and most say "by hand", because nobody has measured another value. The router's times (the horizon of 4 s, and 2 s before a route is changed)
still do not follow the round trip. They suit round trips of up to a few hundred milliseconds, and belong to the code that the market will replace.
