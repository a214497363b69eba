# M612: A sign hides a very large partition that a filter names

Kind: wrong answer
Status: open

## How it showed, and its cause

An independent tester who attacked the fix of [M593](M593.md) found it on a real node. On a table that is sealed by `batch`, a job with `-batch = -20270104000000001` finishes without waiting for that batch, which nobody has begun. With `-batch = -20270104000000000` it waits.
`interpolated` in `plan/reach/named.go` solves in doubles, so beyond 2^53 it can guess a neighbour of the number, which then fails the trial.

## What was tried

No fix has been tried, since it was found too late.

## The test

`check/bugs/M612_sign_hides_a_very_large_partition.py`, which is expected to fail.
