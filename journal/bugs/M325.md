# M325: A job that starts again fails for a drop or a replacement that has nothing to do with the late load

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it in seed 9312, and repeated it. A load failed at a site that was cut off, a job pinned the table, and another site replaced a partition. The job started again for that load, the operator forwent it, and the job failed.
It came with the fix of [M323](M323.md). A pin could only be one version of a table, and no version had both the pinned rows and the late ones.
The job also judged the latest version before it looked at what it had pinned. So it failed for a dropped column, for an expired date that it named, and for any of its tables that was dropped whole.

## The fix

A table that has lost rows or a column which the job reads is now the first pin plus the whole loads that have come since (`ledger/kept.go`). The job waits on that table, and its record names those loads.
A load is left out if it may repeat or correct the lost rows: it shares a file with them, or comes from their site and is a replacement or has their partition. So is one that has changed a column's type.

## What it cost

The job still fails, and says why, where it cannot have all that it should:

- A load that must be left out is from a site that told late of a command from before the pin. [M581](M581.md) has since narrowed this, and [M721](M721.md) is what remains needless.
- The late load was dropped or expired together with pinned rows, or its table was dropped whole.
- A load that must be left out has a new partition which other loads have brought too.
- It has lost the converted splits of an attached table, and pinned rows of that table have gone.

A job that starts again may read loads that came after a drop, and the dropped rows too. While it waits, the rows of every new load of its tables are kept.
A job's record has two new fields, `Added` and `Owed`. [M580](M580.md) was found on the way.

## The test

`TestAJobThatStartsAgainReadsItsFirstPinAndTheLoadsThatFitBesideIt`, `TestALoadThatWasAddedToAPinStartsTheJobNoMoreAndIsKeptToo` and `TestAJobThatStartsAgainOutlivesAnExpiryUnlessThatTookTheLateLoad`, in `internal/run/driver`. Each was seen to fail with the old refusal put back.
The tester's scripts for this bug and for M323 give the pinned rows. On real processes, a job also gave its pinned rows plus the late load's through a replacement, a dropped column and the drop of its second table.

## Attempts to break it

A tester who did not write the fix broke it twice, on real processes, at `657cae7e` and `6b024542`:

- **M329, a short answer.** A load of a partition failed at a cut-off site, a job pinned it, another site's rows of it were dropped, and the table was then declared with `--seal-by`. The job finished without that load, though nobody had sealed the partition or forgone the load.
  It did so 3 times of 3, and waited without the drop or without the declaration, once each.
- **M330, a failed job.** A site reverted a replacement as it came back from a cut, during which a load of another partition had failed there. All 16 jobs started again and failed, and none of 8 without that load.

The rest held, in five clusters with one table and job for each case:

- The job gave its pinned rows plus the late load's after one or two replacements, a dropped partition, a column dropped before or between two late loads, and the dropped rows loaded again at that site, at another, or as Parquet. So it did for a late load with a column more or less.
- It gave its pinned rows once the load was forgone, and went on waiting when the owed partition was dropped.
- It failed with the reason when its table was dropped or made anew, or the late load widened a type, replaced pinned rows or was dropped with them.

Of the [recorded check](../independent-check.md#after-the-fixes-of-m325-and-m326), seed 9312 passed, and seed 9311 met M330. Expiry, attached tables and heirs were not tried by hand.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
