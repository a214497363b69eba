# M295: A repeat that is refused for replaced, dropped or missing input leaves the name its old rows

Kind: broken promise
Status: fixed

## How it showed, and its cause

An independent reader of the fix of [M253](M253.md) found it. A partition is dropped, and the night is run again under its request id. The command fails, as promise 16 demands. Promise 13 says that a refused submission counts as a failed job of its name, so
the name should then give an error. But `braid get NAME` gives the old output with a warning, and a query on the name gives it with none. After replaced rows, both warn.

Only a repeat that would now be another query was recorded. A first attempt recorded every refusal, and was undone, since a sound night then lost its names by being run again ([M252](M252.md)).

## The fix

A repeat is also recorded as refused if rows that its job read, itself or through other outputs, were replaced, or dropped from a loaded or attached table that still exists (`wasCorrected` in `service/outdated.go`).
A retention policy's drops never counted, and the loss of a table's oldest dates by hand or by a store's lifecycle rule does not take the name either. A query that reads a job by its name now gets the warnings that `braid get NAME` gives.

What still leaves the name its output is [M403](M403.md).

## What it cost

After such a repeat the name gives no rows until the job is run under a new request id; `get --last-finished` still has the old ones. That goes too for a night that drops a recent partition once it has read it, or reads an attached file that keeps growing.
A query on a finished job's name reads the records of that job's tables, and may expand and plan its query again, for at most 5 s.

## The test

New parts of `cmd/braid/testdata/repeats.txtar`, which failed without the fix. The first reproduction failed before it and passed after it. One older part was [changed](../changed-tests/third-fsql.md).

## Attempts to break it

An independent tester repeated requests on real nodes after a dozen orders of replacements, reverts and drops. Every refusal for such rows took the name's output away, and no sound repeat lost it.
After a revert, the same request was accepted again, and the name had its rows back.
