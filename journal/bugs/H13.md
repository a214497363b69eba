# H13: One node that cannot run tasks fails every large job of its site

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

check/promises.md 20: "Faults that braid survives fail no job". A job that takes 14 s with node a/3 dead **fails** when a/3 is up but its task processes die at birth: "failed 6 times, last on a/3". The other two nodes were sound and had all the input.
A machine that is out of memory or of process ids does this. The sick node is always idle, so it is given every waiting task. A task avoids it for only a second, and all six of its tries can be spent there. So any job whose tasks queue for about 8 s at that site fails.
Cause: `maxCrashes` (lead/work.go, `failed`) counts crashes on any node, `shunFor` (lead/schedule/dispatch.go) is 1 s, and no node is ever blamed.
Fix: count a work's crashes on one node once while the site has others, and spare a node on which different tasks keep crashing and none succeeds.
Evidence: reproduced with H13_sick_node_fails_jobs.py.

## The fix

When a task crashes, its node starts a child that has nothing to do (`Pool.Check`). If that dies too, the crash does not count against the job, and after three such tries the node stands aside ([H12](H12.md)) until a child lives.

## What it cost

One more process for each crashed task. If no node of a site can start one, its jobs wait, where they used to fail.

## The test

`TestANodeThatCannotStartATaskOrThePlannerStandsAsideAndFailsNoJob` in `internal/node`. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader had one node's tasks killed after they had started, and had a node that could not start the planner. Both broke it: see [M186](M186.md) and [M187](M187.md), which are fixed.
