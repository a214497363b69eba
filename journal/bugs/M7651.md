# M7651: One late row makes a job on a day finish at 18:00, without that evening's rows.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, after the fixes of M5204 and M5205.

## How it showed

A wrong answer without a warning, and a regression: a97ca6ca waits. Plain use, all in UTC. Promise 22: a job whose filter on the partitions' date has an upper bound "waits until every site's watermark has reached it" (docs/waiting.md).

A site has rows from nine to five, and states `--through` as the day goes on. One morning's folder also has a row from 16:00 of the day before, which a device sent late. For three days from then, `WHERE day = D` is released by `--through` 18:00 of D. It gave 8 of 10 rows. The job's zone is the site's, as the manual advises for sparse rows.

## The cause

`offsetsOf` in `internal/decide/await/offset.go` takes the late row for proof that the folders are at least 8 hours ahead, and the quiet evenings allow at most 8. So `allow(0)` is false, and both axes of the search end the day in the afternoon. A late row and another zone cannot be told apart by one row.

## The fix

A date ends before midnight in UTC only if two partitions show the same offset, and their rows fill them to within an hour. A seal still goes by a single early row, since that can only make jobs wait.

## What it cost, and what is left

An eastern site with sparse rows holds a job on its date until midnight in UTC, or a seal, as it did at a97ca6ca.

## The test

`check/bugs/M7651_one_late_row_releases_a_day_before_its_end.py`.
