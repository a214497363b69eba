# M337: The repeat of a job that still runs passes off rows that have been dropped

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. While a job ran, its partition was dropped and loaded again. The repeated command exited with 0, and gave the dropped rows. Only a finished job was compared with its table's removals.

## The fix

A running job is compared too (`wasRemoved` in `service/outdated.go`).

## What it cost

Nothing.

## The test

The case of the job `slow` in `cmd/braid/testdata/repeats.txtar`, which failed without the fix. The tester's script then passed.
