# M329: A job that starts again takes a partition that lost rows for sealed, and finishes without a load that failed there

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M325](M325.md), whose fix caused it. A load failed at a cut-off site, a job pinned the table, another site's rows of that partition were dropped, and the table was declared with `--seal-by`.
The job started again, and finished without the failed load. A drop takes a partition's seals, so the job counted its kept partitions as sealed, and a seal makes good a failed load.

## The fix

A kept partition does not count as sealed at a site that has a failed or open load into it (`owesUnder` in `ledger/kept.go`).

## What it cost

Such a job waits until that load has succeeded or is forgone.

## The test

`TestAKeptPartitionDoesNotCountAsSealedWhileALoadIntoItIsOwed` in `internal/run/driver`, which failed without the fix. The tester's script then passed.

## Attempts to break it

On three real sites, a job started again for a load that had failed at a cut-off site. Another site's rows of that partition had been dropped meanwhile. The job waited for the repeat, and gave its pinned rows plus the late load's.
That table had no `--seal-by`, so the other tester who ran it only read the fix's own case. Nothing was found.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
