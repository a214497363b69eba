# M2502: Once one partition of an expired day is loaded again, jobs finish without the day's other expired rows and have no warning

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

It takes plain use, and showed in both of two runs. A day expires, the policy is ended, and the operator loads back a part of that day. Until then, each of these queries fails as expired. Afterwards each has exit code 0 and no warning.

| What is loaded again | Filter | Rows |
|---|---|---|
| `region=eu` | The day, and `region = 'us'` | 0 for 1 |
| One of two hours | The day | 1 for 2 |
| One of two sites of an `--irregular` table | The day | 1 for 2 |

Once every expired day has some row back, a query without a filter loses its warning too. Unlike in M2350, braid has had these rows, and deleted them itself.

## The promise

Promise 17e: a later job that may reach expired rows fails or warns. docs/retention.md also says that once one site has loaded such a date, jobs wait for the other sites.

## The cause

`Retention.given` (internal/ledger/retention.go) takes a whole day as back at all sites as soon as any load has one row of it. `askAbout` (internal/run/driver/late.go) then asks only about `StillGone`. The rest is left to the rules for late sites,
which do not apply to an irregular table, and find no earlier day by which to miss a region or an hour. This came with the fix of C17.

## The fix

The table counts the expired rows of its newest 92 such days. A job that may read a day which is back with fewer rows is warned, until the sites that had begun by then have sealed it (`Table.PartlyBack`). That is the rule for a drop of part of a date, and a warning is what promise 17e asks for.

The first version counted the rows of the table's outline, which leaves out loads that are alike, and so warned of a whole day. A random seed of `TestAKeptVerdictAndASleepingJobAgreeWithAFreshJudgement` showed that, and is now one of its fixed seeds.

## What it cost

About 1 KB in the table's record. A day without a count, since it is older or expired under an earlier release, warns until it is sealed, even if all its rows are back.

## The test

`check/bugs/M2502_one_reloaded_partition_hides_that_the_rest_has_expired.py`, which shows the bug without the fix. `TestAnExpiredDayIsPartlyBackUntilItHasAllItsRowsOrIsSealed` in `internal/ledger` tests how the warning ends.
