# Review of the tests that changed with slices

An independent reader (a model) compared each Go test and check that had lost or changed a line since 59d9dafe with the lists in this folder. It read the changes and did not run them.
No test was deleted. Of the tests that are new since that commit, it read only the changes named here.

| List | Verdict |
|---|---|
| [backlog-turns](backlog-turns.md), [disk-format-6](disk-format-6.md), [large-notice](large-notice.md) | As described. The assertions are the same |
| [kernel-cpu](kernel-cpu.md) | As described; its first row was not read. Batch 0 is one that goes ungrouped, so only shares of several batches still try the grouped Map of such a side |
| [reading-slices](reading-slices.md) | The assertions are the same. But a fault test gained a restart after it failed, and the cause is still only inferred |
| [short-way](short-way.md) | Looser by design, and only under a layout with `Ahead` |

No list had these changes:

| Test | Change | Verdict |
|---|---|---|
| `lane.FuzzPatch` | It wants at most 10 of 30 rows unmatched, and not just one matched. It joins with only the base and the pairs | Stricter |
| `site.TestANodeTakesBackOnlyItsOwnLabelsOfItsOwnVersion` | One foreign version is derived from the node's own | As strict |
| `pgwire`'s `openCursors` | It looks for leftover `.braid-get-*` folders | As strict: the server streams into those |
| `service.TestEveryProcedureNeedsItsRole` | `PlanRead` and `SelectPart` need `submit` | As strict |
| `driver.TestSlicesOutliveARestoreAndDelayNoRemoval`, `TestSlicesAreEvictedFromAFullDisk` | They kill the node whose place they take, which `joinAs` did | As strict |
| `attach.TestBugM1400` | Moved, and named `TestAnOlderListingDoesNotUndoARepeatedAttach` | The same body |
| `house` | New packages have layers, more are pure, and `Service` has one method fewer | Stricter |
| The simulator's toy kernel, `plan`'s `mapStage`, and `check/` | They also play slices and small jobs | No check was removed |
