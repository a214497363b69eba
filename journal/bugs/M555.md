# M555: A waiting job does not wait for an earlier load whose notice comes late

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An engineer found it by reading, and another showed it in a test of the driver. A load begins at a site that is cut off. A job is then submitted, and has to wait for something else.
Its first look at the table fixes the loads that it waits for, and that load is not among them. The site comes back and its notice opens the load, but the job pins without waiting for it.
The inquiry that follows the pin looks only for notices that came after the pin, so it finds nothing, and the job can finish without the load's rows.

## The fix

A waiting job also considers an open load that it may read, if the load's command had seen no later version of the table than the job's first look did (`gate.awaitDelayed`).
It waits for that load if the site still keeps a notice of the table, does not answer, or has told the ledger late of a command that may be this one. The site is asked first, since a loader may overtake its own notice.
No clocks are compared. A driver that takes over comes to the same loads, so nothing new is recorded. Loads that never stop still cannot hold a job, since the later ones have seen a later version.

## What it cost

A waiting job also waits for a load that began after it at a site that was cut off, if that load is still open when the site is back. A load that opens just after a job's first look costs that job one call to the load's site and one read of the ledger.
No format or protocol has changed.

## The test

`TestAWaitingJobWaitsForAnEarlierLoadWhoseNoticeComesAfterItsFirstLook` in `internal/run/driver`. Its two cases that must wait were seen to fail without the fix. It was not played on real processes.

## Attempts to break it

In a lab of real nodes, an independent tester began two loads at a site that was cut off, paused their loaders, submitted two jobs that waited for another site, and then healed the links. Both jobs went on waiting for those loads.
One had all its rows once its loader went on; the other's loader was killed, and it waited until its deadline. A change of driver was not tried.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
