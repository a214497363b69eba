# M7204: A transaction refuses an INSERT that begins with a comment.

Kind: other promise
Status: fixed

## Who found it

A new test of dbt's hooks.

## How it showed

After a `DELETE`, `/* dbt */ INSERT INTO t VALUES (1)` failed with "INSERT cannot follow".

## The cause

The text before the verb was taken for a `WITH`, even if it was only a comment.

## The fix

Comments are left out of that test.

## What it cost

Nothing.

## The test

`TestEveryWayToNameTheModel` in the adapter's `tests/test_staging.py`.
