# Tests that were changed with placement by room

- **The transcripts `full-disks` and `restart`** in `internal/job/testdata` ended with the job's failure at the point where it now makes one more try ([B13](../bugs/B13.md)). Each goes through that try, and ends with the same failure in the same words.
  In `full-disks` the full site now also reports its piece, since otherwise the stage would first be cut finer.
- **The reproduction of B13** is now `TestJobsThatEachFitAloneAllFinish` in `internal/sim/fit_test.go`, with the same seeds, margins and excuses. It stopped at its first failure, and now that it passes it takes about ten minutes, and several times that with the race detector.
  So `make reproduce` plays it, with `-fit-ranges` and on all cores. The four seeds in its ranges that failed also run under the race detector, with no excuse, in `TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit`.
- **The reproduction of [M235](../bugs/M235.md)** is now `TestNodesThatHaveLostDifferentRoutesGoThroughEachOther`, with the same fault and the same 30 s, and further checks.
- The scripted site of `internal/lead/schedule/clear_test.go` can refuse deletions and counts its maps, and a test's set-up moved into `keepRows`. No existing check changed.
