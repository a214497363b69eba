# M3320: Unread listings of jobs with long SQL take a node far past their user's budget

Kind: security
Status: fixed

## Who found it

CI, which refused dfaaaf3e because `TestNoCallFillsANodesMemory` failed. That test had passed in every earlier run.

## How it showed

The node had held 1,565 MiB at the test's step for `Explain`, where the cap is 1,536. `Explain` was not at fault, since the node held 1,286 MiB before that step began.
With the test at a high priority, four runs of twelve gained 700 to 800 MiB in the step for `Jobs` or for `History`. The others gained almost nothing there.
A heap profile of such a run had 465 MB of strings that were decoded from the ledger's records.

## The promise

No user can fill a node's memory (docs/security.md).

## The cause

A listing's hold follows the bytes that it reads from the ledger, and `Txn.Fetch` reported those as they are stored. A record of over 8 KiB is compressed, so a page of 2 MiB of SQL counted as a few kilobytes.
Once a call had written its first job, it held only four times that job's size, and hundreds of calls were admitted where sixteen should have been.
Whether that happened depended on how quickly the first calls reached their first write.

The same runs showed a smaller case of the same kind. `Cancel` reserved 256 KiB for an answer that has the job's SQL, and took the node to 1,100 MiB.

## The fix

The meter counts a compressed record at the size that its zstd header states. `GetJob`, `Watch`, `Cancel` and `Retry` reserve 2 MiB, as `Status` does.

## What it cost

One user gets 128 of each of those four calls at a time from a node, where it was 1,024. A watcher counts only until its first answer. The time was not measured.

## The test

`TestTheMeterCountsARecordAsItIsOnceDecompressed` fails every time without the fix. `TestNoCallFillsANodesMemory` is unchanged.
