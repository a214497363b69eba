# M6300: Once a site states `--through`, jobs wait for an old day from which it had dropped a stray load.

Kind: crash or hang
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/waiting.md: `--through` says that "nothing earlier is still to come", and a job with a bound "waits until every site's watermark has reached it".

Two sites deliver four days, each in three loads. Site b loads a stray file into the second day, and drops that load. Jobs on that day run, and give its six rows.
Both sites then state `--through` today, as a waiting job's hint advises. From then on jobs on the second day wait: "site b has not loaded day=...". That is false, and b's watermark is three days later.
So a true statement, which is meant to release jobs, stops a night that would have run. The jobs should run as they did before it. It repeated 2 times in 2, and it stopped two runs of a week's pipeline.

## The cause

`droppedBehindWatermarks` in internal/run/driver/late_watermarks.go held a job for every drop once the site had stated any time.

## The fix

On a table without a declared watermark, a drop holds jobs only for a date of which the site has no rows left, whether or not it has stated a time. That is the gap that the statement would otherwise hide.

## What it cost, and what is left

Nothing. With a declared watermark any drop still holds its date until a load or a seal, and always did.

## The test

`check/bugs/M6300_stating_through_holds_an_old_day_that_had_a_load_dropped.py`.
