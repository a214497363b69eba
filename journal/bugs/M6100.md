# M6100: On a table that Kafka Connect writes, `--lateness` is ignored, so jobs finish without rows that are within it.

Kind: wrong answer
Status: fixed

## Who found it

The reviewer who compared braid with the projects that it relies on, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with the very commands of docs/streams.md. That page declares `--watermark ts --lateness 15m` for the sink's tables, and says that "a site that lags has no rows skipped, as long as it keeps within the lateness".

The sink commits two records from just after midnight, while the day's last ten minutes are still to come. A job on that day finishes at once with 1,430 of 1,440 rows, and has no warning. It should wait until the stream is 15 minutes past midnight.
With the same commits from a writer that states no time, it waits and gives 1,440. It repeated 3 times in 3.

The sink's `kafka.connect.valid-through-ts` is the earliest of its partitions' newest record timestamps. It is a promise only if each partition's timestamps never fall. The manual tells users to make those timestamps the rows' own `ts`, and such times do come out of order.

## The cause

`Stream.Watermark` in internal/decide/await/watermark.go takes `Stated` as it is, and `StatedThrough` in tabledb/watermark.go mixes the sink's time with the operator's `--through`.

## The fix

A sink's time is an estimate, as the newest row's is, so the lateness is taken from it. Only `--through` and seals are proofs.

## What it cost, and what is left

Jobs on such a table start later by the lateness.

## The test

`check/bugs/M6100_kafka_sinks_time_ignores_the_declared_lateness.py`.
