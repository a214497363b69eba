# M228: `doctor` waits for a draining site's learner to vote

Kind: broken promise
Status: fixed

## How it showed, and its cause

Since [M230](M230.md), the draining one of two sites keeps a learner, which never gets a vote. Beside a site of two nodes, `doctor` counted it, and warned that "a learner is due to vote" for as long as the drain lasted.

## The fix

A learner that is leaving is not counted (`survey/findings.go`).

## What it cost

Nothing.

## The test

`TestALearnerThatIsLeavingIsNotDueToVote`, which failed without the fix.

## Attempts to break it

An independent reader only read the change. The doctor still warns of a learner that is due to vote, unless its node or its site is being drained.

An independent tester then drained a real site of one node beside one of two. It kept its learner, and `doctor` found nothing, nor after `--undo`, when all three voted again.
