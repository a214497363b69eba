# C21: An output without a name expires, or can be dropped, under a job that waits to read it

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md: "an output stays while a job reads it". A job joins an earlier output, by its id, to a table whose seal is late. If that output has a name, it is kept for the waiting job. If it has none, it expires meanwhile, and the job fails with "has been dropped; submit both again". Unnamed outputs last one day and a job may wait six hours, so yesterday's result is at risk. `braid drop` takes the same path.

Cause: ledger/reading.go:124 skips the search for open readers when an unnamed output has never been pinned. Fix: have a submission write the `read/` key of each of its inputs, or take that short cut only for the client's own discard after a query.

Evidence: reproduced 2 of 2 times with C21_unnamed_output_goes_under_a_waiting_reader.py.

## The fix

The write that records a job marks each output that it will read, so a drop or an expiry looks for that output's readers (`expectReading` in `ledger/reading.go`).

## What it cost

One small key for each output that is read.

## The test

`TestAnOutputWithoutANameStaysForAJobThatWaitsToReadIt` fails without it, as did the reproduction.

## Attempts to break it

An independent reader broke it for an output that has had a reader before. A new or retried reader left the mark as it was, so a drop or an expiry that had listed the open jobs just before, or
at a member that was behind, still went through. Both now raise the mark's revision. `TestAnOutputThatHasHadAReaderStaysForOneThatOvertakesItsDrop` failed without that.
