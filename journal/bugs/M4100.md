# M4100: A backup keeps a dropped output's files outside the region of a later residency rule

Kind: security
Status: a limit

## How it shows, and its cause

It is what the fix of [M2942](M2942.md) leaves. An output is replaced or dropped after a backup, and a rule is declared after that. The output's files stay where they were until the next backup, or for 8 days at most. No client can read them.

## Why it stays

Only the backup names that output, so the ledger has no manifest by which to move it. Its copies outside the region may be its only ones, and to delete them would lose a table in a restore.
Only the operator can choose between that backup and the rule. The declaration says so, and names the remedy: a new backup has the files deleted.

## The test

`check/bugs/M4100_backup_keeps_a_replaced_output_outside_its_region.py` is expected to fail, and shows that the remedy works.
