# M100: `braid nodes` can hide a lost vote

Kind: broken promise
Status: fixed

## How it showed, and its cause

In seed 6002 of the recorded check, one site seemed to have two of three votes for 25 s. The ledger had five. A node that has lost its disk has two seats for a while, its dead vote and its new learner,
and the listing showed only the first by their random ids. So half of the time there was no `lost-voter`, which is the sign that an operator waits on before replacing the next disk.

## The fix

A node has the duty of each of its seats (`membership/list.go`).

## What it cost

Nothing.

## The test

`TestALostVoteIsListedBesideItsSuccessor`, which failed without the fix.

## Attempts to break it

An independent reader wiped a voter's disk three times, on nine real processes, and listed the nodes about once a second from 3 s later. The lost seat had gone by then, and the listing showed four voters and a learner, or five voters.
So the moment at which a node has two seats was not met, and was only read.
