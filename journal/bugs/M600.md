# M600: Text that looks like a date hides a far date in the same nested value

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M510](M510.md). A STRUCT had the text `0004711-01-02` before the date 300000-01-01. The search for far dates took the text, whose year is near, so a later load widened the field and made the date unreadable.

## The fix

The search takes no year with a leading zero, so whatever it finds is far (`farDates` in `kernel/stats.go`).

## What it cost

Nothing.

## The test

The case `lookalike` of `TestADateBeyondTheLastTimestampStaysReadable` in `internal/run/attach`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded nine structs with a far date on a real node, most of them after text such as `9999999-01-02`, `300000-99-99` or `0290000-01-01`. Each time the load that would have widened the field was refused, and the date stayed readable.
A near date after `0004711-01-02` was still widened, as it should be.
