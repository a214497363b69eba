# M326: After a change of driver, a load that began after the pin fails a running job

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it in seeds 9311 and 9316, and repeated it. A job ran while site b was cut off. A partition or a column was dropped, b began a load, and the job's driver restarted. The job started again for that load, and failed.
A driver counted back only to when it had begun to ask the sites. So a new one took every delayed load from before the takeover for one from before the pin, even at sites that the last driver had heard. The failure itself was [M325](M325.md).

## The fix

A new driver no longer looks at the sites that the job's record says were heard, and the record now has all of those.
While any site is unheard, the driver also records when the pin was by the times of up to three others. Its successor asks them for their times, and takes the least difference as the pin's age. It needs two answers, so one clock that is set forward hides no load.
With fewer, or if the first driver died within half a second, the job starts again as before, and keeps its pinned rows.

## What it cost

A job's record has the new field `Clocks`. A job that has not heard every site after half a second costs up to three calls and one more write to the ledger.

## The test

`TestANewDriverKnowsHowOldThePinIs` and `TestANewDriverDoesNotStartAgainForASiteThatTheLastOneHadHeard`, in `internal/run/driver`. Each was seen to fail with its part of the fix taken out.
The tester's script gives the pinned rows without starting again, with a dropped partition and with a dropped column.

## Attempts to break it

A tester who did not write the fix did not break it, on real processes at `657cae7e`. Fourteen jobs ran while a site was cut off. In a cluster of three sites their driver was killed twice, and in one of five it stayed down for 20 s, so that other sites took over.
In both, a load that began 3 s after a partition or a column was dropped under the job did not start it again, and it gave its pinned rows. A load that began 4 s before the submission did start it again, and was counted. No job missed a load that had failed before its pin.
Wrong clocks, and a driver that dies just after the pin, were not tried by hand.

In the [recorded check](../independent-check.md#after-the-fixes-of-m325-and-m326), seeds 9311 and 9316 did not show this bug again, though both failed for other reasons.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
