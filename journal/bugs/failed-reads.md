# Every place that takes a failed read for absence

A read that fails says nothing of the file. Only `ENOENT` and `ENOTDIR` prove absence, and only bytes that fail their check prove damage. Package `base/look` has that rule.

## How the list was made

    errcheck -blank -ignoretests -ignoregenerated PACKAGES
    nilerr -test=false PACKAGES

The packages were all but the lab, the simulator and the tests' helpers. After the ledger's member had been mended, errcheck gave 582 lines and nilerr 12.
Closes, removals, writes to buffers and parsing of numbers were filtered out by name. Neither linter sees `if _, err := os.Stat(path); err == nil`, so the calls of `Stat`, `Lstat`, `Open`, `ReadFile`, `ReadDir`, `Glob`, `WalkDir` and `EvalSymlinks` were searched for too.
The doubtful ones were read in place. The others were judged by their line and its comment.

## Mended

| Place | What a failed read did | Now |
|---|---|---|
| `ledger-mark` | An old disk passed ([Z19](Z19.md)) | The member tries again |
| `ledger-era` | The last restore lost ([Z20](Z20.md)), or a node lowered the file | The restore is refused, and the node tries again |
| A member's `marks` | It lost its seat ([Z14](Z14.md)), and vouched for other voters' old disks | It tries again, and vouches for none |
| `seat.json` | The seat was given up (Z14); a restore missed its era, or an overruled copy was not kept | The node does not start, and the others fail |
| The log's folder | The seat was lost ([S1](S1.md)), or the check of the log's end was skipped | The member tries again |
| `applied`, `digest`, and the log's files | The checks for a truncated log and for vanished records were skipped | The member tries again, and `--own-copy` is refused |
| `ledger.last`, `learning` and the database | A restore took the wrong copy, or replaced a database without keeping it | It fails |
| The upgrade from format 3 | A database or the log was left unconverted | The node does not start |
| The outbox and its notices | A failed load held no job ([V4](V4.md), [Z4](Z4.md)) | The node does not start |
| `peers.json` | The node wrote over it, and forgot who had been removed | The node does not start |
| A folder without a label | A used one was taken for new, and its format was guessed | The node does not start |
| `init` and `join` | Keys or a configuration could be written over or deleted | They fail |
| A table's log, and links into a table | Outdated files were read as plain ones ([Z2](Z2.md)) | The load or the listing fails |
| `_temporary`, and the files beside it | An unfinished output was read ([Z3](Z3.md)) | The same |
| Databricks' markers, for a file that is named alone | A removed file was loaded | The load fails |
| `Peek` at a plain text file | `bufio` forgets an error that `Peek` has met, so line ends or compression were judged by too few bytes | The error lasts, as it did for compressed files |
| Crash reports | One was deleted unread | It stays until the next start |
| `braid cancel FOLDER` | A statement's job was left running | The command fails |

The last two have no test of their own, and nor has the upgrade.

## Left, since absence is the safe case

| Place | Why |
|---|---|
| `ledger-grace` | The day without deletions begins again |
| A loader's receipts; the store's notes and scratch; remembered pieces | The work is done again |
| `client/output.go`, `client/download.go` | The parts are fetched again, or the folder is refused |
| `ledger/contents.go`, `inventoryOf`, `NewRun` | An unread list counts as a possible match, and pays no debt |
| Locating, vouching for and confirming copies | A node that fails confirms nothing, so nothing is deleted on its word |
| `plan/prune.go`, `kernel/inplace.go`, a lake file's statistics | More is read |
| The loader's search (`load/source.go`, `load/findings.go`) | The search itself fails on the same path, which is then recorded as owed |
| The end of a Delta checkpoint's local copy | It counts as cut short, and is not used |
| The comparison before a label or `braid env`'s certificate is written | The file is written again |
| `/proc`, sizes for estimates, the shell's history, advice in messages, listings of the dashboard | No answer and no deletion depends on them |

## Left, without a proof

| Place | Why it stays |
|---|---|
| A folder called `metadata` above the files, or a store's prefix above them, that the user may not list | The refusal is lasting and common, and would stop every load below another user's folder. An Iceberg table with such rights is read as plain files |
| A folder that may be entered but not listed, for a file that is named alone | An uncommitted Databricks file is still found by its marker's name, but a removed one is not |
| `load/moved.go` | It looks beside the load for signs that a file was moved. A fault there can hide such a sign |
| `textfile.IsUnended` | A fault between two reads of one file can hide the warning that its last line has no end |
| `plan/reach/named.go` | It takes an error of DuckDB's for a filter that names no value. It reads no file, but cannot tell a bad expression from a lack of memory |
| A damaged `ledger-mark`, `ledger-era`, `applied` or notice | Its bytes are gone, so waiting would not end. The other voters, and the notice's other copies, remain |
| Etcd's own `wal.Exist` as it starts | Braid lists the same folder just before, in the same process, but cannot change etcd's look |
