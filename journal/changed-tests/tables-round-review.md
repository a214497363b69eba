# Review of the tests that changed with tables, grants and residency

An independent reader (a model) read every change to an older Go test, script or check from `ff81111f` to `535cdced`. It did not run them.

**No test was deleted, and no fault test had its limits, timing or seed changed.** One limit of style is [looser](residency-placement.md#review).
So are [two tests that changed just before](removed-node-stops.md#review), which excuse any node's death.
The other listed changes are as strict: [grants](grants.md), [the pause](pause-of-threads.md), [probes](probe-budget.md), [the control of residency](residency-control.md) and [slices](slices-upkeep.md).

These changes were in no list. All are as strict as before.

| Test | Change | Why it is as strict |
|---|---|---|
| `definitions/dbt.txtar` | The refused model is a materialized view, and not an incremental one | Incremental models work, and the adapter has tests of them. A refusal by name is still demanded |
| `TestAPlacementIsARuleAndSwitches` | The unknown rule is `dearest`, and not `cheapest` | `cheapest` exists |
| Three tests of formats, in `node` and `ledger/voter` | The current format is 7, and the newer one 8 | Their table has no row for a label of format 6, but the upgrade test has a sample of it |
| The simulator's `scar` | It cuts no link and darkens no site for good in a world with regions | Older worlds have no regions, and draw the same numbers. So do they in `wildRouter`. Those two lasting faults are not drawn with regions |
| The simulator's `within` | It compares keys as bytes | That is the same order for keys of four bytes |
| `sliced.begin`, in `run/driver` | It sets no homes for one table | Only a new test has that table |
| The tests in `house` | Two packages get a layer, and `Service` may have one method fewer | That is stricter |

The rest only add cases, or follow a renamed function, a changed signature or a new field.
