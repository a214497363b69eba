# M2110: A simulated job fails as "does not fit" beside other jobs' outputs

Kind: broken promise
Status: no bug

## How it showed, and its cause

`go test ./internal/sim -run 'Chaos$' -first 9200000 -seeds 20000` played 53,752 fresh seeds at 3b6c1c28, and only 4009200210 failed.
On tight disks, a job failed for want of 2.1 MB on one node, while other outputs and tables took 31 MB at its site. The simulator holds that it should have fitted.
Nothing was lost, and the error names a remedy.

## Why it is no bug

The seed was traced later. The job's first stage goes through one reducer, so site a must combine its own rows on one node. Its maps there come to about 3 MB,
and each of its four nodes had 2.36 MB free before any job of the burst began. Alone on those disks, the job fails from every site and under both placements.
So it does not fit alone, and [the docs](../../docs/sizing.md#when-disks-run-short) say what such a stage needs. The simulator sizes disks by a site's peak and not by a node's, as in four seeds of [B13](B13.md).

A second reader, a model, found that the argument holds: the promise covers only jobs that fit alone, and 3 MB of rows for one reducer exceed the 2.36 MB free on any node. The reader did not replay the seed, but the test demands that proof for each site and placement.

## The test

`check/bugs/testdata/internal/sim/bug_M2110_test.go` plays that seed, and accepts the failure only with that proof ([the change](../changed-tests/one-reducer-seed.md)).
