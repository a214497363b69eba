# Turns that end at one instant

`TestABacklogIsPinnedNoFasterThanItIsPlanned` failed in a full run, with 294 jobs pinned where it wants 292. The turns to plan and to pin end at the same instant of its
simulated time. If those to plan end first, their queue has room for a moment, and more jobs are rightly pinned.

The test now adds eight jobs to that queue, so it never has room. Its exact counts are the same.
