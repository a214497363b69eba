# M2244: A waiting write to a partitioned table fails, also when it is retried, if its restricted input gains a column

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, by reading the code of lineages.

## How it showed

It takes plain use. Only the column `email` of `customers` must stay in a region. `INSERT INTO daily SELECT count(*), day FROM customers ... GROUP BY day` waits for a late site, and `daily` is partitioned by `day`.
That site's file has a new column, which is neither restricted nor read. The statement fails with "column day cannot name a partition, since every site sees those names, and values of customers must stay at a, b".
Every repeat with `--retry` fails in the same way, and the error names no remedy. The same statement succeeds as a new request. It showed in every try.

In a night's folder, a new request id runs every statement again, so the inserts that had finished would add their rows twice.
If the table has no partitions, the insert succeeds, and the table can no longer be read outside the region, though it has only counts and dates.

## The promise

docs/residency.md says that counts and unrestricted columns may go anywhere. Of a job whose input gains a column, it says that the output stays, and not that the job fails.
docs/scheduling.md says that a failed statement is mended by a repeat with `--retry` and the same id (promises 19l and 19m).

## The cause

`lineageAtPin` in ledger/lineage.go drops the lineage's columns when `Basis` differs, so every column of the output counts as computed from all of the input.
The driver then refuses the partition column, in run/driver/segments.go. A retry keeps the widened lineage, and does not trace the query again.

## The fix

If a rule would restrict the whole output only because the recorded lineage no longer holds, the driver plans the query on the tables that it is about to pin. The write that pins them traces that plan's columns (`traceAgain` in `driver/lineage.go`). A job that waits for such a job does the same.

## What it cost

One more read at the nearest voter before a waiting job is pinned, and one more plan in this case.

## The test

`TestAPinWithANewPlanTracesItsColumns` in `internal/ledger`. The script of M2244 in `check/bugs`, which shows the bug without the fix.
