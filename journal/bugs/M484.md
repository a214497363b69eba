# M484: The repeat of a waiting or cancelled job passes off replaced rows that it reads through another output

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M337](M337.md) and [M338](M338.md). A job waited for a late site, and the rows behind an output that it was to read were replaced. Its repeat exited with 0.
Inputs were found through the pin, which a waiting job has not got, and the views behind a failed job's inputs were not looked at.

## The fix

A job without a pin is followed through the outputs that it is bound to, and a job's views are compared in whatever state it is (`service/outdated.go`).

## What it cost

Nothing.

## The test

The request `waits` in `cmd/braid/testdata/repeats.txtar`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester repeated waiting, cancelled and failed jobs on real nodes, each of which read a table through two outputs and a view. All twelve repeats were refused after that table was replaced or dropped, the view was changed, or a created table was made again.
The three repeats without any change were accepted.
