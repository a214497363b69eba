# M675: A restore from too old a copy deletes outputs that the newer copy names

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M733](M733.md) found it. A backup showed a job as waiting, and the job finished afterwards. In the restored ledger it failed at its deadline, so both sites deleted its output. A second restore, from the newer copy, named an output that was gone.
An owner has one id in both histories, and what one calls dead for good the other may keep. The same went for a load or a move to an heir that the backup showed as open, and for a forgotten job whose request was submitted again.

## The fix

For a day after a restore, the ledger tells sites to keep every synced file, and to give up no surplus copy of an output (`FateOfStock` in `ledger/fate.go`). Tasks still stop, and scratch still goes.
The one exception is the present attempt of a job that was submitted after the restore, which no other copy can name.

## What it cost

For that day, drops, retention and failed loads free no room. A restore must be corrected within the day, as the guide now says. A clock that is set forward by a day or more could take that time away, until [M920](M920.md) was fixed.

## The test

`TestWhatANewerCopyMayNameIsKeptForADayAfterARestore` in `internal/ledger/voter` covers a job, a load, a move and a request that is submitted again. It failed with the rule turned off. The tester's case passes with whole nodes; loads and moves were not tried with those.

## Attempts to break it

On real processes, another tester restored too old a backup, dropped the table, restarted two nodes, drained and removed one, and restored the newer backup. Every row and the output were there. A site's drain within the day also ended.
Wrong clocks were only read: a node that deletes compares the restore's time with its own clock, and a restore under a clock far ahead leaves later ones without their day (both are [M920](M920.md)). A full disk was not tried.
