# M5910: A watermark on a restricted column is accepted and never moves, so the table's jobs wait.

Kind: other promise
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Other promise. Plain use. A site's watermark "follows the site's newest rows, less the lateness" (docs/waiting.md). Neither that page nor docs/residency.md names an exception.

A table has `--stay-in a,b`, which covers all columns by default. `braid declare --watermark ts --lateness 1m` succeeds. After further loads, a job for rows that are hours old still waits, with "site a has no watermark for table kept yet". Without the rule it runs at once. It repeated 3 times in 3.

## The cause

The cause (read, not traced): `sightingsOf` in internal/ledger/tabledb reads the loads' bounds, which `withhold` removes for restricted columns.

## The fix

None yet. The finder proposed this. Refuse whichever declaration comes second, and name `--through` or `--columns` as the remedy. Or let the site state a rounded watermark itself.

## The test

`check/bugs/M5910_watermark_on_a_restricted_column_never_moves.py`.
