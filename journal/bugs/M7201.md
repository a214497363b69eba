# M7201: A dbt model is cast to its old types if its source widens just before its statement.

Kind: wrong answer
Status: fixed

## Who found it

The author of [M3461](M3461.md), who left it open.

## How it showed

The source becomes a `DOUBLE` after the adapter has looked at the query's types, and 0.4 is stored as 0.

## The cause

`braid.fixed_types` goes by the types at the submission, which comes after that look.

## The fix

The adapter keeps the view that it looked at, and names it in `braid.expected_view`. After it has bound the statement, the node plans that view again, and refuses if its types have changed. The adapter then widens the model and tries again.

## What it cost

One more plan for each run of an incremental model.

## The test

`TestASourceThatWidensAtTheLastMoment` in the adapter's `tests/test_widening.py`.
