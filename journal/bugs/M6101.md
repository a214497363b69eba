# M6101: If two Kafka Connect sinks write one Iceberg table, jobs do not wait for the slower one.

Kind: wrong answer
Status: fixed

## Who found it

The reviewer who compared braid with the projects that it relies on, at a97ca6ca.

## How it showed

Wrong answer. Plain use. It breaks "Complete" in docs/guarantees.md, where "a stated watermark proves that a site has loaded all of a date".

Two connectors write one table, each from its own topic. One is twelve hours behind, and its commits say so. If the other has made the newest commit, a job on that day finishes with 216 of 288 rows, and has no warning.
With the same commits in the other order, it waits and gives 288. It repeated 3 times in 3.

Each sink states the time of its own topics only. The sink provides for several writers: it keeps its offsets under a key that has its consumer group, and searches the table's ancestry for that key.

## The cause

`validThrough` in internal/source/lake/iceberg_through.go takes the nearest snapshot that states any time, whoever wrote it.

## The fix

Each sink has its own time, by its `kafka.connect.offsets` key, and the lowest counts. The attachment keeps a sink whose snapshots have expired, since it may only be down. A waiting job names the slowest.

## What it cost, and what is left

`Snapshot.Sinks` is a new stored field. A retired sink holds jobs until its snapshots have expired and `braid attach` is repeated; `--through` releases them meanwhile.

## The test

`check/bugs/M6101_second_kafka_sink_is_not_awaited.py`, and `TestEachSinkSpeaksForItselfUntilItStopsGivingTimes`.
