# M7200: A write to a dbt model between the adapter's check and its rename is lost.

Kind: lost data
Status: fixed

## Who found it

The author of [M2361](M2361.md), who left it as a cost.

## How it showed

Another client inserts a row just before a staged copy takes the model's name. The row is gone, and both succeed.

## The cause

The adapter read the table's version, and renamed in a later statement.

## The fix

The rename carries the version, as `braid.expected_table`. The ledger's write that renames is conditional on the head of the table's log. A write that is still running then fails, as after any replacement.

## What it cost

Nothing.

## The test

`TestAWriteByOthers` in the adapter's `tests/test_staging.py`, which writes at just that step.
