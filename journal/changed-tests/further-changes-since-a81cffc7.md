# Further changes to tests since a81cffc7

A second reader, a model, read every change to an existing test up to 1f6df44e. These had no entry. No test was deleted, and none of these is looser.

| Test | Change | Verdict |
|---|---|---|
| The script of [M2243](../bugs/M2243.md) | It also tries names in a schema, and a rule before the first load | Stricter |
| `TestABackupOfANewerFormatIsRefusedByName`, `TestADataFolderServesOneNodeInOneFormat`, `TestADataFoldersFormatIsNeverGuessed` | Today's format is 11, and the newer one 12 | As strict. The last has no case for format 10 as an older one |
| The driver's transcripts | `drive` takes `no-deadline` | As strict: without that word, the deadline is the same |
| The layers in `internal/house` | The new package `budget` has a place | As strict |
| `stored_keys.txt` | Seven more lines, and none fewer | As strict |
| The stand-in `lopsided` | It has the interface's new method | As strict |
| habits_test.go, narrow_test.go, late_copy_test.go, settle_test.go | Each gains a test | Stricter |

Promise 24 in check/promises.md is **narrower**: the files of confirmed work that a restore has forgotten now stay. Its check is unchanged.
