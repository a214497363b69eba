# Tests that changed when warnings became waits

[The decision](../owing-by-default.md) has the rule.

| Test | It expected | It expects |
|---|---|---|
| `TestLate`, "a skipped the day that c is late with" | A wait for c | A wait for a and c |
| `TestLate`, "the data is years old, and a mistyped a later year", two filters | No wait for the lone date | A wait for it too (M2354) |
| `TestLate`, "c has one of its two regions" and "c skipped a region on one day" | No wait | A wait |
| `TestDoubts`, "every site skipped a day" | Two warnings, and one silence | Three waits, in `TestLate` |
| `TestDoubts`, "c has one of its two regions" | A warning after three days with the region | The same warning after one day with it. Three days are a wait in `TestLate` |
| `late.txtar`, the skipped day and the day that one site dropped | Warnings | The jobs need `--allow-partial`, and are marked as partial. The drop's warning is still demanded |
| `TestAJobThatHadToWaitIsWarnedToo` | A later day released the job, with a warning of the skipped one | The awaited day releases it, with a warning of the next, which its reader carries too |
| `TestALoadWithClashingFlagsOrAMalformedValueHoldsJobs` | An unknown flag held no job | It holds jobs, unless the line names no known table (M2351) |
| `internal/plan/partitions_test.go`, filters that name no seal | `batch BETWEEN 0 AND 100` | `BETWEEN 0 AND 999999`. Shorter ranges name their numbers in `TestARangeOfACounterNamesEachOfItsNumbers` |
| The scripts of Y1, Y2, Y7, Y12, Y13, Y26, Y30 to Y34 and W13 | Any failure, and most a warning too | A wait with its reason. Y31 also demands the answer once the file has come |
| Two queries of `docs/tutorial.md` | No warning without a filter, on a sealed table that ends days ago | The same output, with an upper bound. Without one they now warn that the next day is missing, as on any other table (Y34) |
| The model test, with an open filter east of UTC | A wait for the last day's deliveries, if a daily site had begun it | Either outcome there, since that day is not over in UTC (M2714). This is looser |
| Y33's control | A warning | A wait |
| Y7's trial | A zone that came nearer to UTC late in UTC's day, until it was UTC | Always Osaka's. From 22:00 UTC the old trial's names did not show any zone |

## The check

A second reader, a model, read the old and the new. All but the model test are as strict or stricter: a wait with its reason took the place of a warning, of silence or of any failure.
`late.txtar` now demands that the reader too is marked as partial. Two things are covered less, both because the rule changed.
No test has a range of between 5 and 999,999 numbers, so the limit of 10,000 is not pinned. And the tutorial's only query without a filter on the sealed table is now that of `frame.py`.

The model test is looser, and stays so because the rule is: [M2714](../bugs/M2714.md) gave up that wait. It still demands that a whole night runs, and that a bounded filter waits.

It ran the twelve scripts, `late.txtar`, the tutorial and `TestAJobThatHadToWaitIsWarnedToo` [on other dates](since-66e960da.md). The other Go tests were only read.
