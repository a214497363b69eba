# M7303: A folder's statement reads a later night's output of a job, so one day is inserted twice and another never.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table, with exit code 0 and no warning. Plain use. Promises 64 and 70: a user's nights keep their order, and "a retry is refused once a later night has changed a table that it reads" (docs/scheduling.md).

Each night a scheduler submits the job `stage`, and then a folder with `INSERT INTO facts SELECT ... FROM stage`.

- **A retry.** The first night's INSERT fails, or is cancelled, while `stage` waits for a late site. The second night runs. The first night's folder is then repeated with its request id and `--retry`.
  It inserts the second night's rows again. The first night's never arrive.
- **No fault at all.** Three dates are submitted while the first still waits for its rows. The second date's INSERT waits for its turn, and by then `stage` means the third date's job. The table gets the third date twice, and the second not at all.

With `stage.sql` in the same folder both are right. A job that is not deferred also keeps the outputs that its names meant at its submission.

## The cause

`submitUnbound` in `internal/serve/service/deferred.go` fixes only the folder's own jobs and the job's own name in `Deferral.Inputs`. Any other job's name is looked up when the statement is bound, and again at each retry, since `AsSubmitted` keeps only those inputs.
`ConflictsWith` and `WasOvertakenBy` in `internal/ledger/deferred.go` do not see a query as a writer of its name.

## The fix

`fixTurn` fixes at submission every name that stands for a job with an output, or with one to come.
A name that only the binding finds must not mean a later job, unless that has the same parameters, with a date, as the job that was meant.
A repeat of a failed statement also takes such a run of the same night.

It costs one round of consensus for each deferred submission that reads a job from outside its folder, or its own table.
A failed statement no longer picks up a new run of a job that has no date; its error says to run it with `braid sql`.

## The test

`check/bugs/M7303_folders_statement_reads_a_later_nights_output.py`, and
`internal/serve/service/nights/testdata/refused.txtar`.
