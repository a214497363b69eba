# Tests that changed with the last work on the cold night

| Test | Change | Why, and what checks the promise now |
|---|---|---|
| `sim.TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit` | It builds its own cluster and job, and excuses nothing | Its four seeds drew other jobs whenever a decider changed, so [one had to be excused](cold-14.md), and nothing showed that the others still reached the placement by room. No size in the new world depends on a decider. The job must finish with both placements, and must fail for its size when every site is made to report the same room |
| `sim.TestJobsThatOnceDidNotFitFinish` | The former test, under a new name | Its seeds, margin and excuse are unchanged |
| `sim.TestChaosWithOutlines` | After its 200 seeds it plays more, up to 2,000, until every branch that it lists has been reached | It failed at dae8b4d8, since none of the 200 moved a committed group beside outlines any more. That branch is rare, and the worlds shift with the deciders. The same seeds are still played and checked, and a branch that is never reached still fails it |
