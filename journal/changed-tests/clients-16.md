# Tests that changed with the fixes of the clients

| Test | What changed | Why |
|---|---|---|
| The adapter's `TestHooksThatCheck` | A second connection reads the model while the hooks run, in place of a hook that read it through a view | A hook now gets the new rows through a view too ([M7202](../bugs/M7202.md)). The same rows are demanded |
| M2361's script | Likewise: its first hook waits for a seal, while another client reads through the view | The same. The verdict is unchanged |
| The adapter's `TestAWriteByOthers` | A second connection writes, in place of a hook with a search path. It also writes just before the rename | Such a hook now writes to the staged table. The second write is [M7200](../bugs/M7200.md) |
| `test_only_the_models_own_name_is_redirected` | `TestEveryWayToNameTheModel` replaces it, and runs its hooks on a cluster | The rewriting that it tested is gone |
| `testUploadToAClosedTable` | A large upload to a new closed table must succeed, where it had to be refused | Its chunks are now closed in any case ([M7354](../bugs/M7354.md)). No other user may see a row, as before |
| M5305's script | It also lets the commit at the connection's end fail | The refused `DISCARD` fails the transaction. The verdict is the same |
| M5303's and M5320's scripts | Each imports a name that it lacked | They could not run |
| The adapter's `TestHooksThatLeaveTheModelAlone` | The hook that empties the inbox now follows the grant that fails, and the inbox must then keep its row | In the old order the test demanded the loss of that row ([M7650](../bugs/M7650.md)). `TestHooksThatTakeFromASource` has that order. The second reader has not seen this change |

## The second reader's verdicts

The second reader compared each test with its old form, and did not run it.

| Test | As strict? | Remarks |
|---|---|---|
| `TestHooksThatCheck` | Yes | A real second client reads before the rejecting hook. If it never ran, the `_seen` tables would be missing and the test would fail |
| M2361's script | Yes | It waits for the hook's job, and then reads. The verdict is the same |
| `TestAWriteByOthers` | Yes, stricter | It adds a write just before the rename, and demands both rows |
| `test_only_the_models_own_name_is_redirected` | **Not quite** | The new test has seven ways in which the name must mean the model, but of the old cases in which it must not, only the alias of a subquery. It lacks `other.t`, a `WITH` of the model's name, a real table under that alias, `public.t2`, the name in a string, and `SHOW GRANTS`. Add hooks that read `other.t` and such a `WITH`. Also, `in_a_transaction` writes the expected row itself, so it cannot show that the hook saw the new row |
| `testUploadToAClosedTable` | Yes | The refusal was the means, and the check that no other user sees a row is unchanged and now covers the first upload too. As before, it looks only at the list of jobs |
| M5305's script | Yes | An error at the connection's end is now suppressed too. The verdict still counts the shared rows |
| M5303's and M5320's scripts | Yes | Only imports |

`TestEveryWayToNameTheModel` has since been given those cases: another schema, a `WITH`, an alias of a real table, a longer name and a string. `in_a_transaction` now checks that it sees the new row,
and `TestGrantsThatAHookShows` has `SHOW GRANTS`.
