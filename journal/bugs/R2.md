# R2: Two large downloads to one S3 prefix leave `_SUCCESS` over the wrong rows

Kind: lost data
Status: fixed

## How it showed, and its cause

A review of 571efa79 found it. It is [M1061](M1061.md), which has the cause, the fix and its cost.

## The test

The review's race was played again on real processes, with a mock store on loopback, after [M2275](M2275.md). One download succeeded, the other was refused, and the prefix had just the winner's 900,000 rows.
That mock names no ETag when it completes a large upload, which at first made even a lone download fail. The writer now asks for the ETag then.
The race's twin for MinIO was not played. `TestOfTwoOutputsThatRaceForAPrefixOneIsThereWhole` in `internal/source/origin` keeps the case.
