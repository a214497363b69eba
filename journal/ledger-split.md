# Dividing the ledger

**Conclusion.** `internal/ledger` is three packages: `core` (transactions, blobs, collections and the clock), `tabledb` (loaded and attached tables) and `ledger` (jobs, manifests, SQL tables and slices). Each may import only those before it.

## The problem

Of the package's 114 files, 106 formed one circle of references, though no circle of declarations had more than four. Since 0e9a68e2, 55 of the 126 commits to `internal` had touched it.
A site that owns its ingest must open the tables' records on voters of its own, and nothing marked where those records ended.

The limit on a type's methods had not held it back. Since 571efa79, `Ledger` and `txn` had lost 35 methods, and gained 116 functions that took them as an argument.

## What was done

A script moved declarations by the type checker's graph. Only five things tied tables to jobs: four methods became functions, and `Table.Log` holds a SQL table's snapshot without knowing its type.
No logic changed, and about 110 more names are exported.

| Option | Result |
|---|---|
| Keep the old names as aliases, so that only 16 files outside change | It was the first commit. Removing them later would have touched 284 files under everyone's branches |
| **Rename every use at once, before any branch opened** | Chosen |

`internal/house` now counts a function that takes a pointer to a type as one of its methods. By that count `ledger.Ledger` has 128 and not 93, and `service.Service` 150 and not 120.

## What is left

`Table.Log` is an `any`. It goes when jobs get one type of input for every kind of table. The ledger's tests all remain in the top package, since they share one fixture.
