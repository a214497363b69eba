# Y4: `--skip-loaded` leaves out a new day's file

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 17a and 4. The manual tells a script to keep this flag once its folder has moved, and the refusal for changed options advises it too. From then on, a new day's small file
that equals an earlier day's is "passed over", and jobs finish without it. It cannot be the loaded file, for the same command offers that one in its own place.
Cause: `judge` in `internal/ledger/offer.go` takes any `equal`, even one that `offered` has paired already. By reading, another site's file does as well.
Fix: a loaded file excuses one offered file; refuse the rest as without the flag.

## The fix

`--skip-loaded` passes over one offered file for each loaded one. A file of another partition or site does not count if the offer shows that those bytes recur, or if it is small and its partition has other new files. [The design](../knowing-files-again.md) has the rule and its options.

## What it cost

A copy that is offered beside its original is refused, even with `--skip-loaded`. Move it away.

## The test

`TestALoadedFileIsKnownAgain` in `internal/run/load`. The script in `check/bugs` plays it with the command line.
