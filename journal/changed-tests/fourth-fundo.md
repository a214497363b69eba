# The test of a fix that was undone

The fix of [M680](../bugs/M680.md) was undone, and `TestAJobThatStartsAgainForALateReplacementHasTheOldRowsOrTheNew`, which came with it, went too. Some of its cases demanded the old rows where [M883](../bugs/M883.md) shows that those are wrong.

- Its first case, in which the job must have the new rows, is now the reproduction of M680, and is expected to fail.
- Its two cases in which the job must fail are now `TestAJobFailsIfALateLoadThatAddsRowsMayBeLost`.
- Its other six cases demanded that the job finish, which it no longer does. The tests of M880, M882 and M883 allow only the right rows or a failure.

## Verdict of someone who changed none of it

The account is true. The test that went was newer than `c0ecb245`, so nothing that was demanded there is lost, and the two cases that must fail the job still accept nothing else.
The tests are weaker than they were with the fix, as they must be while M680 is open. Four of the six other cases have no successor that at least forbids the wrong rows:
the repeat under another id, another command in its place, another after it, and a dropped column. A new fix should bring them back from `1989ef00`.
