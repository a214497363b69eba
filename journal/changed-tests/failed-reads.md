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

Not yet checked.
