# M6003: A dbt microbatch model fails every night, since its last batch waits for the end of today.

Kind: crash or hang
Status: open

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/dbt.md lists `microbatch` among the strategies, and says only "partition by the `event_time` column". docs/streams.md: "Start `braid env -- dbt build` from your scheduler after midnight".

dbt always makes a last batch for today, which ends at the coming midnight. Braid takes that as an upper bound. With a source that is loaded day by day, the batch waits for "day=TODAY". With a watermark, it waits although "that time has not come".
The batch fails at its deadline, six hours by default, and dbt exits with 1. It showed with both kinds of source, 2 times in 2, and once by hand.
The hints say to seal today or to state `--through` tomorrow. The first would refuse tonight's load, and the second would release jobs on a day that is not whole.
`--event-time-start` with `--event-time-end` avoids it, but the manual does not say so. An hourly source without a watermark is not held, if its `event_time` is not the partitions' date.

## The cause

The adapter sends each batch's bounds as they are (adapters/dbt-braid/dbt/include/braid/macros/incremental.sql).

## The fix

None yet. The finder proposed this. Run a batch whose end has not come as a job without an upper bound. dbt's lookback computes it again the next night.

## The test

`check/bugs/M6003_microbatch_model_waits_for_the_end_of_today.py`.
