# M500: A part of a date that is dropped at all sites by its label or second date leaves no sign

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked M339's fix found it. After `drop --partition region=us` at all sites, one site loaded that again and another did not. A job on the day was short, and gave no warning.
A drop was taken for one of whole dates if its selector held nothing beside a date. That was also true of a selector with no date, or with the table's second one.

## The fix

A drop at all sites leaves a setback unless its selector is a date, in the table's own date columns, and nothing else (`takesWholeDate`). If the names of two dates do not say which is the table's, neither counts.

## What it cost

After a label is dropped for good, jobs on its dates are warned until the sites seal them. So are jobs on dropped dates of a table with two dates of equal standing.

## The test

`TestADropAtAllSitesOfAnythingButWholeDatesIsRemembered` in `internal/ledger`, which was seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

On real nodes, an independent tester dropped labels, second dates and hours at all sites in nine ways, and reloaded one site and then the other. Eight warned or waited until both had reloaded, and five drops of whole days, months or years left no warning of a drop.
The ninth was silently short: an extra hour of sites that load once a day (M591).
