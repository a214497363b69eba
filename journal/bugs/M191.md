# M191: Many endless urgent jobs use up the turns that keep a job of a lower priority from starving

Kind: broken promise
Status: fixed

## How it showed, and its cause

At a site of one node with 34 endless jobs of priority 1, a job of one batch and priority 0 had no slot after five minutes. The neglected jobs' sixteenth went by the longest wait,
so the small job stood behind all the endless ones, each of which took a whole time slice out of it.

## The fix

That quota goes round the pools, which are one user's jobs of one priority, and by the longest wait only within a pool (`neglectedTurns` in `lead/schedule/turns.go`).

## What it cost

Nothing. A job below endless urgent ones is still slow, as it has half of a sixteenth of the slots: on two slots, about 20 s for each of its steps.

## The test

`TestManyEndlessUrgentJobsDoNotUseUpTheTurnsOfAnotherPriority`: seven steps take 131 s, and took 240 s without the fix. The case on real processes was not played again.

## Attempts to break it

Random mixes in which users come and go, played against the scheduler with modelled nodes, found that the fix let a job starve: [M192](M192.md). Its own test fails with the fix undone.
