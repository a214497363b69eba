# M6102: A watermark stays for good where the Kafka Connect sink last stated it.

Kind: crash or hang
Status: fixed

## Who found it

The reviewer who compared braid with the projects that it relies on, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/streams.md says that under "Flink, or any other" writer, a site's watermark is "the time of the newest rows, less `--lateness`".

The sink writes a table's first day. Another writer then commits six more days and six hours, and the sink's snapshot expires. A job on the last whole day waits with "site a has delivered table scans only up to" the sink's last time, six days before.
Repeating `braid attach` does not help. If the first commit is by that other writer too, the job gives its 144 rows. It repeated 3 times in 3.

The same happens with no change of writer. By its source, the sink states no time in a commit unless **every** partition of its topics had a record in that interval. So one idle partition freezes the watermark while rows go on arriving, and the manual does not say so. With such commits in place of the other writer's, the job waited in the same way, in one run.

## The cause

`recordSnapshot` in internal/run/attach/snapshot.go carries the last stated time forward for ever, and `WatermarksOf` in tabledb/watermark_rows.go ignores rows once any time has been stated.

## The fix

Repeating `braid attach` forgets each sink that the table's snapshots no longer show. A sink that makes three commits in a row without a time has an idle partition, and no longer holds the site back until it gives one again. The rows then count, less the lateness.

## What it cost, and what is left

A sink that is gone cannot be told from one that is down, so a change of writer still takes that one command. If a sink's worker is lost for three commits, its topics are bound only by the declared lateness.

## The test

`check/bugs/M6102_watermark_stays_where_a_kafka_sink_last_stated_it.py`, and `TestEachSinkSpeaksForItselfUntilItStopsGivingTimes`.
