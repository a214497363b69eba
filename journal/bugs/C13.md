# C13: A table of many loads cannot be dropped, and a site that has loaded often cannot be removed

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`drop --help`, and docs/operators.md on `remove --force`. Both rewrite all the records of the loads that they drop in one transaction, and etcd takes 8 MiB. After two months of hourly loads of 60 columns at one site, both fail with "request is too large". At the documented 110 bytes a column, that is about 2,500 loads of 30 columns: two weeks of hourly loads at seven sites. The only way out is to drop by partition or load, and the error does not say so. By reading, `--replace` of such a table, `Detach` and `ReleaseReplaced` have the same limit. So has retention from some 400 columns, and its error stops the expiry of all later tables.

Cause: ledger/drop.go:87 and :197, against ledger/voter/child.go:40. Fix: record a drop in the table's head and apply it to the loads in batches, or keep `Until` in a small key of its own.

Evidence: reproduced 2 of 2 times with bug_C13_test.go, on a real member.

## The fix

Once a write has rewritten a megabyte of loads' records, it puts the new partitions of the rest in the table's head, as amendments (`ledger/amend.go`). Readers lay them over the records, and upkeep
copies them there later. So a drop, a replacement, a revert, a detach and an expiry each stay one version of the table. The removal of a site has a bound of its own, and takes several writes.

## What it cost

The format gains `head.Amendments`, at some tens of bytes for each load and partition, until the next upkeep. The amended loads' disk space is freed only then. A write still has at most 65,536 operations, which bounds the seals that one drop can take.

## The test

`TestOneWriteReplacesRevertsOrDropsAnyNumberOfLoads` in `internal/ledger`, which failed without the fix, and the reproduction, which is now `TestATableOfManyLoadsCanBeDropped` in `internal/ledger/voter`.

That test takes two or three minutes on a busy machine with the race detector. Nearly all of it goes into the 1,440 loads, which have no time limit. In a run of 196 s, the two calls that have one, of 30 s, took 0.3 s and 0.15 s.

## Attempts to break it

All of the ledger's tests, with their pins, lost answers and the random test of [C1](C1.md), were run with the megabyte set to zero, so that every write amends all loads but its first.
Only a test that counts the writes of a site's removal noticed. A restore was read and not run: it keeps each record's revision, which is what an amendment goes by.
