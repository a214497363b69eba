# M3190: A node that returns with an empty disk ends the wait for a failed load, and jobs finish without its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to voters and certificates saw it in the code of [M2847](M2847.md). The developer of the loader showed it on real processes.

## How it showed

A load fails at a site of four nodes while the ledger is out of reach. Its notice's three keepers are killed, and one returns with an empty disk. A job then gives a sum of 1, where the files make 101, with exit code 0 and no warning.

## The cause

`tendPointers` (storage/outbox/pointer.go) took any keeper that lacked the notice for one that had delivered it. And a pointer held jobs only while all of its keepers were down.

## The fix

A pointer holds jobs while a keeper is down and fewer than two are up. It goes once two keepers lack the notice, or all that are left do, or one says that it has itself delivered a notice of that table since it started.
A keeper says so by declining the pointer, with `false` in the existing reply. An earlier release always accepts it, so jobs then wait for a second keeper.

## What it cost

With two keepers down, jobs wait up to 2 s more after the third has delivered the notice. If it restarts before it is asked, they wait until another returns or both are removed.
Two keepers that both returned with empty disks still ended the wait ([M3262](M3262.md)). So did one that had since delivered another notice of the same table ([M3261](M3261.md)).

## The test

`check/bugs/M3190_keeper_with_a_new_disk_ends_the_wait_for_a_failed_load.py`, which shows the bug without the fix.

## With the site's log

The log replaced the keepers, and the bug came back for a site that has never had the table, since jobs wait only 3 s for such a site. Its lead now makes them wait if its log is down and has not answered since the site was cut off, or since that node started (`sitelog/unheard.go`).
