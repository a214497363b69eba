# M2842: A forced removal of a declared site hides its failed load

Kind: wrong answer
Status: fixed

## Who found it, and how it showed

The tester of the operator's tools. A site that owed a file was removed by force. Jobs warned that they might lack rows, except on tables with declared sites.

## The cause

The removal takes the site out of the declaration, and the failed loads of a site that is left out do not count.

## The fix

The removal marks those failed loads (`FailedLoad.WasDeclared`), so they warn until `braid forgo`, as on any other table.

## What it cost

One stored flag. The failed loads of sites that were removed by an earlier release stay hidden.

## The test

`TestAForcedRemovalKeepsADeclaredSitesFailedLoadOpen` in `ledger`, and the script of this id in `check/bugs`, which failed without the fix.
