# M610: A fraction in WITHIN GROUP is rounded by a cast to numeric

Kind: wrong answer
Status: open

## How it showed, and its cause

An independent tester who attacked the fix of [M601](M601.md) found it on a real node. Over the Postgres protocol, `percentile_cont(0.5) WITHIN GROUP (ORDER BY k * 0.2514)::numeric` gives 0.251 for 0.2514, and so does `mode()`. The same with `median(k * 0.2514)` is refused, as docs/analysts.md promises.
`conditions` in `pgwire/numeric.go` takes whatever follows `BY` for something that only orders rows, but after `WITHIN GROUP` it is the value. By the code, that fix brought this in, at least where the whole call is in brackets; the older build was not run.
`(k IS NOT NULL::int * 0.2514)::numeric` is likewise taken for a condition, and rounded.

## What was tried

No fix has been tried, since it was found too late.

## The test

`check/bugs/M610_fraction_within_group_is_rounded.py`, which is expected to fail.
