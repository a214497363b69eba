# M481: A Postgres client's `now()` without a table goes by one node's clock

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M321](M321.md). A query without a table is answered by the node itself, with no job, and still read the machine's clock.

## The fix

It goes by the time that jobs do (`timeFor` in `pgwire/query.go`), and so does the lateness in a job's status.

## What it cost

Such a query may wait for the comparison of clocks, as a submission does.

## The test

A case of `check/bugs/M322_wrong_clock_changes_answers.py`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester read the clock in six ways with psql, through a real node that was three hours ahead: among them in capitals, in quotes, by `ago`, beside the catalog and in a macro. Each gave the true time.
A node that had restarted without most sites gave its own time, and did so at once.
