# M2942: While a backup holds them, an output's files stay outside the region of a late residency rule

Kind: security
Status: fixed

## How it shows, and its cause

It is what the fix of [M2552](M2552.md) leaves. A rule that is declared after a backup moves outputs into its region, but their old copies stay on the other sites' disks for up to 8 days.
The declaration says so, and a new backup has them deleted. The doctor does not warn of them. No client can read them there.

The backup's manifests name those copies, and `Ledger.FateOfStock` deletes nothing that a backup names.

## The fix

A backup no longer holds a surplus copy of a part at a site outside the output's region (`surplusDespiteHold` in `ledger/fate_hold.go`).

This was first thought to need a search after a restore, since the backup may name only sites that have deleted their copies. That search was there already, for another purpose:
each site names itself for the files that it has of an output whose manifest lacks it (`keep/adopt.go`). The new holders keep the files for as long as the backup holds the output, and repair then copies them back.
A large manifest's own file stays, since they need it for that.

## What it cost

After a restore such an output is unreadable until its new sites are up and have looked at their disks. An output that is no longer kept is not moved, and so stays ([M4100](M4100.md)).

## The test

`check/bugs/M2942_backup_keeps_restricted_files_outside_their_region.py` shows the bug without the fix. It also restores a backup that names neither of the table's sites.
