# M851: A correction with `--replace` erases the heir's own first day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M672](M672.md). One load replaced the heir's own first day and corrected inherited rows of it. It counted only as a correction, so the heir seemed to have no history, and a job finished without its late days.

## The fix

A partition in which the heir has rows of its own is no correction (`correctedBy` in `ledger/inherited.go`).

## What it cost

Nothing.

## The test

The other case of the test of [M850](M850.md). It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the change and ran the first tester's script again, which passed. No new case was run.
