# C6: No site can be removed, even by force, once the cluster has had some tens of tables

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Give up a site that is lost: `braid remove lagos --force`". With 80 tables and sites 240 ms apart, the command never succeeds, at any site, and blames the ledger's quorum. With 30 tables it succeeded at only one of three sites that tried at once. Dropped tables count for ever. The lost site then holds every job that reads its tables, and a stolen one is not locked out. Meanwhile its rows have left the first tables, though the command has failed.

Cause: ledger/drop.go:183 makes a round to the leader for each table, in turn, even where it has nothing to write. All that must fit into the request's 15 s (service/nodes.go, `patiently`), and each retry begins at the first table. Fix: pass over the tables that do not name the site in the one consistent read that it already has, and write the rest side by side.

Evidence: reproduced 2 of 2 times with C6_site_cannot_be_removed_with_many_tables.py.

## The fix

`ForgetSite` writes only the tables that name the site, side by side, and a table of many loads in writes of about a megabyte. The site is locked out first, and the leads finish
the rest however long it takes ([C4](C4.md)). The tables are read as in [C7](C7.md).

## What it cost

Nothing.

## The test

`TestAThousandTablesAreListedAndForgetASiteOverALongLink` and `TestASiteOfManyLoadsIsForgottenInSeveralWrites`, in `internal/ledger`. Both were seen to fail without the fix.

## Attempts to break it

An independent reader removed a site by force in the middle of the drain that [C7](C7.md) describes, with 413 tables and one of 1,101 loads still there. It took seven seconds. No table named the site afterwards, and the 588 that had moved were still listed at the heir.
