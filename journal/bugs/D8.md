# D8: A deterministic program that adds floats fails when a site goes dark

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md gives programs "the same promises" as SQL, and lets the combiner "run any number of times". When a part's only holder goes dark, the group is reduced again by another route,
and relays then combine other shares. The reducer gets other lines, so its float sums differ in the last digit. Braid fails the job with "the reducer answered differently on a rerun;
it must not depend on chance or the clock", though no command did. The dark site held no input, and a sum in SQL is reduced again without failing.
Adding up prices is the commonest use of a combiner, and the brief has sites go dark every night.

Cause: job/rules/rules.go:340 compares two parts without asking whether they were made from the same lines. Fix: where there is a combiner, take the new part as for SQL, which is safe by rule 4.
Or fail only if both reduces read the same pieces.

Evidence: 7 of 7 with D8_float_combiner_fails_after_outage.py. With whole numbers it finished 2 of 2 times.

## The fix

Where a program has a combiner, a second part that differs from the first is taken as it is for SQL, and whatever read the first begins again. A share's run is not affected, since it sums up
the mapper's lines before any combiner sees them.

## What it cost

A reducer that does depend on chance is no longer caught on a rerun if the job has a combiner. The output still has each key once, from one run of the reducer.

## The test

`TestAReducerMayAnswerDifferentlyOnlyAfterACombiner` in `internal/decide/job/rules`, which failed without the fix.

## Attempts to break it

An independent reader read the change, and ran nothing. Whatever read the first part is begun again before the two are compared, so no output mixes them. A program without a combiner is held to its first answer as before.

Another ran the float sums with a combiner and without, and a SQL job that read the first. A site was killed for 25 s while they reduced, and a site with input was restarted later. All three finished, with each key once and
every sum within 1e-12 of SQL's. That run does not show whether a part was reduced twice.
