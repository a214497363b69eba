# Tests that changed with the last work on the cold night

| Test | Change | Why, and what checks the promise now |
|---|---|---|
| `sim.TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit` | It builds its own cluster and job, and excuses nothing | Its four seeds drew other jobs whenever a decider changed, so [one had to be excused](cold-14.md), and nothing showed that the others still reached the placement by room. No size in the new world depends on a decider. The job must finish with both placements, and must fail for its size when every site is made to report the same room |
| `sim.TestJobsThatOnceDidNotFitFinish` | The former test, under a new name | Its seeds, margin and excuse are unchanged |
