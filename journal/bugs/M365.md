# M365: `braid backup` saves a copy that can never be restored

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. One bit was flipped in one of three members, and a backup was made at that site before the member's next scrub. The command said "saved", and a later restore said "restored", but the member then failed its scrub at every start.
Etcd's snapshot has a hash only of the bytes that it sends, and neither command checked a record.

## The fix

A member scrubs its database before and after it sends a snapshot (`scrubAroundSnapshot` in `voter/scrub.go`). If that fails, the member ends and is replaced, and the command tries again, at another member. A restore checks every record too ([M366](M366.md)).

## What it cost

Two scrubs for each backup.

## The test

`TestNoBackupIsMadeOfACorruptMember`, which failed without the fix. The tester's run on real nodes was repeated: the backup was saved, and the table had its rows after the restore.

## Attempts to break it

An independent tester made 19 backups of three real sites under loads and drops, killing one node during or just after each. The 15 that were saved all passed the restore's check, and one that was then started had all 30 loads confirmed before it.
The other four gave no file within 20 s, and their cause was not looked into. No bit was flipped during a backup, and no large ledger was tried.
