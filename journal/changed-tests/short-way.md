# Tests that the short way changed

No test's limits, timing, workload or seed changed.

| Test | Change | Why it is as strict |
|---|---|---|
| The simulator's audit, `naming` | It refused any task on a run that no layout had named. Under a layout with `Ahead` it also takes a run that the audit's own account shows a map to have made (`expecting`) | Only `TestChaosOnTheShortWay` and its neighbours have such layouts. The task's rows are still held against that run, and the output against a single-site run. `TestPlantedBugsOnTheShortWayAreCaught` shows that five planted bugs are caught there |

## Review

A checker (a model) that wrote none of this read the change to the audit, and rule 4 on the short way. It found no way for two runs to mix.
A site's guess changes only its own copy of the layout. The driver counts a holding only if `Layout.Accepts` it, which refuses every share that is still open, and `Confirm` asserts that again for each keeper.
The audit is looser in one point only: it allows a task on a run that a map did make and that no driver ever names. That is the design, and the output is still compared.
