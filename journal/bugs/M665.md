# M665: When inherited rows expire, the heir is awaited and their site is not

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. Expiry notes which site had the rows, so that it stays owed when all of them have gone. It noted their holder. So after a drain to an heir was undone, jobs finished without the silent site that had loaded them,
and waited for the heir, which had never loaded the table.

## The fix

Expiry notes the site that loaded the rows, as a drop does (`expire` in `ledger/retention.go`).

## What it cost

Nothing. A table that has already noted an heir goes on waiting for it, until `braid declare --sites` leaves it out.

## The test

`TestRowsThatExpireAtAnHeirStayInTheHistoryOfTheSiteThatLoadedThem` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix read it, and found nothing. No trial was run of rows that expire at an heir.
