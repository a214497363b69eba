# Tests that changed with the cold night's work

| Test | Change | Why, and what checks the promise now |
|---|---|---|
| `sim.TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit` | One of its four seeds may be excused, by the rule of `TestJobsThatEachFitAloneAllFinish` | A seed draws each job after the last one has run alone, from the generator that the run uses. So counting what outlines send gave seed 50284 other jobs. Its new job 6 has one reducer, and site b's piece of it is larger than any node's free space there. It fails alone too, from every site and with either placement, which is the only excuse. The seeds and the margin are the same |
| `schedule.TestProbesSendNoMoreThanTheExchangeWill` | A site with 1 MiB to send probes 4 of 19 measured links, and not all | That is the new rule. A new case has 5 MiB pay for all 19, and the bound on the filler is unchanged |
| `egress.testCost` | `braid cost --json` has two more fields, whose cost is checked too | Its other assertions are unchanged |
