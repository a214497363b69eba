# M931: A simulated job ends after the limit of four minutes

Kind: broken promise
Status: open, a race

## How it showed, and its cause

The simulator's chaos found it in seed 2063000900, one of 102,127 fresh ones. A retried job finished, but later than the simulator allows. The cause was not traced, so it may be the scheduler's fault, as [M770](M770.md) was, or a job that cannot be faster.

## What was tried

Nothing. It was found after the last fixes.

## The test

`check/bugs/testdata/internal/sim/bug_M931_test.go` plays that seed. Changes to placement and to small jobs have since altered the run, and it ends in time. Nothing was aimed at this bug, so it stays open, and may show in another seed.
