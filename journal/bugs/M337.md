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

## Attempts to break it

An independent tester ran the first script again on real nodes, and the running job's repeat was refused. So was that of a waiting job whose input's name, view or SQL table had changed.
But a waiting job's repeat exits with 0 if rows behind an output that it reads were replaced or dropped; only `get` warns (M484).
