# M319: A success that a paused node reads after its announcement has ended makes good a later command

Kind: wrong answer
Status: open

## How it showed, and its cause

This is what the fix of [M315](M315.md) leaves, shown on the ledger in one process. Two commands overlap on one folder, and the second meets a new file and fails. The first reports its success to a paused node,
and then to another. If the paused node wakes and passes the report on, the announcement that knew the command's beginning is gone. The report makes the command seem younger by the length of the pause,
and the second's file is no longer owed. By reading, the same holds at a site that is cut off, if the success reaches the ledger before the command's first notice.
The second command must have begun before the first committed, and within the pause's length of the first's beginning.

## What was tried

M315, which covers a report that finds its announcement open. To ignore one that does not would undo [M104](M104.md), whose success is recorded twice on purpose.
A fix that is left to try changes the protocol: the node that gives a command its id also gives it the time, and every later request carries that in place of `took`.

## The test

`check/bugs/testdata/internal/ledger/bug_M319_test.go`, which is expected to fail. No real process was paused.
