# M533: `braid forgo TABLE ""` forgoes every failed load of the table

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, as the twin of [M483](M483.md). With a script's unset variable for the partition, jobs went on without the files of all of the site's failed loads. An empty partition selects every one.

## The fix

The node refuses an empty partition, and in JSON a null list of them.

## What it cost

Nothing.

## The test

`TestAnEmptyPartitionDoesNotForgoThemAll` in `internal/serve/service`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester gave a real node `forgo` with a space, a slash, a dot, `day=`, an empty table, and an empty partition beside a real one, and gave an empty argument to `seal`, `revert`, `drain`, `remove`, `lost`, `cancel`, `drop` and `detach`.
Each was refused and the job stayed held, while `forgo` of the right day or of the whole table released it. JSON was not tried.
