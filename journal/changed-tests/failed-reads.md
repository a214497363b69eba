# Old disks and failed reads

## Go tests

`readMarks`, `readApplied`, `readDigest`, `recallPeers` and `outbox.Open` now return an error, and `hasLastCopy` became `copiesIn`. `writeMarks`, `writeNewSeat`, `checkApplied` and the outbox's `read` changed their arguments.
Their callers in the tests of `voter`, `mesh`, `outbox`, `driver`, `keep` and `service` follow that, and fail on the new errors. No expectation changed.

## The testers' scripts in `check/bugs`

They share `signs.py`. A wait for something that must happen now lasts up to 180 s.

| Script | Before | Now |
|---|---|---|
| Z14, Z19, Z4, Z2 | `strace` had two seconds to attach, and the first two ended the fault after seven | The node is held until `strace` has attached, and the fault lasts until the trace shows it |
| T1, Z8, Z19 | A query that ran out of time counted as a refusal | The node must log that its disk is old, and the command must then fail |
| V4, Z4, Z6 | A query that ran out of time counted as waiting | The query must give its reason for waiting |
| T3 | It slept 40 s before it stopped site c | It waits until b has a working voter again, and demands that |
| Z3 | The folder had no `_SUCCESS`, so a later rule refused it anyway | It has one, so only the look into `_temporary` can refuse it |
| S1, V1, V2, Z15, Z20 | Limits of 20 to 75 s | Only the longer limit. Each of these bugs lasts for good |

## The check

A second reader (a model) read each change beside its original. The Go tests are as strict, and were only read. The scripts are as strict after these repairs:

- **T3 had a wider limit on a promise of time,** 180 s for 40. The paused member must again be ended or replaced within 40 s.
- **V4, Z4 and Z6 took a moment's wait for a lasting one.** A job must now still wait after 17 s, which is as long as the longest of them watched it.
- T1, Z8 and Z19 slept 2 s for the node's mark, so a slow machine could fail them. They now wait for it.
- Ending `strace` could hang a script. See [unrecorded-with-format-9.md](unrecorded-with-format-9.md).

T1, T3, V4, Z2, Z4, Z6, Z8, Z14 and Z19 were then right on today's build. T1, V4, Z2, Z3, Z4, Z8 and Z19 show their bugs at 0e9a68e2.
S1, T3, V1, V2, Z15 and Z20 do not pass by their longer limits: the testers' originals were right too, on a crowded machine. The original of Z14 met that hang, so its run shows nothing about its limit.
