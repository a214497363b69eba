# M3423: With a watermark, a staging table cuts yesterday short

Kind: wrong answer
Status: fixed

## Who found it

The tester of watermarks, before any release had them.

## How it showed

One site was 12 hours behind. `CREATE TABLE stg AS FROM t` read up to its watermark, and a job on yesterday's rows of `stg` gave 36 of 144. The only sign was the warning that every sound night has too. So did `day = (SELECT d FROM calendar)`. Undeclared, the same table made these jobs wait.

## The cause

A query without a bound never waited. But its reader may have one, and an output has no watermark.

## The fix

Such a job first waits until every site has passed the last midnight in its zone. So the cutoff only ever falls within today, and a sound night waits for just the lateness.
To go by the newest day that some site has reached was rejected, since all sites may be behind together.

## What remains

A job that takes some of today's hours from a staging table has only the warning.

## The test

`check/bugs/M3423_staging_table_cuts_yesterday_short.py`, and `TestAJobWithoutABoundCutsNoDayThatIsOver`.
