# Chains of jobs

| Test | Change | Why it is as strict |
|---|---|---|
| `plan/testdata/plans.txt` | A stage that keeps rows where they lie has a third term in its key | It still shows the whole of each plan |
| `TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` | `DividedBy` is among the fields that a recipe leaves out | It names a column of the job's output for the manifest. No task reads it, and a slice has other columns |

## Check

Another model, which wrote none of this, read the diffs. Both are as strict. The golden file changed in those four lines only. `DividedBy` is read only where a manifest is made or read, and the test still wants the exact list of fields.
That list has also gained `KeyColumns`, which no entry here names. It is lineage that is derived from the sides, and decides no row.
