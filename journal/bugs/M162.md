# M162: One user's views can still take the Postgres catalog from the others

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The attempt to break [G17](G17.md) found three ways.

- With both of G17's budgets spent, a catalog query now and then failed with "ran out of memory". The child that keeps the catalog gets back little of what each refill replaces.
- 100,000 small views fit both budgets, and the catalog could not be filled at all.
- The budgets were applied only after the API had sent every definition, which was 300 MB for each catalog query with 600 large views.

## The fix

A call whose child ran out of memory is made once more, in a new child. The catalog shows 40,000 relations, and leaves out those of the users who have the most; a view named `too many to list` then says so. The API's listing leaves out the definitions and columns of the largest relations beyond 64 MiB.

## What it cost

A query on the node that truly needs too much memory is run twice before it is refused or made a job. A cluster with 40,000 to some 50,000 relations used to be listed whole.

## The test

`TestALargeCatalogCanBeFilledAgainAndAgain` and `TestOneUsersVeryManyViewsLeaveTheCatalogToEverybody` in `pgwire/catalog`, and `TestLargeViewsDoNotSwellEveryListing` in `internal/serve/service`. Each failed without its fix.

## Attempts to break it

An independent reader read the fix and ran its tests in `internal/serve/pgwire`, and found nothing.
