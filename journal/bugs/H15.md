# H15: The documented wait between two disks ends before the outputs are back

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Before the next disk, wait until `braid nodes` shows no `lost-voter` and `braid doctor` finds nothing". For the first 3 s after a site of one node starts with an empty disk, the doctor says "no split or part that could be checked lacks a copy".
A script that polls it therefore goes on to the next disk, and 6 of 6 outputs were lost. A person would rarely be so quick, but the copying that the wait is meant to cover takes hours.
Cause: a new lead's keeper answers `Missing` with 0 (`newTerm`, keep/keep.go) until its first audit, which waits for `roundEvery`. Nothing says "not counted yet", as `Auditing` does for splits.
Related: the steward removes a dead voter just before it promotes the next. In that moment the doctor passes "2 of 2 voters"; a tighter script hit it in 2 of 3 runs, and the next disk ended the ledger's quorum for good.
Fix: have the keeper say that it has not yet audited, and have the doctor warn of that, and of a learner that is due to vote.
Evidence: reproduced with H15_doctor_passes_a_wiped_site.py.

## The fix

A keeper says that it is still counting until its first audit has ended, and again from the moment that its site has fewer files of an output until it has looked (`keep/audit.go`). The doctor
waits a few seconds for that, and otherwise warns. It asks for that count, and counts lost splits again, after the lead's own audit and not before. It also warns while the ledger has an even
number of voters beside a learner, which is the moment between two steps of a change.

## What it cost

`braid doctor` may take four seconds longer just after a lead has changed.

## The test

`TestAKeeperDoesNotReportAllWellBeforeItHasLooked`, in `internal/storage/keep`, and a case of `TestEachHarmIsFoundOnceAndHasAdvice`, in `internal/serve/survey`. Both were seen to fail without the fix.

## Attempts to break it

On a real cluster, an independent reader found the doctor content with "1 of 1 voters" beside two learners that were about to vote, where replacing the voter's disk would have ended the ledger. It now warns then too, and a case of
`TestEachHarmIsFoundOnceAndHasAdvice` failed without that. The other half of the documented wait could also end too soon, which is [M100](M100.md).
