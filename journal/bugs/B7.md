# B7: A job that joins a loaded table to an output or a made table waits for ever for a dead site that it does not need

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/sql-tables.md ("What is left"); `5464b12` mended jobs that read only outputs, and wrote "Any other waits, until `braid retry`" into docs/sql.md.
Promise 21 says "A dark site stops none that does not need it", and the brief expects a site to go dark in every run. A job joins a made table, which is at two sites, to rows at a third.
The site at which it chose to read dies. A job on the made table alone starts again and finishes, but the join waits without end, though all its input is in reach. Nearly every dbt model is such a join.
The cause is the first line of `rereadingOf` (internal/run/driver/reread.go:27), which gives up if any input is a loaded table. Start such a job again too, when the dark site holds none of its loaded rows. To keep
promise 5, carry the loaded tables' pins over to the new attempt.
Reproduced 3 of 3 times with B7_join_waits_for_a_site_that_it_does_not_need.py.

## The fix

See [B6](B6.md): any job may now read an output elsewhere, and keeps the versions of the loaded tables that it pinned. It does not start again while a site that has some of
those rows is dark, since the new attempt would need that site.

## What it cost

As for B6.

## The test

`TestAJoinGoesOnFromAMadeTablesOtherCopyWithTheRowsThatItPinned` drops the loaded table under the job. It and the reproduction fail without the fix.

## Attempts to break it

See [B6](B6.md).
