# M6101: If two Kafka Connect sinks write one Iceberg table, jobs do not wait for the slower one.

Kind: wrong answer
Status: open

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

None yet. The finder proposed this. Keep one time for each `kafka.connect.offsets.*` key, and take the lowest. Name the slow sink in the job's status, and give the operator a way to forget one that has been retired.

## The test

`check/bugs/M6101_second_kafka_sink_is_not_awaited.py`.
