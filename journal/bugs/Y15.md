# Y15: A drop "at every site" leaves a site that spells the partition otherwise

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; 38c and 59 ("at any site"). One site has `port=New%20York`, and the other `port=New York`; both give the same value. The drop reports success, and one site's rows stay.
So it is with `Day=` beside `day=`, where jobs then wait for the site that did lose its rows. Under `--seal-by`, a seal in the plain spelling is accepted, and releases no job.
Cause: `selects` and `sealName` in `internal/ledger/table.go` compare text, and `checkSpelling` refuses only other sites' padded numbers.
Fix: compare `plainSpelling`s.

## The fix

Drops, `braid loads --partition` and seals compare columns and values. [The design](../partition-values.md) has the rule and its options.

## What it cost

Nothing that was measured.

## The test

`TestCommandsActOnValuesHoweverTheyAreSpelled` in `internal/ledger`. The script in `check/bugs` plays it on real nodes.
