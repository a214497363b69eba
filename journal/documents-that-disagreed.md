# Fourteen places where two documents disagreed

The checker who listed the promises of `571efa79` found them. The rule was to find out what braid does, to mend it if that is the weaker of the two statements, and to say it once.
What braid does was taken from the code and from the named tests.

| | One document said | Another said | What braid does, and what changed |
|---|---|---|---|
| 1 | JSON lines get a bare `NaN` | They get strings | Strings (kernel/load_test.go). files.md was wrong, and is corrected |
| 2 | Tables never expire | They do | The policy expires no table, and `braid retain` does. The help of `policy` now says so |
| 3 | A job and a table cannot share a name | A loaded table can hide a job | Such a load is refused (`TestScripts/names`). The stale limit is gone from security.md |
| 4 | Undated tables wait for nothing | They wait for open and failed loads | They wait. late-data.md now points to that rule |
| 5 | No job waits for ever | One that is short of disk fails only at its deadline | Braid did the weaker thing, also for a dark site. That is the bug M2880 |
| 6 | Filters send nothing | They send every row that they return | The step sends nothing, and its output has a second copy. planner.md now points to design.md, which has the one list. Less leaves than did ([why](values-that-leave.md)) |
| 7 | A sealed partition takes no more | Attached ones change | No load is taken. Braid cannot stop another program's writes, and ignoring them would answer without rows that exist. The help of `seal` now says so |
| 8 | Loads are on three nodes | Or on two | On three, and on two only while no third is up with space. Refusing the load would let one dead node of three stop a site's night. The help of `load` now says so |
| 9 | Each read is logged | Once a minute for each node | No byte is sent without a line for that user and output from the last minute, since one fetch is thousands of calls. security.md now says what a line covers |
| 10 | Removal fails no job | Some need `retry` | The drain does not end, and so removal is refused, while a job would lose its input. Only `--force` fails jobs. maintenance.md now says that the drain waits |
| 11 | Leftover files are deleted | Not after a restore | What a restore forgot was confirmed to someone, and its files may be the only copy. Deleting them could lose data, so they stay. The checked promise now says that they are no leftovers |
| 12 | Nothing appears until it is whole | Killed uploads leave parts | A store cannot publish several objects at once, so `_SUCCESS` marks the whole. A repeat no longer needs the parts removed first. The help of `get` now says so |
| 13 | Upgrades roll | Some need all nodes stopped, and format 4 has no migration | Formats from 3 on now open. Upgrades roll unless the wire version or DuckDB differs, where mixing could give wrong answers. upgrading.md alone says that |
| 14 | The README lists open bugs | The list of promises lacked four | That list now only points to the known issues, which a test compares with this journal |

In 7, 8, 9, 11, 12 and 13 braid still does what the more cautious document said, for the reason given.
