# A test of delayed notices

`TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin` now asks `DelayedPast` which sites were late, and passes those to `Overlooked`, as the driver does since [M323](../bugs/M323.md).
Its steps and its four expectations are the same.

## Verdict of someone who changed none of them

It is as strict. The same pins and sites must give the same loads, and the test now goes through both functions that the driver calls.
