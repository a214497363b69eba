# The test of a fix that was undone

The fix of [M680](../bugs/M680.md) was undone, and `TestAJobThatStartsAgainForALateReplacementHasTheOldRowsOrTheNew`, which came with it, went too. Some of its cases demanded the old rows where [M883](../bugs/M883.md) shows that those are wrong.

- Its first case, in which the job must have the new rows, is now the reproduction of M680, and is expected to fail.
- Its two cases in which the job must fail are now `TestAJobFailsIfALateLoadThatAddsRowsMayBeLost`.
- Its other six cases demanded that the job finish, which it no longer does. The tests of M880, M882 and M883 allow only the right rows or a failure.
