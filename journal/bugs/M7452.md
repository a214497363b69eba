# M7452: An incremental model now and then scans its whole table and ignores its copy

Kind: other promise
Status: fixed

## Who found it

`TestAnIncrementalModelIsMadeAtTheHomesOfItsNewRows` failed once on crowded cores.

## How it showed

`WHERE day > (SELECT max(day) FROM mark)` read all four days at their sites, and not the last day from its copy. The answer was right. In a loop on crowded cores, 2 of 140 such jobs did so.

## The cause

Only the site that reduces a part knows its summary, here the subquery's value. It sends the part to the other sites while it reports to the driver.
If one of those reported first, the driver took the stage for final, told the planner that it had no values, and never looked again.

## The fix

A summary that comes later has the job planned again, unless a reader has finished its map (`observeLateSummaries` in `decide/job/plan.go`). A driver that takes over prefers the observation with the values.
To hold the reader until the reducer has reported would need a time limit, since that site may have died. To send the summary with the part would change the wire for one rare case.

## What it cost

A reader that has just begun is begun again. One that has finished its map before the reducer is heard from still goes without the values.

## The test

`TestValuesReachThePlannerThoughAReceiverReportedTheirPartFirst` in `decide/job`. In the same loop, all of 492 jobs read the copy, and two of them had a late summary. The test that found it is unchanged.
