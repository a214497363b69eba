# X6: Two forced removals in a row stop the ledger

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. `braid remove b --force && braid remove c --force` succeeded twice, and left one voter of three.

The check counted every voter that answered, and a removed node answers for another second. It was also made before the write and not in it, so two commands at once passed too.

## The fix

The votes are counted inside the write, by the ledger's status changes, all of which guard it (`membership/force.go`). A removed learner that is due for a vote counts as a lost voter, since the leader may promote it before it hears (`voter/outlook.go`). The removal waits 5 s for votes to move, and is then refused.

## What it cost

A refusal takes 5 s longer. While a voter is down, the learner that would take its vote may not be removable until it has done so, which takes a minute, or has been stopped.

## The test

`TestOfTwoRemovalsByForceThatWouldStopTheLedgerOneIsRefused` in `internal/serve/membership`, `TestVotesLeftCountsARemovedLearnerThatIsDueForAVote` in `internal/ledger/voter`, and `check/bugs/X6_*.py`.
