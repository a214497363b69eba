# M6300: Once a site states `--through`, jobs wait for an old day from which it had dropped a stray load.

Kind: crash or hang
Status: open

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/waiting.md: `--through` says that "nothing earlier is still to come", and a job with a bound "waits until every site's watermark has reached it".

Two sites deliver four days, each in three loads. Site b loads a stray file into the second day, and drops that load. Jobs on that day run, and give its six rows.
Both sites then state `--through` today, as a waiting job's hint advises. From then on jobs on the second day wait: "site b has not loaded day=...". That is false, and b's watermark is three days later.
So a true statement, which is meant to release jobs, stops a night that would have run. The jobs should run as they did before it. It repeated 2 times in 2, and it stopped two runs of a week's pipeline.

## The cause

Not traced. internal/decide/await/doc.go has one rule by which dropped rows are owed again, and another by which they only warn. The statement seems to switch from the second to the first.

## The fix

None yet. The finder proposed this. One rule for dropped rows, with or without a watermark. A statement that comes after the drop covers it.

## The test

`check/bugs/M6300_stating_through_holds_an_old_day_that_had_a_load_dropped.py`.
