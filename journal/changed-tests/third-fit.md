# Tests that were changed with placement by room

- **The transcripts `full-disks` and `restart`** in `internal/decide/job/testdata` ended with the job's failure at the point where it now makes one more try ([B13](../bugs/B13.md)). Each goes through that try, and ends with the same failure in the same words.
  In `full-disks` the full site now also reports its piece, since otherwise the stage would first be cut finer.
- **The reproduction of B13** is now `TestJobsThatEachFitAloneAllFinish` in `internal/sim/fit_test.go`, with the same seeds, margins and excuses. It stopped at its first failure, and now that it passes it takes about ten minutes, and several times that with the race detector.
  So `make reproduce` plays it, with `-fit-ranges` and on all cores. The four seeds in its ranges that failed also run under the race detector, with no excuse, in `TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit`.
- **The reproduction of [M235](../bugs/M235.md)** is now `TestNodesThatHaveLostDifferentRoutesGoThroughEachOther`, with the same fault and the same 30 s, and further checks.
- The scripted site of `internal/decide/lead/schedule/clear_test.go` can refuse deletions and counts its maps, and a test's set-up moved into `keepRows`. No existing check changed.

## Verdict of someone who changed none of them

All are as strict. The transcripts pinned a failure that B13 showed to come too soon, and they still end in the same words. B13's ranges have the same seeds, margins and excuses, and `.ci/run` plays them through `make reproduce`; that was read, and not run.
The old reproduction of M235 was run unchanged beside the new test, and both passed, in 20 s and 24 s.
