# M2942: While a backup holds them, an output's files stay outside the region of a late residency rule

Kind: security
Status: open

## How it shows, and its cause

It is what the fix of [M2552](M2552.md) leaves. A rule that is declared after a backup moves outputs into its region, but their old copies stay on the other sites' disks for up to 8 days.
The declaration says so, and a new backup has them deleted. The doctor does not warn of them. No client can read them there.

The backup's manifests name those copies, and `Ledger.FateOfStock` deletes nothing that a backup names.

## What a fix needs

None was built. To delete the copies at once would lose the output in a restore, if both of its old sites are outside the region.
A restored ledger would first have to look for a missing part at sites that its manifest does not name, and take those into the manifest.

## The test

`check/bugs/M2942_backup_keeps_restricted_files_outside_their_region.py` shows it.
