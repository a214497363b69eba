# M551: A date beyond the last TIMESTAMP in a Delta table fails jobs once its column is widened

Kind: broken promise
Status: a limit

## How it showed, and its cause

A tester found it together with [M510](M510.md). An attached Delta table holds 300000-01-01, a load makes the column a `TIMESTAMP`, and jobs that read it fail with a conversion error. The Delta table itself is unharmed, and no answer is wrong.
Braid does not read such a table's files when it lists them, so nothing shows the date. By the code, the same holds for an Iceberg table, and for such a date that was loaded before M510's fix and that its load's bounds do not show.

## What was tried

`mayLose` in `ledger/columns.go` was made to refuse every widening of a DATE whose bounds cannot be seen. `TestASnapshotsTimesDoNotBecomeNanoseconds` then failed, as it demands that one site's DATE and another's TIMESTAMP are read together.
That is how a sound table looks while its type is widened site by site, and every job on it would fail, for the sake of a year after 294,246. So it was not kept. An exact fix would read the column in every file before it widens.

## Why it is a limit

It is a clear failure with a remedy, and no answer is wrong. An exact fix reads every file before a column widens, and the cheap one refuses sound tables. [table-formats.md](../../docs/table-formats.md#what-a-job-reads) states it.

## The test

`check/bugs/M551_far_date_in_a_delta_table_fails_as_a_timestamp.py`, which is expected to fail.
