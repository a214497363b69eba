# M1740: The ledger stays down after three voters are lost in turn

Kind: crash or hang
Status: open, a race

## How it showed, and its cause

Three of five voters were lost within a minute. Before the last loss the ledger had a quorum for 12 s, and a learner, which it did not promote.
A new leader looked late, counted every silence from zero, added learners before it promoted any, and could remove a learner that had caught up.

## The fix

A lost voter is replaced before anything is added, in one round. See [the decision](../short-quorum.md).

## The test

`TestANewLeaderReplacesALostVoterBeforeItAddsALearner` gives a new leader those members, and lists what it asks of etcd.
`check/bugs/M1740_voters_lost_in_turn.py` plays the losses on real processes. It is a race, which the old code sometimes won.

## Why it is open again

At 98f67953 the unchanged script showed the bug in one of four runs, as one of 18 scripts on nine cores. The learner was still catching up when the third voter was lost.
So the fix shortens the time that a replacement needs, but a starved machine can still need more than 12 s. No further fix was tried.
