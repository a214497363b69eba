# M2560: A member of the ledger that defragments during a backup serves nothing until the backup ends, which stops all jobs in a cluster of two sites

Kind: crash or hang
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

Many jobs had been forgotten, so the members defragmented their databases in turn. A backup began at the last member just before its turn, through a proxy that passed 60 kB a second.
Of two sites, no query then finished at either for the 80 s that were watched. Submissions failed as unconfirmed, with the advice to bring the other site back or remove it. The doctor said that b/1 "is not answering".
The member was neither restarted nor replaced, and its log had no warning. All went on as soon as the backup had ended. Of three sites, jobs at the other two went on, and the ledger could lose no further voter.

It showed in every run that aimed at that moment. The script has about two seconds in which to begin its backup, so it may miss on a crowded machine.
In use the window is the member's wait for its turn, which is about 50 s for each GB of records and each member before it. In one run whose backup began before the records were written, no member stopped.

## The promise

Promise 88: "A backup disturbs no job".

## The cause

`Voter.Backup` (ledger/voter/backup.go) keeps etcd's read transaction open for as long as the client takes. `defragment` (ledger/voter/defragment.go) takes the backend's locks, and then waits for that transaction in order to close the old file.

## The fix

A member copies a backup's snapshot to a temporary file at the pace of its disk, and sends that (`voter/spool.go`).
And `defragment` waits, without stopping the member, until no other transaction is open. That also covers a snapshot that goes to a new member over a slow link.

## What it cost

During a backup the member's disk holds a compressed copy of the database. With less free room than twice the database, the snapshot is sent directly, as before, and defragmenting waits for its end.

## The test

`TestAMemberDefragmentsAndServesWhileABackupsClientStalls` and `TestDefragmentingWaitsForASnapshotWithoutStoppingTheMember` each fail without their half of the fix.
`check/bugs/M2560_slow_backup_stops_a_member_that_defragments.py` plays it on real processes.
