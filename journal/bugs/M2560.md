# M2560: A member of the ledger that defragments during a backup serves nothing until the backup ends, which stops all jobs in a cluster of two sites

Kind: crash or hang
Status: open, a race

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

## The proposed fix

Copy the snapshot to a temporary file at the member's node, and send that, which also mends [M2558](M2558.md). Have `defragment` skip its turn while a snapshot is open. By reading, a snapshot that goes to a new member over a slow link holds the same transaction.
