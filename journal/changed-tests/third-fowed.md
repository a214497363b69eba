# A test of delayed notices

`TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin` now asks `DelayedPast` which sites were late, and passes those to `Overlooked`, as the driver does since [M323](../bugs/M323.md).
Its steps and its four expectations are the same. Nobody else has yet read this change.
