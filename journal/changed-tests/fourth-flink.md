# A test that changed with M881

The helper of `TestAFileOfTheSameNameMakesGoodAFailedLoadOnlyWithASecondSign` in `internal/ledger` now gives a command's disk as its `Disks` as well as its `Places`, as a loader does. Its cases and what they expect are the same.

## Verdict of someone who changed none of it

As strict. One line of the helper changed, and it gives the same number twice. The cases of `TestALoadMakesGoodOnlyTheFilesThatItCouldSee` were only added to.
