# M2110: A simulated job fails as "does not fit" beside other jobs' outputs

Kind: broken promise
Status: open

## How it showed, and its cause

`go test ./internal/sim -run 'Chaos$' -first 9200000 -seeds 20000` played 53,752 fresh seeds at 3b6c1c28, and only 4009200210 failed.
On tight disks, a job failed for want of 2.1 MB on one node, while other outputs and tables took 31 MB at its site. The simulator holds that it should have fitted.
Nothing was lost, and the error names a remedy. The cause was not traced. It may be that of [M410](M410.md), though these disks are larger.

## What was tried

Nothing.

## The test

`check/bugs/testdata/internal/sim/bug_M2110_test.go` plays that seed, and is expected to fail.
