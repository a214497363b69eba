# M341: A day's seal outlives the drop of its rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. The partitions were `day=X/region=us`, sealed by the day. The operator dropped one by its full name, to load it again. The seal stayed, so jobs finished without that site's day, the reload was refused, and the refusal held no job.
A drop deleted a seal only if the seal had every term of the selection; what the seal covered counted only for `--load`. A revert likewise left the seal of a day that the reverted load had added.

## The fix

Every drop deletes each seal that covered rows which its site has lost (`Declaration.coversAny`). A revert deletes those under which rows go and none come back.

## What it cost

After a drop of one hour or one region, the sites that lost rows must seal those days again. Until then, jobs on a table with `--seal-by` wait.

## The test

`TestASealGoesWithAnyOfTheRowsThatItCovered` and `TestARevertTakesTheSealOfADayThatItsLoadHadAdded` in `internal/ledger`. Both were seen to fail without the fix.

## Attempts to break it

An independent tester reran the first reproduction on real nodes, and it passed. A day's seal went with the drop of one hour or of a load, and with the revert of a load that had added the day; a dropped column held no job.
It stayed when a revert took one region of the day and brought another back, so jobs were short and the reload was refused (M503).
