# M621: A job does not wait for a cut-off site that holds none of the table's rows just now

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. A load failed at a site that was cut off, and a job elsewhere finished without it. The site was declared and had sealed only an empty partition, or its rows had been dropped, or lay at an heir after an undone drain.
A job waited for the answer of a dark site only if that held rows of the table, or was declared and had sealed nothing.

## The fix

It waits for every site in service that is declared or, if none is, that has loaded or sealed the table (`concernOf` in `driver/owed.go`). A site that is still drained and holds no rows is not awaited while dark,
since a drain promises that it can be switched off, and it can load nothing.

## What it cost

Such a site now delays the table's jobs while it is dark. `--allow-partial`, or a declaration that leaves it out, ends that. A table's record has a new optional field, `Losers`.

## The test

`TestADarkSiteThatLoadsATableIsAwaitedThoughItHoldsNoneOfItsRows` in `internal/run/driver`, which failed without the fix. A first fix missed dropped rows that have no date, as the tester's script showed; a test in `ledger/loss_test.go` guards the record of those. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix cut one site of three off by killing it. Jobs did not wait for it if it had never loaded the table, if a declaration left it out, if the table had been dropped and made anew,
or with `--allow-partial`. They waited if its only load had been dropped, on an `--irregular` table too, until it was removed. A declaration frees only later jobs, and the waiting job's status does not name that remedy.
A drained site that was switched off held no job on an undated or a sealed table. With the fix of M671, a detached site was awaited even by a later table of that name (M821).
