# Tests that changed with the kernel's grouping and sorting

No check was loosened. [The changes](../kernel-cpu.md) have their reasons.

| Test | Change | Why | Its twin |
|---|---|---|---|
| `TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow` | `Ungrouped` joins the fields that a recipe leaves out | It is a new guess, and gives the Map's own rows | `TestAnUngroupedMapIsInNoName`, `TestAMapHasOneFingerprintHoweverItGroupsAndWhereverItSpills` |
| `TestAnyBitThatFlipsInASortedRunFailsTheTask` | Checks `endRun`'s error, and closes the sorter | Their signatures changed | itself |
| `TestDenseCodingChangesNoPart` | Also tries quick pieces | There is a third coding | itself |
| `run.do`, which runs every task of package `plan`'s tests | Every other batch uses its ungrouped Map, if it has one | Small tables would never choose it | all of those tests |
