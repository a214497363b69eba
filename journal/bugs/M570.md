# M570: The wrong clock of a cluster's first node outvotes the nodes that join later

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M532](M532.md), whose fix caused it. The first node ran alone with a clock that was three hours behind. One site of one was most sites, so it was sure of its time, and gave that to a second site whose clocks were right.

## The fix

One clock alone is never sure, and the clocks are read again when a site joins. Dropping the old verdict then was tried first, but brought M532 back for a site that goes dark just after it has joined.

## What it cost

Nothing.

## The test

`TestALoneClockIsNeverSure` in `internal/storage/keep`, and the last step of `TestOnlyTheWordOfMostSitesOnTheTimeLasts` in `internal/ledger`. Both failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester reran the case on real processes with two sites and with three, and `now()` was right and the job waited. That also held when the first site had two wrong clocks and two more sites joined.
With two wrong clocks and only one more site, that site took over the wrong time ([M613](M613.md)).
