# M2843: A forced removal makes stale outputs pass for current

Kind: other promise
Status: fixed

## Who found it, and how it showed

The tester of the operator's tools. After a site was removed by force, no output that had read its rows was listed as stale, not even one that had been so before.

## The cause

`forgetSite` ended the rows, and took the marks off replaced ones, without noting a `Removal` as a drop does.

## The fix

It notes both.

## What it cost

Nothing.

## The test

`TestAForcedRemovalNotesTheRowsThatItTakes` in `ledger`, and the script of this id in `check/bugs`, which failed without the fix.
