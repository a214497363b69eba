# M1982: The list of jobs has the text of a revoked view

Kind: security
Status: fixed

## How it showed, and its cause

After `REVOKE` on a view, the catalog left it out, but `braid jobs --json` and the dashboard showed its `CREATE VIEW` to everybody. For a view of `VALUES` those are its rows.
The statement needed the rights to what the view reads, and not to the view.

## The fix

The view is among the statement's sources, as a table is among those of its `CREATE TABLE`.

## The test

`views.txtar` is in `service/rights`. It fails without the fix.
