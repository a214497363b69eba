# M163: A revoked user goes on fetching from a cursor

Kind: security
Status: fixed

## How it showed, and its cause

security.md says that a former user is a stranger, and that a token is checked when a call begins. A Postgres session checked it only when a query began. So a cursor `WITH HOLD` gave the rows that were already on the node for as long as the connection stayed open.

## The fix

The token and the role read are checked whenever rows are asked for.

## What it cost

Nothing.

## The test

`TestARevokedUsersCursorGivesNoMoreRows` in `internal/serve/pgwire`, which failed without the fix.

## Attempts to break it

An independent reader read the fix and ran its tests in `internal/serve/pgwire`, and found nothing.
