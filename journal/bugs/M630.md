# M630: A sibling folder's load makes good the failed load of its namesake

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it, attacking [M624](M624.md). The load of `south/day=D/scans.csv` failed, and another command loaded `north/day=D/scans.csv`. Jobs then finished without the south, and a seal passed.
Files of the same names from any folder made good a failed load, so that a correction could come from anywhere. The same held for another machine's disk ([M625](M625.md)), and a namesake's failure took the place of the first.

## The fix

A name counts only with a second sign for each file (`ledger/namesake.go`): the same real path on the same disk, the same bytes, or one of two sampled rows of the failed file. It also counts if both commands replace the partition, since only one of them could stay.
Under `--append` the failed file's bytes and rows are no sign, as that flag says that look-alikes are new rows.

## What it cost

A correction from another folder no longer releases jobs if the failed file could not be read, shares no sampled row, or was one of over 32. The operator then repeats the command or runs `braid forgo`. So must one whose load of a copy was stopped before braid knew its bytes.

A failure keeps up to four more hashes for each of up to 32 files, and a committed load a digest of its paths and its disks ([M881](M881.md)). The disk format is still 4. A failure that an earlier release recorded has no second signs, so names alone do not make it good.

## The test

`TestAFileOfTheSameNameMakesGoodAFailedLoadOnlyWithASecondSign` in `internal/ledger`. Its five cases that must stay owed were seen to fail with the old rule. With the tester's script, the job waited and the seal was refused.
Six tests and one client of the recorded check relied on the old rule; see [the changes](../changed-tests/fourth-flate.md).

## Attempts to break it

On real processes, another tester saw a namesake with other rows leave the failure owed, also under `--replace`, and a correction from another folder with the same rows release it.
Two depots' files with few distinct rows share a sampled row by chance, so one still made good the other ([M884](M884.md), open in part). A file that was mended in place no longer released jobs if the repeat went through other links (M881). Containers and an earlier release's failures were not tried.
