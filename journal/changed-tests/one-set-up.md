# One set-up for all reproductions

`plain()` waited for three voters, but not in a cluster of two sites, and not for five. Fourteen scripts (H3 to H7, H9, H10 and H12 to H18) had their own copy of it, which did not wait at all.

- `plain()` and `cluster()` now call `await_voters`, which waits for as many voters as the nodes should have. I10 and I13 call it in place of their own waits for five and three.
- The fourteen scripts use the shared `plain()`. Their copies let the doctor run its jobs while the cluster settled, and `trial_jobs=True` keeps that. Three of them also use the shared `with_clock`.
- `TestAnHeirDoesNotLeaveItsCopiesToTheRepair` counts the repair's copies in a node's whole log, and not in its last 10,000 lines, since the debug level now logs more. It demands few copies, so it is stricter.

No fault, limit or verdict is changed.

## Check

Another model, which wrote none of this, read the diffs. They are as strict. The fourteen copies were equal line for line, and differed from the shared set-up only in the doctor's jobs, which are kept, and in not waiting for voters. `await_voters` demands an exact count.
Those scripts no longer meet a cluster whose voters are still being seated, which none of them set out to test.
