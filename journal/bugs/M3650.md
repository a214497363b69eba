# M3650: An offer that resembles files of two batches can end its node

Kind: crash or hang
Status: fixed

## How it showed

A test that loaded small files again and again, for minutes, had its nodes end with `concurrent map read and map write`. No release had the bug.

## The cause

An offer's sieve (`tabledb/merged_index.go`) held a `partition.Set`, which caches what it parses in a plain map. The lists of batches are sifted side by side.

## The fix

The sieve counts by the partition's name, and has nothing that changes.

## The test

`TestLoadersThatOfferFilesOfSeveralBatchesShareNothingThatChanges` in package `ledger`, under the race detector.
