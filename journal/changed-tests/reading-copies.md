# Tests that changed with the reading of copies

[The decision](../copies-reading.md) has the reasons.

| Test | Change | Why it is as strict |
|---|---|---|
| `slicing`: `TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` | `KeyColumns` joins the fields that a recipe leaves out | No row depends on it. It only picks a copy, and narrows the base of a second copy, whose result is checked by its hash |
| `plan`: `TestRules` | A rule's test may name a column by which `orders` is copied | Only the two new rules do |
| `plan`: `TestJobsThatComputeTheSameShareARecipe` | Three ranges of an integer that counts from 1970 are added | It only gains cases |
| `plan`: `TestAPlanForgoesSavingsOnlyIfSlicesLeaveLess` | Its loop over the statistics is now the function `intermixed` | The tables and the assertions are the same |
| `sim`: `TestSlices` | Its drawing of units, storing of parts and making of offers are functions that `TestCopies` shares | It draws the same numbers in the same order, since a slice's combined rows have distinct keys |

## Check

Another model, which wrote none of this, read the diffs. All five are as strict. In the simulator, the new condition on keys is always true of combined rows, so no draw is skipped.
One change is not listed above. `TestCopiesGiveEachRowOnceAsTheirTableChanges` loads its widened column at another site, since a third load at the first would now keep the day open. Its checks are the same.
