# M2504: Neither a job nor a seal waits for a `--replace` that reads the same files again with other options

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

It takes plain use, and showed in both of two runs. A file was loaded without `--null NA`, and the operator corrects that with `--replace --null NA`, as docs/reloading.md advises. A job that is submitted while this converts finishes at once on the old rows,
and counts 3,000,000 notes for 1. If the file has also gained one row, the job waits and gives 1. `braid seal` did not wait for that load either. An earlier tester had left this as a lead.

## The promise

Promises 38b and 18. docs/waiting.md says: "A job waits for the loads that were in progress when it first checked, if its filter matches any of their partitions."

## The cause

`withLoads` (internal/run/driver/late_loads.go) and `Table.stillLoading` (internal/ledger/seal.go) take an open load for an abandoned try if any committed load of its site has the same `Files` digest.
That digest has no options, and the committed load may be the very one that is being replaced.

## The fix

A committed load stands for an open one only if it entered the table after that one began (`Load.Repeats`). Jobs and seals both go by this. The options are not compared.

## What it cost

A job also waits for a load that heals all of an earlier load's files, as it did for one that heals some of them.

## The test

`TestASealWaitsForAReplacementOfTheSameFiles` in `internal/ledger`, and the tester's script in `check/bugs`.
