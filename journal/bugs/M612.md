# M612: A sign hides a very large partition that a filter names

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester who attacked the fix of [M593](M593.md) found it on a real node. On a table that is sealed by `batch`, a job with `-batch = -20270104000000001` finishes without waiting for that batch, which nobody has begun. With `-batch = -20270104000000000` it waits.
`interpolated` in `plan/reach/named.go` solves in doubles, so beyond 2^53 it can guess a neighbour of the number, which then fails the trial.

## The fix

It solves in exact fractions. That also mends a small partition beside a large constant, as in `-batch + 20270104000000003 = 20270104000000001`. A division, as in `batch / 4 = 0.5`, named nothing either, and is now solved like the rest.

## What it cost

Such jobs now wait for the seals.

## The test

`TestAFilterNamesAPartitionThatNoDoubleHoldsOrThatItDivides` in `internal/plan`, of which nine queries were seen to fail without the fix. The tester's `check/bugs/M612_sign_hides_a_very_large_partition.py` now passes.

## Attempts to break it

An independent tester ran ten filters on a real node, before and after the fix. The eight that name no unsealed batch ran, six of them with a division. The two that name one now waited.
