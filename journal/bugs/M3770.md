# M3770: A job is said not to fit at a site that is full of pieces from an abandoned route

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestJobsThatEachFitAloneAllFinish` failed at seed 4000050575, once a change to the scheduler had shifted that seed's world. A stage of one group was placed by room at a site whose room was
spread over several nodes, and did not fit there. That site was left out, and only it deleted the job's scratch. The next reducer had been a relay, and still held a merged piece beside the two that it was made from.
So it had no room for the last piece, every remedy had been tried, and the job failed though it fitted.

## The fix

When a job that is placed by room leaves a site out, every site deletes its scratch (`shun` in `job/watch/disk.go`).

## What it cost

Such a job maps its input once more. It has begun again at least once already.

## The test

`testdata/full-disks-by-room` in `internal/decide/job`. Without the fix only the full site deletes its scratch.
