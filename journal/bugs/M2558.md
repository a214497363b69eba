# M2558: While a backup runs, its site goes on refusing jobs as if the ledger were full, though room has been made

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A ledger was over its quota of 32 MiB. A backup began at site a, through a proxy that passed 60 kB a second. The operator then shortened the history, as the refusal advises.
Site b soon accepted jobs again. Site a still refused them 35 s later, and said that the ledger held 149 MiB, about twice as much as before. It accepted them once the backup had ended.

It showed in every run, on two sites and on three. A copy of 11 MB fitted into the connections' buffers and did no harm. Nor did 100 small jobs fill a half-full ledger during a slow backup.

## The promise

Promise 88 ("A backup disturbs no job"), and docs/ledger.md: braid "accepts work again within about a minute".

## The cause

`Voter.Backup` (ledger/voter/backup.go) streams etcd's snapshot at the client's pace, so the member's read transaction stays open. Bbolt frees no page that it can see,
and `Ledger.Space` takes those pages for records. [M2560](M2560.md) has the same cause.

## The fix

That of [M2560](M2560.md). If the member's disk has less free room than twice its database, a slow backup still keeps pages from being freed until it ends.

## The test

`TestAMemberDefragmentsAndServesWhileABackupsClientStalls`, and `check/bugs/M2558_slow_backup_keeps_the_ledger_full.py`.
