# M7314: A failed night or backfill cannot be retried once a later date has replaced its query's output.

Kind: other promise
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

A remedy that does not work. Plain use. Promises 69 and 70: "Retry failed nights in order" (docs/scheduling.md), and of a backfill, "the same command with `--retry` continues from the date that failed" (docs/tables.md).

A folder has a query `stage` and a `MERGE` that reads it. Night 1's `MERGE` fails. Night 2's `stage` runs and takes the name, and its `MERGE` fails with "repeat the nights in order, with --retry and the same request ids".
A minute later night 1's output of `stage` is dropped, by the policy's `replaced`. From then on night 1's repeat fails with "has no output (dropped: a newer job took the name)", and every later night fails with the same advice, which cannot be followed.
The only ways on are `--any-dates`, which leaves a night out, or a new request id, of which the same message warns.

A backfill is in that state a minute after its first date's statement fails, since all its dates' queries run at once. Within that minute the repeat works.

## The cause

A failed statement keeps its folder's jobs in `Deferral.Inputs`, but only an open job holds an output. The repeat finds `stage` finished, and so does not run it again. Nothing else can give the statement its input.

## The fix

The keeper spares a replaced output while a deferred job that has failed or was cancelled needs it.
It still expires by age.

It costs that disk space, and a listing of the jobs that have ended since the oldest replaced output was submitted.

## The test

`check/bugs/M7314_failed_night_cannot_be_retried_once_its_stage_is_replaced.py`.
