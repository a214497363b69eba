# M335: A late copy of a refused submission drops a table, or takes a name from a later job

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the core found it, on real processes behind a proxy that held up a request's first try. The second try at `DROP TABLE kept` was refused, since there was no such table. The user then made the table, the first try arrived, and the table was gone.
In the same way a refused query took its name from a later job, and a late refusal made a later job's name give an error.

[B5](B5.md) left submissions out, since a repeat finds its job by the request id. But a refusal leaves that id free, and a client that gives up has no job to find.

## The fix

A refusal is recorded as the call's answer before it is given, and the write that makes a job is guarded by that record's absence. That write also marks the job's name, or the names in its statement, and is turned back if the copy was sent without
knowledge of the last such mark. A statement is also ordered against those on its schema (`ledger/call_submission.go`, [M485](M485.md)).

## What it cost

A refused submission writes to the ledger. A statement or a named job takes one more read at the nearest voter and, if its name has been used before, one more exchange with its node. It still takes one round of consensus.

## The test

`TestALateCopyOfASubmissionOrADropUndoesNoLaterCommand` in `internal/node`, which failed without the fix, both for a refused client and for one that gave up. The tester's script then passed.

## Attempts to break it

An independent tester held up the first try of five kinds of statement on real nodes, both for a refused client and for one that was killed, and no late copy changed anything. Some 2,800 statements and named jobs, sent at once while one node was killed and another paused, all got their answers.
But the fix starves a statement on a schema: from a client 150 ms away, `CREATE SCHEMA` had no answer in 30 s while others kept replacing views (M485).

With the ledger over its quota, a second tester's refusals came at once, and took their names' outputs as they should. With the disk of all three voters full, one submission was refused and took its name, and four gave exit code 5 and left theirs. The cluster answered again once there was room.
