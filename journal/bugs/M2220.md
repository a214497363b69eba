# M2220: A write that has waited for a late site erases the rows of statements that were submitted after it

Kind: lost data
Status: fixed

## Who found it

The tester of the clients found it by reading `baseVersion`, and then showed it on a cluster.

## How it showed

The night's `INSERT OVERWRITE t PARTITION (day = D) SELECT ... FROM scans` waits for a site that has not loaded D.
A user then overwrites that partition with a correction, or inserts a row into it, and is told that this has succeeded.
When the site loads, the first statement runs and replaces the partition. The confirmed rows are gone, both commands exit with 0, and neither warns.
A waiting `DELETE` likewise deletes a row that was inserted after its submission.
If the first statement has failed at its deadline, the `braid retry` that its error advises erases the correction too. Such a retry is refused only for a folder.

It takes no fault, and showed every time. A waiting `CREATE OR REPLACE TABLE` is right: it fails with "another statement has written to table ... since this one began".

The order is also broken the other way: a waiting `INSERT` adds its rows after a later `TRUNCATE` has finished.
The script does not judge that case, since it loses nothing and inserts are promised to succeed.

## The promise

docs/sql.md says "Statements on one table take effect in the order of submission", and that any write but an insert fails "if a partition that it reads or replaces has changed".
Promise 19e says "A write that has finished is never lost, whatever other statements ran beside it". See also 19c and 19h.

## The cause

`baseVersion` in `internal/ledger/segment_publish.go` takes the table's version when the job is pinned, which is when its wait ends.
`tableWrite.conflict` looks only at the commits after that. Only `losesWrites`, for `CREATE OR REPLACE`, compares the log's `Seq` with the job's.

## The proposed fix

Keep each commit's `Seq`, and fail a write other than an append if a statement with a greater `Seq` has changed a partition that it reads or replaces.
Those commits' records must then be held from the job's submission, where `needs` now holds them only while it is `Running`.
Comparing `logHead.Seq` alone would be safe too, but would fail a late night whenever the next night has written another day.

## The fix

A table remembers where each of its last 1,024 statements added and replaced rows (`ledger/segment_order.go`).
The write that publishes a statement fails it if it would replace what a later one added, or add where a later one replaced. An insert that has been open all along is concurrent with those, so it still succeeds.

The tester proposed holding the commits from the job's submission. That would not cover a job that has failed and is retried ([M2235](M2235.md)), and would keep files for as long as any statement waits.
The first version kept a map from partitions to statements in the table's head. Two existing tests refused that: a write on night 400 read 22,867 bytes for 2,308 on night 10, and the head had 4 kB.

## What it cost

Each write reads and stores one more record. Small writes were [about 8% slower](../cost-of-format-9.md). A statement that has been forgotten, or wrote more than about thirty partitions, counts as having written everywhere. One that it has overtaken then fails, perhaps needlessly.
A statement that waited now fails where it used to overwrite.

## The test

`check/bugs/M2220_waiting_overwrite_undoes_a_later_write.py`, which shows the bug without the fix. `segment_order_test.go` in `internal/ledger` has waiting and retried statements, a compaction in between, and a head that has run out of room.
