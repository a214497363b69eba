# M803: A loader of an earlier release that finds no file holds the whole table

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M661](M661.md). That loader's search was recorded, and its end refused.

## The fix

Its end is taken if it has found no file.

## What it cost

Nothing.

## The test

`TestALoaderOfAnEarlierReleaseThatFindsNoFileOwesNothing` in `internal/serve/service`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester only read the change, and saw no flaw.
