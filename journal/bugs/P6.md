# P6: A repeated `braid sql --request-id` prints old rows in silence

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Breaks 16. After the table has gained rows, the repeat prints the first run's count, without the warning that `submit` gives. After a later job has taken its name, it still exits with 0,
where `submit --wait` fails. Repeated: 3 of 3 times. Cause: `Client.Run` (client) copies only `ReplacedInput` and `RemovedInput` from the submission's answer, so `ChangedInput` and `NameTakenBy` are lost,
and `querier.query` (cmd/braid/sql.go) calls `checkFound` only for those two and for partial jobs. Fix: copy all four, and always call `checkFound`. By reading, `reportStatement` loses the same warning for a repeated `CREATE TABLE`.

## The fix

`Client.Run` passes on all four findings of the submission, and `braid sql` judges them as `submit --wait` does.

## What it cost

A repeated `braid sql --name` fails once a later job has taken the name.

## The test

`check/bugs/P6_repeated_braid_sql_prints_old_rows_in_silence.py`, which shows the bug without the fix.
