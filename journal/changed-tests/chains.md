# Chains of jobs

Nobody else has checked these yet.

| Test | Change | Why it is as strict |
|---|---|---|
| `plan/testdata/plans.txt` | A stage that keeps rows where they lie has a third term in its key | It still shows the whole of each plan |
| `TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` | `DividedBy` is among the fields that a recipe leaves out | It names a column of the job's output for the manifest. No task reads it, and a slice has other columns |
