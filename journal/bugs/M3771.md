# M3771: A job's earlier stage takes the node that was cleared for its combine

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestJobsThatEachFitAloneAllFinish` failed at seed 4000051122, once a change to the router had shifted that seed's world. A stage with one reducer needed 8.80 MB on one node for its combine, and the
roomiest node had 8.92 MB. That node was cleared, but only the same stage's maps kept off it. The stage before it left half a megabyte there, and the job failed. Alone, it finished in one run of eight.

## The fix

All of the job's tasks keep off the cleared node, except the combines and reduces of stages with one reducer (`keepsOff` in `lead/schedule/clear.go`).

## What is left

Files from other sites still arrive at the cleared node if it is a gateway. So that job now finishes alone in three runs of eight. It had 1.3% of the node to spare.

## The test

`TestAJobsOtherStagesKeepOffTheClearedNodeToo`.
