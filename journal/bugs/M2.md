# M2: A queued job waits for as long as 32 more urgent ones run

Kind: crash or hang
Status: fixed

## How it showed, and its cause

[H1](H1.md) named it by reading. A site drives 32 jobs at a time, the most urgent first, so a stream of urgent jobs kept any other from the sites and their quota for starving jobs.

## The fix

Two more places go to the jobs that have been queued longest, once that is a minute (`driver/admit.go`).

## What it cost

A site may drive two more jobs at once.

## The test

`TestAQueuedJobStartsThoughMoreUrgentOnesNeverStopComing`, which fails without the extra places.

## Attempts to break it

An independent reader ran 52 urgent jobs that never end, and then four brief ones. None of the four had started after two minutes, since two of the urgent ones had taken the extra places and kept them. That is [M156](M156.md).
