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
